package main

import (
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
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type credentialCommand struct {
	Add    credentialAddCommand    `cmd:"" help:"Authorize a client, and write its profile."`
	Revoke credentialRevokeCommand `cmd:"" help:"Revoke a credential."`
	List   credentialListCommand   `cmd:"" help:"List the credentials."`
}

type credentialAddCommand struct {
	ID              string        `arg:"" help:"A name for the credential."`
	Roles           []string      `name:"role" required:"" placeholder:"ROLE" help:"Roles, separated by commas: create, sign, read, operate, import, monitor."`
	Namespaces      []string      `name:"namespace" placeholder:"N" help:"Limit the credential to these namespaces, separated by commas. Without any, it covers all keys."`
	RateLimit       int           `placeholder:"N" help:"Requests per second that each node accepts. The default is unlimited."`
	OutputDirectory string        `name:"out" required:"" type:"path" placeholder:"DIR" help:"A new directory for the client's profile and key."`
	PublicKey       publicKeyFlag `placeholder:"HEX|FILE" help:"Authorize this Ed25519 key, and make none. The client adds its private key to the directory as credential.key."`
}

func (c *credentialAddCommand) Run(ctx context.Context, session *operatorSession) error {
	credential := topology.Credential{ID: c.ID, Roles: []topology.Role{}, Namespaces: c.Namespaces, RateLimit: c.RateLimit}
	if c.Namespaces != nil && len(c.Namespaces) == 0 {
		return errors.New("--namespace is empty; give it a value, or omit it")
	}
	for _, name := range c.Roles {
		credential.AddRole(topology.Role(strings.ToLower(strings.TrimSpace(name))))
	}
	if publicKey := c.PublicKey.encoded; len(publicKey) == ed25519.PublicKeySize {
		credential.PublicKey = roster.Key(publicKey)
	} else if publicKey != nil {
		return errors.New("--public-key is a P-256 key, expected an Ed25519 key")
	}
	profilePath := provision.GetProfilePath(c.OutputDirectory)
	if err := session.AddCredential(credential, c.OutputDirectory); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"credential_id": c.ID, "profile": profilePath},
		fmt.Sprintf("Credential %s is added. Its profile is %s; give the client that whole directory.", c.ID, profilePath))
}

type credentialRevokeCommand struct {
	ID          string `arg:"" help:"The credential's name."`
	OperatorKey string `type:"path" placeholder:"FILE" help:"Revoke at once with one operator's key. Any profile of the cluster serves, and the root need not run."`
	rootFlag
}

// revokeAlone needs no operator directory, which learns of the revocation from the nodes.
func (c *credentialRevokeCommand) revokeAlone(ctx context.Context, app *application) error {
	key, err := inputfile.LoadEd25519Key(c.OperatorKey)
	if err != nil {
		return err
	}
	defer clear(key)
	sdk, err := app.openClient(ctx)
	if err != nil {
		return err
	}
	signed, err := app.fetchTopology(ctx, sdk)
	if err != nil {
		return err
	}
	if signed.Operators.IsZero() {
		return errors.New("the cluster has a single operator; omit --operator-key, and use the profile in the operator directory")
	}
	revoked, acceptedCount, err := c.revokeInTopologies(ctx, sdk, key, signed)
	if err != nil {
		// The survey waits for every node, so it must not delay the first attempt.
		survey, surveyErr := ordering.FetchSurvey(ctx, sdk, signed)
		conflict := survey.CheckConflict()
		if conflict == nil {
			return errors.Join(err, surveyErr)
		}
		fmt.Fprintf(os.Stderr, "dilmun: warning: %v\n", conflict)
		if revoked, acceptedCount, err = c.revokeInTopologies(ctx, sdk, key, append([]*topology.Signed{survey.Topology}, survey.ConflictingBodies...)...); err != nil {
			return err
		}
	}
	result, text := c.describeRevocation(revoked)
	return app.printOrderResult(revoked, acceptedCount, result, text)
}

// describeRevocation returns the command's result, with the credential's key if signed has the credential or its revocation.
func (c *credentialRevokeCommand) describeRevocation(signed *topology.Signed) (result object, text string) {
	result, text = object{"credential_id": c.ID}, fmt.Sprintf("Credential %s is revoked.", c.ID)
	if revoked := signed.FindRevocable(c.ID); revoked != nil {
		result["public_key"] = revoked.PublicKey
		text += " " + describeRestoration(revoked)
	}
	return result, text
}

func describeRestoration(revoked *topology.Credential) string {
	return fmt.Sprintf("`dilmun credential add %s` with --public-key %x authorizes it again.", revoked.ID, revoked.PublicKey[:])
}

// revokeInTopologies revokes the credential in each of documents that has it, and returns the last of those.
// It succeeds once every group has confirmed one of the results, or a document that lacks the credential.
func (c *credentialRevokeCommand) revokeInTopologies(ctx context.Context, sdk *client.Client, key ed25519.PrivateKey, documents ...*topology.Signed) (revoked *topology.Signed, acceptedCount int, err error) {
	hasCredential := func(signed *topology.Signed) bool {
		return signed.FindCredential(c.ID) != nil || slices.Contains(signed.ListRevocations(), c.ID)
	}
	isKnown := slices.ContainsFunc(documents, hasCredential)
	var refusals error
	var confirmations []*client.Confirmation
	for _, signed := range documents {
		isRevocable := hasCredential(signed) || !isKnown
		if isRevocable {
			if signed, err = signed.RevokeCredential(c.ID, key); err != nil {
				refusals = fmt.Errorf("%w; see `dilmun credential list` and `dilmun operator list`", err)
				continue
			}
		}
		confirmation, err := sdk.ConfirmTopology(ctx, signed)
		if err != nil {
			return nil, 0, err
		}
		if confirmations = append(confirmations, confirmation); isRevocable {
			revoked, acceptedCount = signed, confirmation.AcceptedCount
		}
	}
	if refusals != nil {
		return nil, 0, refusals
	}
	if err := checkConfirmations(confirmations); err != nil {
		return nil, 0, err
	}
	reportUnstartedGroups(confirmations[0])
	return revoked, acceptedCount, nil
}

// checkConfirmations requires each group to have confirmed one of several documents. Only the first, which is the root's, shows
// that a group has not started: a former root lacks the later starts.
func checkConfirmations(confirmations []*client.Confirmation) error {
	for _, confirmation := range confirmations {
		for _, group := range confirmation.UnconfirmedGroups {
			if !slices.ContainsFunc(confirmations, func(other *client.Confirmation) bool {
				return group*seat.Count < len(other.Receipts) && !slices.Contains(other.UnconfirmedGroups, group) &&
					(other == confirmations[0] || !slices.Contains(other.UnstartedGroups, group))
			}) {
				return fmt.Errorf("%w\nRepeat the command to complete the order", confirmation.Err)
			}
		}
	}
	return nil
}

func (c *credentialRevokeCommand) Run(ctx context.Context, app *application) error {
	if c.OperatorKey != "" {
		return c.revokeAlone(ctx, app)
	}
	session, err := app.openSession(ctx)
	if err != nil {
		return err
	}
	profile, err := app.loadProfile()
	if err != nil {
		return err
	}
	// Several operators need `admin` only for the status, which its key can read without it.
	if profile.CredentialID == c.ID && (c.ID != topology.AdminCredentialID || session.Topology.Operators.IsZero()) {
		return fmt.Errorf("%s uses credential %s; add another credential and name it in that profile first", app.Profile, c.ID)
	}
	if err := session.applyRootFlag(c.rootFlag); err != nil {
		return err
	}
	result, text := c.describeRevocation(session.Topology)
	if err := session.RevokeCredential(c.ID); errors.Is(err, provision.ErrNeedsApproval) {
		return fmt.Errorf("%w.\nOr add --operator-key FILE, with which one operator revokes it at once", err)
	} else if errors.Is(err, ordering.ErrRootUnavailable) {
		return fmt.Errorf("%w.\nTo revoke it on every running node at once, add --root G with a group that has a quorum, or else with the root", err)
	} else if err != nil {
		return err
	}
	return session.pushOrder(ctx, result, text)
}

type credentialListCommand struct{}

func (credentialListCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	signed, err := app.fetchTopology(ctx, sdk)
	if err != nil {
		return err
	}
	if err := app.surveyConflict(ctx, sdk).CheckConflict(); err != nil {
		fmt.Fprintf(os.Stderr, "dilmun: warning: the credentials may differ between the groups: %v\n", err)
	}
	// A former operator's revocation counts only if a log has it.
	if len(signed.ListFormerRevocations(signed.Authority)) > 0 {
		present, err := signed.Admit(nil, signed, signed.Authority)
		if err != nil {
			return err
		}
		survey, err := ordering.FetchSurvey(ctx, sdk, present)
		if err != nil {
			return err
		}
		signed = survey.Topology
	}
	for _, credential := range signed.Credentials {
		credential.Roles, credential.IsMonitor, credential.IsImporter = credential.ListRoles(), false, false
		limit := "no rate limit"
		if credential.RateLimit > 0 {
			limit = fmt.Sprintf("%d requests/s per node", credential.RateLimit)
		}
		if err := app.printResult(credential, "%-16s %x  %v  %s  %s", credential.ID, credential.PublicKey[:], credential.Roles, limit, credential.DescribeScope()); err != nil {
			return err
		}
	}
	return nil
}
