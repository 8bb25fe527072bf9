package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type operatorCommand struct {
	Keygen  operatorKeygenCommand  `cmd:"" help:"Make an operator's key, on that operator's own machine."`
	Approve operatorApproveCommand `cmd:"" help:"Show what a proposed order changes, and approve it. Only a checkpoint needs the network."`
	List    operatorListCommand    `cmd:"" help:"List the operators."`
}

type operatorKeygenCommand struct {
	OutputPath string `name:"out" required:"" type:"path" placeholder:"FILE" help:"A new file for the private key."`
}

func (c *operatorKeygenCommand) Run(app *application) error {
	if _, err := os.Lstat(c.OutputPath); err == nil {
		return fmt.Errorf("%s exists; name a new file", c.OutputPath)
	}
	publicKey, err := provision.CreateKeyFile(c.OutputPath)
	if err != nil {
		return err
	}
	return app.printResult(object{"public_key": publicKey}, "%x", publicKey[:])
}

type operatorApproveCommand struct {
	Proposal        string `arg:"" type:"path" help:"The proposal.json that an order wrote."`
	Key             string `required:"" type:"path" placeholder:"FILE" help:"Your operator key."`
	OutputPath      string `name:"out" required:"" type:"path" placeholder:"FILE" help:"The file for the approval, which goes to 'dilmun fleet submit'."`
	Yes             bool   `help:"Approve without asking."`
	SkipRosterCheck bool   `help:"Do not ask the nodes whether a proposed checkpoint follows from the present one."`
}

func (c *operatorApproveCommand) Run(ctx context.Context, app *application) error {
	review, err := readUntilSignal(func() (*topology.Review, error) { return provision.LoadProposal(c.Proposal) })
	if err != nil {
		return err
	}
	key, err := readUntilSignal(func() (ed25519.PrivateKey, error) { return inputfile.LoadEd25519Key(c.Key) })
	if err != nil {
		return err
	}
	defer clear(key)
	if _, err := inputfile.LoadPrivateKey(c.OutputPath); err == nil {
		return fmt.Errorf("--out %s is a private key; name another file", c.OutputPath)
	}
	if err := provision.CheckApprovalPath(c.OutputPath); err != nil {
		return fmt.Errorf("--out %w", err)
	}
	approval, err := review.Approve(key)
	if err != nil {
		return err
	}
	changes := review.DescribeChanges()
	fmt.Fprintf(os.Stderr, "Cluster %+q, topology version %d:\n- %s\n", review.Draft.ClusterID, review.Draft.Version, strings.Join(changes, "\n- "))
	advice := "Compare each key above with its holder, not with the proposal's author."
	if !c.SkipRosterCheck {
		if movedCount, err := verifyCheckpoints(ctx, review); err != nil {
			return fmt.Errorf("%w\nRun the command where it reaches the nodes. Pass --skip-roster-check only if another approver has verified this proposal", err)
		} else if movedCount > 0 {
			fmt.Fprintln(os.Stderr, "The roster chain is verified from each present checkpoint to the proposed one.")
			advice = strings.Replace(advice, "each key", "any other key", 1)
		}
	}
	if !c.Yes {
		fmt.Fprint(os.Stderr, advice, " Type yes to approve: ")
		// Without input or after a signal, the answer is empty.
		answer, _ := readUntilSignal(func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
		if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return errors.New("the order is not approved; answer yes, or pass --yes")
		}
	}
	if err := provision.SaveApproval(c.OutputPath, approval); err != nil {
		return err
	}
	return app.printResult(object{"approval": c.OutputPath, "changes": changes}, "Approved. Pass %s to `dilmun fleet submit`.", c.OutputPath)
}

type operatorListCommand struct{}

func (operatorListCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	signed, err := app.fetchTopology(ctx, sdk)
	if err != nil {
		return err
	}
	operators := signed.Operators.RemoveBinding()
	text := fmt.Sprintf("An order needs %d of these operators:", operators.Threshold)
	for _, member := range operators.Members {
		text += fmt.Sprintf("\n%-16s %x", member.Name, member.PublicKey[:])
	}
	if operators.IsZero() {
		text = singleOperatorNotice
	}
	return app.printResult(operators, "%s", text)
}

const singleOperatorNotice = "The cluster has a single operator, whose one key can obtain every share. `dilmun fleet set-operators` replaces it by a quorum."

// operatorFlag is NAME=KEY.
type operatorFlag topology.Operator

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *operatorFlag) UnmarshalText(text []byte) error {
	name, keyText, hasKey := strings.Cut(string(text), "=")
	if !hasKey {
		return fmt.Errorf("%q is not NAME=KEY, with the public key that `dilmun operator keygen` printed", text)
	}
	var key publicKeyFlag
	if err := key.UnmarshalText([]byte(keyText)); err != nil {
		return fmt.Errorf("the key of %q: %w", name, err)
	}
	if len(key.encoded) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of %q is not an Ed25519 key", name)
	}
	*f = operatorFlag{Name: name, PublicKey: roster.Key(key.encoded)}
	return nil
}

type operatorFlags struct {
	Operators []operatorFlag `name:"operator" sep:"none" placeholder:"NAME=KEY" help:"An operator and their public key, in hex or as a PEM file. Give at least 3."`
	Threshold int            `placeholder:"M" help:"The number of operators who must approve an order. The default is a majority."`
}

func (f operatorFlags) buildSet() (topology.OperatorSet, error) {
	operators := topology.OperatorSet{Threshold: cmp.Or(f.Threshold, len(f.Operators)/2+1)}
	for _, operator := range f.Operators {
		operators.Members = append(operators.Members, topology.Operator(operator))
	}
	slices.SortFunc(operators.Members, func(a, b topology.Operator) int { return strings.Compare(a.Name, b.Name) })
	if err := operators.Validate(); err != nil {
		return operators, fmt.Errorf("%w; each operator runs `dilmun operator keygen`, and --operator NAME=KEY names one", err)
	}
	return operators, nil
}

type fleetSetOperatorsCommand struct {
	operatorFlags
	Force bool `help:"Do not wait for the orders of a group without a quorum. The new operators must repeat each that the group has not logged."`
}

func (c *fleetSetOperatorsCommand) Run(ctx context.Context, session *operatorSession) error {
	operators, err := c.buildSet()
	if err != nil {
		return err
	}
	session.Confirmation.IsForced = c.Force
	if err := session.SetOperators(operators); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{}, "These are the operators.")
}

type fleetSubmitCommand struct {
	Approvals []string `arg:"" type:"path" help:"The files that 'dilmun operator approve' wrote."`
}

func (c *fleetSubmitCommand) Run(ctx context.Context, app *application) error {
	session, err := app.openOperatorDirectory(ctx)
	if err != nil {
		return err
	}
	previousNodes := slices.Clone(session.Manifest.Nodes)
	review, err := session.SubmitApprovals(c.Approvals, func(review *topology.Review) error { return session.repeatChecks(ctx, review) })
	if err != nil {
		return err
	}
	// A move of the root can take over the groups of a topology that it supersedes.
	if previousCount := review.Base.GetNodeCount(); review.Draft.GetNodeCount() > previousCount && !review.IsRootMove() {
		return printEnrollment(app, session, previousCount)
	}
	changes := review.DescribeChanges()
	text := "The order is in effect:"
	if nodes := session.Confirmation.Nodes; session.Confirmation.Kind == topology.OrderIntact {
		text = fmt.Sprintf("The waiting nodes %v have stored the order, and `dilmun status` shows what else they wait for:", nodes)
	}
	text += "\n- " + strings.Join(changes, "\n- ")
	for _, credential := range review.Base.Credentials {
		if review.Draft.FindCredential(credential.ID) == nil {
			text += "\n" + describeRestoration(&credential)
		}
	}
	if !slices.EqualFunc(previousNodes, session.Manifest.Nodes, func(a, b provision.ManifestNode) bool { return a.Certificate == b.Certificate }) {
		text += "\nCopy manifest.json to the machines of those nodes, and run `dilmun node install` there."
	}
	if review.IsHandover() {
		text += "\nDestroy every copy of the keys that were replaced, and give the clients the new topology.json. An SDK of the first release cannot read it, so upgrade such clients first."
	}
	orders := session.NewOrders
	err = session.pushOrder(ctx, object{"changes": changes}, text)
	// The approvals stay valid for another attempt, unless some member has stored the order.
	if err == nil && len(orders) > 0 || slices.ContainsFunc(orders, func(order topology.SignedOrder) bool { return order.IsInEffect(session.Topology.Topology) }) {
		err = errors.Join(err, session.CloseProposal())
	}
	return err
}
