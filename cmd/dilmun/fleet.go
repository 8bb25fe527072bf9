package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type fleetCommand struct {
	Directory string `name:"dir" type:"path" placeholder:"DIR" help:"The operator directory. The default is the directory of the profile."`

	Init       fleetInitCommand       `cmd:"" help:"Create the operator directory of a new cluster from a list of hosts."`
	AddGroups  fleetAddGroupsCommand  `cmd:"" help:"Plan more groups from a list of hosts."`
	Enroll     fleetEnrollCommand     `cmd:"" help:"Certify the planned nodes and sign the topology."`
	Wait       fleetWaitCommand       `cmd:"" help:"Wait until every group can create keys and sign."`
	Push       fleetPushCommand       `cmd:"" help:"Send every node the topology and the orders that it lacks."`
	Configure  fleetConfigureCommand  `cmd:"" help:"Change the settings of all groups."`
	Renew      fleetRenewCommand      `cmd:"" help:"Issue a new certificate for every node."`
	Checkpoint fleetCheckpointCommand `cmd:"" help:"Move each group's roster checkpoint to its current member keys."`

	Recover       fleetRecoverCommand       `cmd:"" help:"Let every group that waits for silent members or lost logs continue without them."`
	ResumeSigning fleetResumeSigningCommand `cmd:"" help:"Let a group sign again after a recovery from snapshots."`
	ResumeErasure fleetResumeErasureCommand `cmd:"" help:"Erase deleted keys again after a conflict or the loss of a log, and cancel the deletions and owner recoveries that a conflict still suspends."`

	DeclareShardsLost fleetDeclareShardsLostCommand `cmd:"" help:"Give up the shards that 4 members lack, so that their group becomes current again."`

	Submit       fleetSubmitCommand       `cmd:"" help:"Complete the proposed order with the operators' approvals."`
	SetOperators fleetSetOperatorsCommand `cmd:"" help:"Replace the operators who approve orders."`
	MoveRoot     fleetMoveRootCommand     `cmd:"" help:"Let another group certify the topology, if the root cannot return."`
	ReplaceCA    fleetReplaceCACommand    `cmd:"" name:"replace-ca" help:"Make a new certificate authority, and have it certify every node."`
	RetireCA     fleetRetireCACommand     `cmd:"" name:"retire-ca" help:"Stop trusting the replaced certificate authorities."`
}

// AfterApply is a hook of kong. It makes --dir select that directory's profile.
func (c *fleetCommand) AfterApply(app *application) error {
	if c.Directory != "" {
		app.Profile = provision.GetProfilePath(c.Directory)
	}
	return nil
}

type hostListFlags struct {
	Hosts string `required:"" type:"path" placeholder:"FILE" help:"The list of hosts, with lines of the form host,zone[,nodes]."`
	Port  *int   `placeholder:"PORT" help:"The first port on each host. Each node takes 3 (default: the fleet's lowest, or ${default_port})."`
}

func (f hostListFlags) computePlacements(manifest *provision.Manifest) ([]provision.Placement, error) {
	entries, err := provision.LoadHosts(f.Hosts)
	if err != nil {
		return nil, err
	}
	firstPort := provision.DefaultPort
	if f.Port != nil {
		firstPort = *f.Port
	} else if len(manifest.Nodes) > 0 {
		firstPort = slices.MinFunc(manifest.Nodes, func(a, b provision.ManifestNode) int { return a.Port - b.Port }).Port
	}
	placements, err := manifest.ComputePlacements(entries, firstPort)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Hosts, err)
	}
	return placements, nil
}

// printPlan prints the nodes that await enrollment.
func printPlan(app *application, operator *provision.Operator) error {
	nodes := operator.Manifest.Nodes
	for number := operator.GetEnrolledCount(); number < len(nodes); number++ {
		entry, group := nodes[number], number/seat.Count
		if err := app.printResult(object{"node": number, "group": group, "zone": entry.Zone, "host": entry.Host, "port": entry.Port},
			"node %-4d group %-3d zone %s  %s", number, group, entry.Zone, entry.GetAddresses().Peer); err != nil {
			return err
		}
	}
	if app.JSON {
		return nil
	}
	_, err := fmt.Printf("Copy %s to each host and run `dilmun node init` there. Pass the requests to `dilmun fleet enroll`.\n", operator.GetManifestPath())
	return err
}

type fleetInitCommand struct {
	hostListFlags
	operatorFlags
	settingsFlags
}

func (c *fleetInitCommand) Run(app *application, fleet *fleetCommand) error {
	if fleet.Directory == "" {
		return errors.New("--dir is missing; name a new directory for the fleet's manifest and CA")
	}
	overrides, err := c.getOverrides()
	if err != nil {
		return err
	}
	placements, err := c.computePlacements(&provision.Manifest{})
	if err != nil {
		return err
	}
	operators, err := c.buildSet()
	if err != nil {
		return err
	}
	operator, err := provision.CreateOperator(fleet.Directory, operators, provision.OverrideSettings(topology.NewSettings(), overrides), placements)
	if err != nil {
		return err
	}
	defer operator.Close()
	return printPlan(app, operator)
}

type fleetAddGroupsCommand struct{ hostListFlags }

func (c *fleetAddGroupsCommand) Run(session *operatorSession) error {
	if err := session.AddNodes(c.computePlacements); err != nil {
		return err
	}
	return printPlan(session.app, session.Operator)
}

type fleetEnrollCommand struct {
	Requests []string `arg:"" type:"path" help:"Request files, or directories that contain them at any depth."`
	Force    bool     `help:"Enroll although group 0 has not logged the last move of the root."`
}

func (c *fleetEnrollCommand) Run(ctx context.Context, app *application) error {
	requests, err := provision.LoadRequests(c.Requests...)
	if err != nil {
		return err
	}
	session, err := app.openOperatorDirectory(ctx)
	if err != nil {
		return err
	}
	previousCount := session.GetEnrolledCount()
	session.Confirmation.IsForced = c.Force
	if err := session.EnrollNodes(requests); err != nil {
		return err
	}
	// The root has every version that it has certified, and no other.
	if previousCount > 0 && session.GetEnrolledCount() > previousCount && session.Topology.Parent == (topology.ID{}) {
		if _, err := session.confirmVersion(ctx, object{}); err != nil {
			return err
		}
	}
	return printEnrollment(app, session, previousCount)
}

func printEnrollment(app *application, session *operatorSession, previousCount int) error {
	nodeCount, manifestPath := session.GetEnrolledCount(), session.GetManifestPath()
	nextStep := fmt.Sprintf("To use the cluster: export DILMUN_PROFILE=%q", app.Profile)
	if previousCount > 0 {
		nextStep = "Then run `dilmun fleet wait`."
	}
	return app.printResult(
		object{"enrolled_count": nodeCount - previousCount, "node_count": nodeCount, "topology_version": session.Topology.Version, "manifest": manifestPath, "profile": app.Profile},
		"Enrolled %d nodes. Copy %s to their hosts, run `dilmun node install` there, and start the nodes.\n%s", nodeCount-previousCount, manifestPath, nextStep)
}

type fleetWaitCommand struct {
	All     bool          `help:"Also wait until every node is current."`
	Timeout time.Duration `default:"5m" help:"Fail after this time."`
}

func (c *fleetWaitCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	if err := fleetstatus.WaitUntil(ctx, sdk, c.Timeout, func(report *fleetstatus.Report) error {
		if err := report.CheckReady(); err != nil || !c.All {
			return err
		}
		return report.CheckCurrent(seat.Count)
	}); err != nil {
		return fmt.Errorf("%w\n`dilmun status` shows what each node waits for", err)
	}
	text := "Every group can create keys and sign."
	if c.All {
		text += fmt.Sprintf(" All %d nodes are current.", sdk.GetNodeCount())
	}
	return app.printResult(object{"group_count": sdk.GetGroupCount()}, "%s", text)
}

type fleetConfigureCommand struct{ settingsFlags }

func (c *fleetConfigureCommand) Run(ctx context.Context, session *operatorSession) error {
	overrides, err := c.getOverrides()
	if err != nil {
		return err
	}
	if err := session.UpdateSettings(overrides); err != nil {
		return err
	}
	settings := session.Topology.Settings
	return session.pushOrder(ctx, object{"settings": settings}, fmt.Sprintf("Refresh interval %v, maximum absence %v, %d spare shards per curve, %d keys per new shard.",
		settings.GetRefreshInterval(), settings.GetMaxAbsence(), settings.SpareShards, settings.ShardSize))
}

type fleetRenewCommand struct {
	Validity      time.Duration `default:"${default_validity}" help:"The lifetime of the new certificates."`
	WithoutQuorum bool          `help:"Also certify the answering nodes of a group in which fewer than 4 answer. A restored directory can then certify a replaced machine."`
}

func (c *fleetRenewCommand) Run(session *operatorSession) error {
	session.Survey.TrustsOwnAnswers = c.WithoutQuorum
	if err := session.RenewCertificates(c.Validity); err != nil {
		return err
	}
	nodeCount, expiry := session.GetEnrolledCount(), time.Now().Add(c.Validity).UTC().Format(time.RFC3339)
	return session.app.printResult(object{"node_count": nodeCount, "expires_at": expiry, "manifest": session.GetManifestPath()},
		"Issued %d certificates that expire at %s. Copy %s to each host and run `dilmun node install` there. No restart is needed.",
		nodeCount, expiry, session.GetManifestPath())
}
