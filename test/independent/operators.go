package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// The exit codes of docs/cli.md.
const (
	exitCodeFailure  = 1
	exitCodeProposed = 3 // the order awaits approvals
)

func getExitCode(err error) int {
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitError.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}

func (c *cluster) getProposalPath() string { return filepath.Join(c.directory, "proposal.json") }

// approveProposal returns the paths of the approvals with the given operator keys.
func (c *cluster) approveProposal(keyPaths ...string) (paths []string, err error) {
	for _, keyPath := range keyPaths {
		path := filepath.Join(c.directory, "approval-"+filepath.Base(keyPath)+".json")
		if _, err := c.runCommand("operator", "approve", c.getProposalPath(), "--key", keyPath, "--out", path, "--yes"); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// newOrder returns a function that makes one attempt at an order, as docs/operations.md describes it. With installsNodes
// it repeats the command after the submission, which on a local cluster installs the new nodes. The caller holds orderMutex.
func (c *cluster) newOrder(installsNodes bool, arguments ...string) (attemptOrder func() error) {
	isSaved := false
	return func() (err error) {
		if isSaved {
			_, err = c.runCommand("fleet", "push")
		} else if _, err = c.runCommand(arguments...); getExitCode(err) != exitCodeProposed {
			return err
		} else if approvals, approvalError := c.approveProposal(c.approvers...); approvalError != nil {
			return approvalError
		} else {
			_, err = c.runCommand(append([]string{"fleet", "submit"}, approvals...)...)
			_, statError := os.Stat(c.getProposalPath())
			isSaved = statError != nil
		}
		if err == nil && installsNodes {
			_, err = c.runCommand(arguments...)
		}
		return err
	}
}

type operator struct{ name, keyPath, publicKey string }

// runOperatorChanges replaces the single operator by 2 of 3, and then keeps replacing one of those, the CA and the roster checkpoints.
func (w *workload) runOperatorChanges(ctx context.Context, random *rand.Rand) {
	const stepInterval = 20 * time.Second // exceeds the longest pause of a node, which loads a new certificate only when it runs
	var operators []operator
	steps := []func(){
		func() { operators = w.replaceOperator(operators) },
		func() { w.sendMinorityOrders(random, operators) },
		w.replaceCA,
		w.retireCA,
		w.moveCheckpoints,
	}
	for index := 0; sleepFor(ctx, stepInterval); index++ {
		steps[index%len(steps)]()
	}
}

// replaceOperator returns all operators so far. The last 3 are the present ones.
func (w *workload) replaceOperator(operators []operator) []operator {
	for count := max(3, len(operators)+1); len(operators) < count; {
		name := fmt.Sprintf("operator-%d", len(operators))
		var key struct {
			PublicKey string `json:"public_key"`
		}
		keyPath := filepath.Join(w.directory, name+".key")
		output, err := w.runCommand("operator", "keygen", "--json", "--out", keyPath)
		w.requireSuccess(errors.Join(err, json.Unmarshal(output, &key)))
		operators = append(operators, operator{name, keyPath, key.PublicKey})
	}
	present := operators[len(operators)-3:]
	arguments := []string{"fleet", "set-operators"}
	for _, o := range present {
		arguments = append(arguments, "--operator", o.name+"="+o.publicKey)
	}
	w.orderMutex.Lock()
	defer w.orderMutex.Unlock()
	log.Printf("replacing the operators")
	// The two that stay are a quorum of both sets. Afterwards no order succeeds without the new one.
	w.approvers = []string{present[0].keyPath, present[1].keyPath}
	w.runOrder(ruleOperators, arguments...)
	w.approvers = []string{present[2].keyPath, present[1].keyPath}
	return operators
}

// topologyDocument is format 2 of docs/formats.md.
type topologyDocument struct {
	Format    int             `json:"format"`
	Topology  json.RawMessage `json:"topology"`
	Handovers json.RawMessage `json:"handovers"`
	Approvals []approval      `json:"approvals"`
}

type approval struct {
	PublicKey string `json:"public_key"`
	Signature string `json:"signature"`
}

func readJSONFile(path string, value any) error {
	content, err := os.ReadFile(path)
	return errors.Join(err, json.Unmarshal(content, value))
}

// sendMinorityOrders proposes a credential, and tries to put it into effect with one operator's approval, through the
// command and with documents that it pushes to the nodes itself. With a second approval the same document must be the valid one.
func (w *workload) sendMinorityOrders(random *rand.Rand, operators []operator) {
	w.orderMutex.Lock()
	defer w.orderMutex.Unlock()
	formerKeyPath := filepath.Join(w.directory, "operator.key")
	if len(operators) > 3 {
		formerKeyPath = operators[len(operators)-4].keyPath
	}
	w.expectExitCode(ruleOperators, exitCodeFailure, "credential", "revoke", w.creator.id, "--operator-key", formerKeyPath)

	id := fmt.Sprintf("minority-%d", len(operators))
	directory := filepath.Join(w.directory, "credential-"+id)
	arguments := []string{"credential", "add", id, "--role", "sign", "--out", directory}
	w.expectExitCode(ruleOperators, exitCodeProposed, arguments...)
	var proposal struct {
		Base  topologyDocument
		Draft json.RawMessage
	}
	paths, err := w.approveProposal(w.approvers...)
	err = errors.Join(err, readJSONFile(w.getProposalPath(), &proposal))
	var valid []approval
	for _, path := range paths {
		var file struct {
			PublicKey string `json:"public_key"`
			Signature string `json:"topology_signature"`
		}
		err = errors.Join(err, readJSONFile(path, &file))
		valid = append(valid, approval(file))
	}
	identity, credentialError := loadCredential(filepath.Join(directory, "profile.json"))
	if w.requireSuccess(errors.Join(err, credentialError)); err != nil || credentialError != nil {
		return
	}
	defer identity.closeClients()
	buildDocument := func(approvals ...approval) []byte {
		content, _ := json.Marshal(topologyDocument{2, proposal.Draft, proposal.Base.Handovers, approvals})
		return content
	}

	w.expectExitCode(ruleOperators, exitCodeFailure, "fleet", "submit", paths[0])
	w.expectExitCode(ruleOperators, exitCodeFailure, "fleet", "submit", paths[0], paths[0])
	for label, approvals := range map[string][]approval{
		"no approval":                     nil,
		"one approval":                    {valid[0]},
		"one approval twice":              {valid[0], valid[0]},
		"one approval under two names":    {valid[0], {valid[1].PublicKey, valid[0].Signature}},
		"approvals of the previous order": proposal.Base.Approvals,
	} {
		w.pushUnapprovedTopology(random.IntN(w.api.getNodeCount()), label, buildDocument(approvals...))
	}
	for range 3 {
		request := newSignRequest(random, w.pickKey(random, true), 0)
		request.Label, request.ExpectedCode = "credential with one approval", "unauthenticated"
		w.sendRequestAs(identity, request)
	}

	var submitted topologyDocument
	if w.runOrder(ruleOperators, arguments...) {
		w.requireSuccess(readJSONFile(filepath.Join(w.directory, "topology.json"), &submitted))
		content, _ := json.Marshal(submitted)
		isEqual := bytes.Equal(content, buildDocument(valid...))
		slices.Reverse(valid)
		w.addEvent(event{Op: "expectation", Rule: ruleHarness, Label: "the document with both approvals is the submitted one",
			Expected: "true", Observed: strconv.FormatBool(isEqual || bytes.Equal(content, buildDocument(valid...)))})
		w.sendRequestAs(identity, newSignRequest(random, w.pickKey(random, true), 0))
	}
}

// revokeDuringOrder has one operator run revoke between the approval and the submission of an order that adds a
// credential. Both must take effect. The caller holds orderMutex.
func (w *workload) revokeDuringOrder(random *rand.Rand, id string, revoke func()) {
	directory := filepath.Join(w.directory, "credential-"+id)
	w.expectExitCode(ruleOperators, exitCodeProposed, "credential", "add", id, "--role", "sign", "--out", directory)
	approvals, err := w.approveProposal(w.approvers...)
	w.requireSuccess(err)
	revoke()
	isSubmitted := w.repeatOrder(ruleOperators, "fleet submit after a revocation", func() (err error) {
		if _, err = os.Stat(w.getProposalPath()); err == nil {
			_, err = w.runCommand(append([]string{"fleet", "submit"}, approvals...)...)
		} else {
			_, err = w.runCommand("fleet", "push")
		}
		return err
	})
	identity, err := loadCredential(filepath.Join(directory, "profile.json"))
	if w.requireSuccess(err); err != nil || !isSubmitted {
		return
	}
	defer identity.closeClients()
	for range 3 {
		w.sendRequestAs(identity, newSignRequest(random, w.pickKey(random, true), 0))
	}
}

// pushUnapprovedTopology records a node's answer to a document that it must refuse.
func (w *workload) pushUnapprovedTopology(node int, label string, document []byte) {
	e := event{Op: "push_topology", Node: node, Label: label, Start: getTime()}
	w.api.postRequest(node, "ClusterService/PushTopology", map[string]any{"document": document}, time.Second).copyResult(&e)
	w.addEvent(e)
}

func (w *workload) replaceCA() {
	log.Printf("replacing the CA")
	w.orderMutex.Lock()
	formerCertificates := w.readNodeCertificates()
	w.runOrder(ruleCA, "fleet", "replace-ca")
	w.expectExitCode(ruleCA, exitCodeFailure, "fleet", "retire-ca") // the nodes have the old certificates
	w.orderMutex.Unlock()
	w.requireSuccess(w.api.loadCertificates(w.directory))
	// replace-ca omits the nodes of a group without a quorum, and its warning asks for `fleet renew` once they run.
	w.expectWithin(ruleCA, "the manifest has a new certificate for every node", recoveryTimeout, func() bool {
		w.orderMutex.Lock()
		defer w.orderMutex.Unlock()
		if !slices.ContainsFunc(w.readNodeCertificates(), func(certificate string) bool { return slices.Contains(formerCertificates, certificate) }) {
			return true
		}
		// It fails beside a group without a quorum, but saves the other certificates.
		_, err := w.runCommand("fleet", "renew")
		log.Printf("replace-ca has omitted nodes; the error of fleet renew is %v", err)
		return false
	})
	// The command fails while a scenario has removed a node's keystore.
	w.expectWithin(ruleCA, "node install succeeds", recoveryTimeout, func() bool {
		w.orderMutex.Lock()
		defer w.orderMutex.Unlock()
		_, err := w.runCommand("node", "install", "--dir", w.directory, "--manifest", filepath.Join(w.directory, "manifest.json"))
		return err == nil
	})
}

// readNodeCertificates returns those of the manifest's enrolled nodes. It needs orderMutex.
func (w *workload) readNodeCertificates() (certificates []string) {
	var manifest struct {
		Nodes []struct{ Certificate string }
	}
	data, err := os.ReadFile(filepath.Join(w.directory, "manifest.json"))
	w.requireSuccess(errors.Join(err, json.Unmarshal(data, &manifest)))
	for _, node := range manifest.Nodes {
		if node.Certificate != "" {
			certificates = append(certificates, node.Certificate)
		}
	}
	if len(certificates) == 0 {
		w.requireSuccess(errors.New("manifest.json has no certificate"))
	}
	return certificates
}

// retireCA leaves the JSON client with only the new CA for its further connections.
func (w *workload) retireCA() {
	w.orderMutex.Lock()
	defer w.orderMutex.Unlock()
	w.runOrder(ruleCA, "fleet", "retire-ca")
	w.requireSuccess(w.api.loadCertificates(w.directory))
}

// moveCheckpoints lets the nodes discard roster links, without which clients with the old profile must still confirm keys.
func (w *workload) moveCheckpoints() {
	w.orderMutex.Lock()
	defer w.orderMutex.Unlock()
	w.runOrder(ruleOrder, "fleet", "checkpoint")
}

// moveRoot stops 4 members. If their group is the root, a credential must be added after a move to the next group. The
// stopped members then return with the former root's log, and a later order must reach them.
func (i *injector) moveRoot() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	stopped := i.members[:quorumSize]
	i.killNodes(stopped...)
	if i.rootGroup == i.group {
		i.rootGroup = (i.group + 1) % (i.api.getNodeCount() / groupSize)
		i.runOrder(ruleOrder, "fleet", "move-root", strconv.Itoa(i.rootGroup))
	}
	id := fmt.Sprintf("outage-%d-%d", i.group, i.runCount)
	directory := filepath.Join(i.directory, "credential-"+id)
	isAdded := i.runOrder(ruleOrder, "credential", "add", id, "--role", "sign", "--out", directory)
	i.startNodes(stopped...)
	if !i.expectCurrent(i.members...) || !isAdded {
		return
	}
	identity, err := loadCredential(filepath.Join(directory, "profile.json"))
	if i.requireSuccess(err); err != nil {
		return
	}
	defer identity.closeClients()
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	key := i.createAndRefresh(stopped[0])
	i.sendRequestAs(identity, newSignRequest(random, key, 0))
	i.revokeCredential(id, "credential", "revoke", id)
	i.sendRequestAs(identity, newSignRequest(random, key, 0))
}

// restoreOperatorDirectory puts back a copy of the operator directory from before a revocation that 3 members have missed,
// and gives another order. That must take effect, and the credential must stay revoked.
func (i *injector) restoreOperatorDirectory() {
	id := fmt.Sprintf("restored-%d-%d", i.group, i.runCount)
	revoked, err := i.addCredential(id, "sign")
	if i.requireSuccess(err); err != nil {
		return
	}
	defer i.closeCredential(revoked)
	copyFiles := func(sourceSuffix, destinationSuffix string) {
		for _, name := range []string{"manifest.json", "topology.json"} {
			path := filepath.Join(i.directory, name)
			i.copyDirectory(path+sourceSuffix, path+".new")
			i.requireSuccess(os.Rename(path+".new", path+destinationSuffix))
		}
	}
	i.orderMutex.Lock()
	copyFiles("", ".backup")
	i.killNodes(i.members[:3]...)
	i.revokeCredential(id, "credential", "revoke", id)
	copyFiles(".backup", "")
	i.startNodes(i.members[:3]...)
	i.orderMutex.Unlock()
	added, err := i.addCredential(id+"-next", "sign")
	if i.requireSuccess(err); err != nil {
		return
	}
	defer i.closeCredential(added)
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	for range 10 {
		for _, identity := range []*credential{revoked, added} {
			i.sendRequestAs(identity, newSignRequest(random, i.pickKey(random, true), 0))
		}
	}
}

// revokeCredential runs the order in arguments, and records the revocation. The caller holds orderMutex.
func (c *cluster) revokeCredential(id string, arguments ...string) {
	if start := getTime(); c.runOrder(ruleOrder, arguments...) {
		c.addEvent(event{Op: "revoke_credential", Credential: id, Start: start})
	}
}
