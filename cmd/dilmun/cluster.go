package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

type clusterCommand struct {
	Up        clusterUpCommand        `cmd:"" help:"Create or restart a local cluster, with one background process per node."`
	StartNode clusterStartNodeCommand `cmd:"" help:"Start one stopped node."`
	StopNode  clusterStopNodeCommand  `cmd:"" help:"Stop one node and keep its data."`
	Down      clusterDownCommand      `cmd:"" help:"Stop all nodes and keep their data."`
}

// settingsFlags are nil unless given, so that an existing cluster keeps its other settings.
type settingsFlags struct {
	RefreshInterval *time.Duration `placeholder:"4h" help:"Limit on the age of a share."`
	MaxAbsence      *time.Duration `placeholder:"168h" help:"Absence after which a member is refused."`
	SpareShards     *int           `placeholder:"8" help:"Unused shards that each group keeps per curve."`
	ShardSize       *int           `placeholder:"1024" help:"Keys in a new shard."`
}

// getOverrides returns settings with zeros for the absent flags.
func (f settingsFlags) getOverrides() (overrides topology.Settings, err error) {
	getMilliseconds := func(name string, value *time.Duration) int64 {
		if value == nil {
			return 0
		}
		if *value < time.Second {
			err = fmt.Errorf("--%s is %v, expected at least 1s", name, *value)
		}
		return value.Milliseconds()
	}
	getCount := func(name string, value *int, maxValue int) int {
		if value == nil {
			return 0
		}
		if *value < 1 || *value > maxValue {
			err = fmt.Errorf("--%s is %d, expected 1 to %d", name, *value, maxValue)
		}
		return *value
	}
	overrides = topology.Settings{
		RefreshIntervalMS: getMilliseconds("refresh-interval", f.RefreshInterval),
		MaxAbsenceMS:      getMilliseconds("max-absence", f.MaxAbsence),
		SpareShards:       getCount("spare-shards", f.SpareShards, topology.MaxSpareShards),
		ShardSize:         getCount("shard-size", f.ShardSize, topology.MaxShardSize),
	}
	return overrides, err
}

type clusterFlags struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"D" help:"The cluster's directory."`
}

// ProvideCluster is a hook of kong. It supplies that parameter of Run.
func (f clusterFlags) ProvideCluster() (*localcluster.Cluster, error) {
	return localcluster.Open(f.Directory, "")
}

type clusterUpCommand struct {
	clusterFlags
	NodeCount *int `name:"nodes" placeholder:"7" help:"Number of nodes, a multiple of 7. A larger number adds groups to an existing cluster."`
	settingsFlags
}

func (c *clusterUpCommand) Run(ctx context.Context, app *application) (err error) {
	options := localcluster.Options{Directory: c.Directory}
	if c.NodeCount != nil {
		if options.NodeCount = *c.NodeCount; options.NodeCount == 0 {
			return fmt.Errorf("--nodes is 0, expected a multiple of 7 from 7 to %d", localcluster.MaxNodeCount)
		}
	}
	if options.Settings, err = c.getOverrides(); err != nil {
		return err
	}
	// Added groups and changed settings are orders, which must follow the nodes' newest topology.
	if existing, err := c.ProvideCluster(); err == nil {
		app.Profile = existing.GetProfilePath()
		session, err := app.openOperatorDirectory(ctx)
		if err != nil {
			return err
		}
		if err := session.Close(); err != nil {
			return err
		}
	}
	cluster, err := localcluster.StartCluster(ctx, options)
	if err != nil && cluster != nil {
		return fmt.Errorf("%w\nThe nodes that started keep running; `dilmun cluster down --dir %s` stops them", err, c.Directory)
	} else if err != nil {
		return err
	}
	return app.printResult(object{"node_count": cluster.GetNodeCount(), "profile": cluster.GetProfilePath()},
		"%d nodes are ready. To use them:\n  export DILMUN_PROFILE=%q", cluster.GetNodeCount(), cluster.GetProfilePath())
}

type nodeArgument struct {
	Node int `arg:"" help:"The node's number."`
}

type clusterStartNodeCommand struct {
	clusterFlags
	nodeArgument
}

func (c *clusterStartNodeCommand) Run(ctx context.Context, app *application, cluster *localcluster.Cluster) error {
	if err := cluster.StartNode(ctx, c.Node); err != nil {
		return err
	}
	pid, err := cluster.GetPID(c.Node)
	if err != nil {
		return err
	}
	return app.printResult(object{"node": c.Node, "pid": pid}, "Node %d runs as process %d.", c.Node, pid)
}

type clusterStopNodeCommand struct {
	clusterFlags
	nodeArgument
}

func (c *clusterStopNodeCommand) Run(ctx context.Context, app *application, cluster *localcluster.Cluster) error {
	if err := cluster.StopNode(ctx, c.Node); err != nil {
		return err
	}
	return app.printResult(object{"node": c.Node}, "Node %d is stopped.", c.Node)
}

type clusterDownCommand struct{ clusterFlags }

func (c *clusterDownCommand) Run(ctx context.Context, app *application, cluster *localcluster.Cluster) error {
	if err := cluster.StopNodes(ctx); err != nil {
		return err
	}
	return app.printResult(object{"node_count": cluster.GetNodeCount()}, "%d nodes are stopped. Their data stays in %s.", cluster.GetNodeCount(), c.Directory)
}
