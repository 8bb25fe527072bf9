package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// topologySourceCount is the number of random nodes that one poll asks.
const topologySourceCount = 14

// Topology is a topology document whose operator signature has been verified.
type Topology struct {
	Version  uint64
	Document []byte
}

// GetGroupCount returns the number of groups in the newest topology that the client knows.
func (c *Client) GetGroupCount() int { return len(c.topology.Load().Groups) }

// GetNodeCount returns the number of nodes in the newest topology that the client knows.
func (c *Client) GetNodeCount() int { return c.topology.Load().GetNodeCount() }

func (c *Client) loadTopology(ctx context.Context, profile *Profile) (err error) {
	document := profile.TopologyDocument
	if len(document) == 0 && profile.TopologyFile != "" {
		document, err = inputfile.ReadText(profile.TopologyFile, topology.MaxDocumentSize)
	} else if len(document) == 0 && len(profile.Seeds) == 0 {
		return errors.New("the profile needs topology_file or seeds")
	}
	if err == nil && (len(document) > 0 || profile.TopologyFile != "") {
		err = c.replaceTopology(document, nil)
	}
	if err != nil {
		return fmt.Errorf("topology_file in the profile: %w", err)
	}
	inProfile := c.topology.Load()
	// The nodes supply a damaged document again.
	_ = c.replaceTopology(profile.LastTopology, nil)
	if current := c.topology.Load(); current == nil {
		_, err = c.FetchTopology(ctx)
	} else if c.options.OnTopology != nil {
		c.options.OnTopology(current.Document)
	}
	if err == nil {
		c.defaultNamespace.readProfile(profile, cmp.Or(inProfile, c.topology.Load()))
	}
	return err
}

func (c *Client) adoptTopology(_ context.Context, document []byte) error {
	return c.replaceTopology(document, c.options.OnTopology)
}

func (c *Client) parseTopology(document []byte) (*topology.Signed, error) {
	signed, err := topology.ParseReceived(document, c.operatorKey)
	if err == nil {
		err = signed.CheckCertificate()
	}
	return signed, err
}

// replaceTopology verifies document and uses it if it is newer. onChange may be nil.
func (c *Client) replaceTopology(document []byte, onChange func(document []byte)) error {
	next, err := c.parseTopology(document)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%v", err)
	}
	c.adoptionMutex.Lock()
	defer c.adoptionMutex.Unlock()
	if current := c.topology.Load(); current != nil {
		// One operator's revocations can raise the version above that of a later approved order.
		isOlder := next.Version <= current.Version && next.ApprovedID.Version <= current.ApprovedID.Version
		if next.ClusterID == current.ClusterID && isOlder || slices.Contains(c.rootSurvey.refusedIDs, next.ApprovedID) {
			return nil
		} else if err := checkReplacement(current, next); err != nil {
			return apierror.New(apierror.InvalidArgument, "%v", err)
		} else if len(next.Groups) < len(current.Groups) {
			return apierror.New(apierror.InvalidArgument, "the topology has %d groups, expected at least %d", len(next.Groups), len(current.Groups))
		}
	}
	c.storeTopology(next, onChange)
	return nil
}

// checkReplacement has the conditions that hold whatever the versions are.
func checkReplacement(current, next *topology.Signed) error {
	isNew := func(id string) bool { return !slices.Contains(current.ListRevocations(), id) }
	switch {
	case next.ClusterID != current.ClusterID:
		return fmt.Errorf("the topology is of cluster %q, expected %q", next.ClusterID, current.ClusterID)
	case next.ApprovedID == current.ApprovedID && slices.ContainsFunc(next.ListFormerRevocations(current.Authority), isNew):
		return fmt.Errorf("topology version %d has a revocation by an operator who has been replaced", next.Version)
	}
	return next.CheckAuthority(current.Authority)
}

// storeTopology needs adoptionMutex. onChange may be nil.
func (c *Client) storeTopology(next *topology.Signed, onChange func(document []byte)) {
	c.topology.Store(next)
	c.rootSurvey.answers = map[seat.Index]rootAnswer{}
	c.roots.ReplaceCertificates(next.CACertificates)
	if onChange != nil {
		onChange(next.Document)
	}
}

// fetchAuthorities asks a node whose certificate has an unknown CA for the topology that names that CA.
func (c *Client) fetchAuthorities(number int) {
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, Dialer: c.options.Dialer, GetTopology: c.topology.Load, AdoptTopology: c.adoptTopology})
	defer router.Close()
	var nodes []*routing.Node
	for _, seed := range c.seeds {
		if seed.Node == number {
			nodes = append(nodes, router.GetNodeAt(number, seed.Address))
		}
	}
	if current := c.topology.Load(); current != nil && number < current.GetNodeCount() {
		nodes = append(nodes, router.GetNode(number))
	}
	// After a failure, the handshake fails with its own error.
	_ = router.PollTopology(context.Background(), nodes, c.options.Timeout)
}

func (c *Client) listSeeds() (nodes []*routing.Node) {
	for _, seed := range c.seeds {
		nodes = append(nodes, c.router.GetNodeAt(seed.Node, seed.Address))
	}
	return nodes
}

// listTopologySources returns the seeds and a random sample of the known nodes.
func (c *Client) listTopologySources() []*routing.Node {
	nodes := c.listSeeds()
	if current := c.topology.Load(); current != nil {
		numbers := rand.Perm(current.GetNodeCount())
		for _, number := range numbers[:min(len(numbers), topologySourceCount)] {
			nodes = append(nodes, c.router.GetNode(number))
		}
	}
	return nodes
}

func (c *Client) pollAfterError(err error, group uint16) {
	if apierror.GetCode(err) == apierror.NoQuorum {
		c.pollForNewAddresses(group)
	}
}

// pollForNewAddresses looks for a topology in which the members of a group without a quorum have other addresses.
// A direct connection reports its node's topology version, so it skips a connected group, and the addresses that are being dialed.
func (c *Client) pollForNewAddresses(group uint16) {
	if c.direct.GetConnectedSeats(group) != 0 {
		return
	}
	c.router.StartPoll(func() []*routing.Node {
		nodes := c.listTopologySources()
		for index := range c.direct.GetDownSeats(group).All() {
			down := c.router.GetNode(topology.GetNodeNumber(group, index))
			nodes = slices.DeleteFunc(nodes, func(node *routing.Node) bool { return node == down })
		}
		return nodes
	})
}

// findGroup reports whether the group exists, if necessary in a newer topology. 4 members confirm that it does not.
func (c *Client) findGroup(ctx context.Context, group int, timeout time.Duration) (bool, error) {
	if group < c.GetGroupCount() {
		return group >= 0, nil
	}
	return c.router.FindGroup(ctx, group, c.listSeeds(), timeout)
}

func (c *Client) checkGroup(ctx context.Context, group int) error {
	if exists, err := c.findGroup(ctx, group, c.options.Timeout); err != nil {
		return err
	} else if !exists {
		return apierror.New(apierror.InvalidArgument, "group is %d, expected 0 to %d", group, c.GetGroupCount()-1)
	}
	return nil
}

// FetchTopology asks several nodes, and returns the newest topology that they
// or the client have. It needs no quorum.
func (c *Client) FetchTopology(ctx context.Context) (Topology, error) {
	if err := c.router.PollTopology(ctx, c.listTopologySources(), c.options.Timeout); err != nil {
		return Topology{}, err
	}
	current := c.topology.Load()
	return Topology{Version: current.Version, Document: bytes.Clone(current.Document)}, nil
}

// Connect opens the connections to every reachable node, so that no later
// request waits for a TLS handshake or needs a member as its coordinator.
// Calling it is optional.
func (c *Client) Connect(ctx context.Context) {
	var group sync.WaitGroup
	if c.isDirect() {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
			defer cancel()
			c.direct.Connect(ctx)
		})
	}
	for number := range c.GetNodeCount() {
		group.Go(func() {
			// Requests fail over from a node that does not answer.
			_, _ = askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.ProbeResponse, error) {
				return node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
			})
		})
	}
	group.Wait()
}

// askNode makes one attempt on one node.
func askNode[Response any](ctx context.Context, c *Client, number int, send func(context.Context, *routing.Node) (*Response, error)) (*Response, error) {
	node, err := c.getNode(number)
	if err != nil {
		return nil, err
	}
	attemptCtx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	response, err := send(attemptCtx, node)
	if err == nil {
		return response, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	failure := apiwire.DecodeError(err)
	return nil, apierror.New(failure.Code, "node %d at %s: %s", number, node.Address, failure.Message)
}
