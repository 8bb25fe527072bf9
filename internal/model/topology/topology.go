// Package topology is the operator-signed, versioned description of a cluster:
// its groups, addresses, client credentials and operator orders.
//
// A document has three parts, none of which can conflict. The root group serializes and certifies the versions of its
// body. Orders for single groups are a set, and each group's log decides its own. Revocations are a set too.
// Start with Signed.Merge.
package topology

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Defaults and limits of Settings.
const (
	DefaultRefreshInterval = 4 * time.Hour
	DefaultMaxAbsence      = 168 * time.Hour
	DefaultSpareShards     = 8
	MaxShardSize           = 1024
	MaxSpareShards         = 1024
	MaxGroupCount          = 1024
	maxPeriodMS            = 3653 * 24 * 3600 * 1000
	minTickPeriod          = 250 * time.Millisecond
)

// Topology is immutable once it has been signed or parsed.
type Topology struct {
	ClusterID string `json:"cluster_id"`
	// Version increases with each change of the body, and with each revocation.
	Version uint64 `json:"version"`
	// Root is zero up to release 9fe3d9d.
	Root Root `json:"root,omitzero"`
	// SupersededTerms names all that the first version of the term covers. It is nil up to release 82e9f125. Clones share it.
	SupersededTerms VersionVector `json:"superseded_terms,omitempty"`
	// Parent is the version that the root's log must have as its last one. It is zero for a version that needs no certificate.
	Parent      ID           `json:"parent,omitzero"`
	Settings    Settings     `json:"settings"`
	Groups      []Group      `json:"groups"`
	Credentials []Credential `json:"credentials"`
	// CoveredRevocations has the IDs of the credentials that single operators have revoked since Parent. Only the audit log reads it.
	// It is nil up to release 82e9f125. Clones share it.
	CoveredRevocations []string `json:"covered_revocations,omitempty"`
	// ReplacedNodes has the nodes whose replace orders this version gives itself, because their group is lost. Only the audit log reads it. Clones share it.
	ReplacedNodes []int `json:"replaced_nodes,omitempty"`
	// ChangeVersions holds the last version that changed each setting and placement, and the last revoked keys. Only a move of the root reads it. It is nil up to release 82e9f125. Clones share it.
	ChangeVersions map[string]uint64 `json:"change_versions,omitempty"`
	// StatusKey is the operator directory's key. It may read the status as AdminCredentialID
	// after that credential is revoked, because orders depend on the status.
	StatusKey roster.Key `json:"status_key,omitzero"`
	// Operators approve this and later topologies.
	Operators OperatorSet `json:"operators,omitzero"`
	// CACertificates is PEM. If it is set, it replaces the CA files of nodes and clients.
	CACertificates string `json:"ca_certificates,omitempty"`
	// SchemaVersion is 0 up to release 6f5d503. A binary signs no successor of a topology with a higher one than its own.
	SchemaVersion int `json:"schema_version,omitempty"`
	// HomeGroupCount, unless it is 0, limits CountHomeGroups.
	HomeGroupCount int `json:"home_group_count,omitempty"`
	// Only releases up to 9fe3d9d write Transfers, and Ancestors, which lists the latest documents that this one replaces by ascending version.
	Transfers []Transfer `json:"transfers,omitempty"`
	Ancestors []ID       `json:"ancestors,omitempty"`
}

// Settings apply to every group.
type Settings struct {
	// RefreshIntervalMS is the limit on the age of a share and of a member key.
	RefreshIntervalMS int64 `json:"refresh_interval_ms"`
	// MaxAbsenceMS is the absence after which a member is refused.
	MaxAbsenceMS int64 `json:"max_absence_ms"`
	// SpareShards is the number of unused shards that a group keeps per curve.
	SpareShards int `json:"spare_shards"`
	// ShardSize is the number of keys in a new shard.
	ShardSize int `json:"shard_size"`
}

// NewSettings returns the default settings.
func NewSettings() Settings {
	return Settings{
		RefreshIntervalMS: DefaultRefreshInterval.Milliseconds(),
		MaxAbsenceMS:      DefaultMaxAbsence.Milliseconds(),
		SpareShards:       DefaultSpareShards,
		ShardSize:         MaxShardSize,
	}
}

// GetRefreshInterval returns RefreshIntervalMS as a duration.
func (s Settings) GetRefreshInterval() time.Duration {
	return time.Duration(s.RefreshIntervalMS) * time.Millisecond
}

// GetMaxAbsence returns MaxAbsenceMS as a duration.
func (s Settings) GetMaxAbsence() time.Duration {
	return time.Duration(s.MaxAbsenceMS) * time.Millisecond
}

// GetTickPeriod returns the period of the log entry that sets the group's time.
// It is the resolution of absence, compaction and delayed deletion.
func (s Settings) GetTickPeriod() time.Duration {
	return max(minTickPeriod, min(GetMaxTickPeriod(s.GetMaxAbsence()), s.GetRefreshInterval()/8))
}

// GetMaxTickPeriod returns the longest tick period of any settings with maxAbsence.
func GetMaxTickPeriod(maxAbsence time.Duration) time.Duration {
	return max(minTickPeriod, min(maxAbsence/40, 30*time.Second))
}

// Group is one set of members that share keys.
type Group struct {
	// Checkpoint is the roster from which the chain of member keys is verified.
	// A new group starts with version 0 and the keys that its nodes made.
	Checkpoint roster.Roster      `json:"checkpoint"`
	Members    [seat.Count]Member `json:"members"`
	// EarlierCheckpoints holds the digests of the last checkpoints before Checkpoint, which verify a log that has missed it. Clones share it.
	EarlierCheckpoints []roster.Key `json:"earlier_checkpoints,omitempty"`
	// Generation numbers the enrollment that added the group, from 1. It is 0 for a group
	// that may hold creations of format 1. It never changes, because request IDs depend on it.
	Generation int `json:"generation,omitempty"`
	// RecordsStart is set for a group that creates no key until the root's log has recorded its start. Releases up to 6f5d503 enroll no such group.
	RecordsStart bool `json:"records_start,omitempty"`
	// Recovery is the last recovery order.
	Recovery Recovery `json:"recovery,omitzero"`
	// IsSigningHeld is true from a recovery from snapshots until a second order. The group may have lost the last changes of its keys, and signs nothing.
	IsSigningHeld bool `json:"signing_held,omitempty"`
	// ErasureSerial is incremented to end the group's erasure holds.
	ErasureSerial uint64 `json:"erasure_serial,omitempty"`
	// LostShards is the last such order. Clones share its list.
	LostShards LostShards `json:"lost_shards,omitzero"`
	// RestoreSerial and KeyRecoverySerial count the orders for KeyRestore and KeyRecoveries.
	RestoreSerial     uint64 `json:"restore_serial,omitempty"`
	KeyRecoverySerial uint64 `json:"key_recovery_serial,omitempty"`
	// KeyRestore and KeyImport leave the document with its next version, and are never modified.
	KeyRestore *KeyRestore `json:"key_restore,omitempty"`
	KeyImport  *KeyImport  `json:"key_import,omitempty"`
	// KeyRecoveries only grows, because stored certificates depend on it. Clones share it: replace it, never modify it.
	KeyRecoveries []roster.KeyRecovery `json:"key_recoveries,omitempty"`
}

// FindKeyRecoveryAfterCheckpoint returns the last key recovery, unless the checkpoint has moved since. Its keys are then no older than the checkpoint's.
func (g *Group) FindKeyRecoveryAfterCheckpoint() (order roster.KeyRecovery, isFound bool) {
	if len(g.KeyRecoveries) == 0 {
		return order, false
	}
	order = g.KeyRecoveries[len(g.KeyRecoveries)-1]
	return order, order.CheckpointDigest == g.Checkpoint.ComputeDigest()
}

// ListNewKeyRecoveries returns the key recoveries of g that other lacks.
func (g *Group) ListNewKeyRecoveries(other *Group) []roster.KeyRecovery {
	return slices.DeleteFunc(slices.Clone(g.KeyRecoveries), func(order roster.KeyRecovery) bool { return slices.Contains(other.KeyRecoveries, order) })
}

// Member is the machine in one seat, and the operator's orders for that seat.
type Member struct {
	Zone string `json:"zone,omitempty"`
	// PeerAddress and APIAddress are host:port.
	PeerAddress string `json:"peer_address"`
	APIAddress  string `json:"api_address"`
	// Replacement is the last replace order.
	Replacement Replacement `json:"replacement,omitzero"`
	// AdmissionSerial and IntactSerial count the orders for Lost and ReadmitSerial, and for IntactBootID.
	AdmissionSerial uint64 `json:"admission_serial,omitempty"`
	IntactSerial    uint64 `json:"intact_serial,omitempty"`
	// ReadmitSerial is raised to admit an expired member once.
	ReadmitSerial uint64 `json:"readmit_serial,omitempty"`
	// Lost makes the peers refuse the member, until a readmit or replace order.
	Lost bool `json:"lost,omitempty"`
	// IntactBootID declares that the member's disk was not restored before the start with this ID.
	IntactBootID BootID `json:"intact_boot_id,omitempty"`
	// Adoption is set only by an earlier release.
	Adoption Adoption `json:"adoption,omitzero"`
}

// Replacement enrolls a new machine in a seat.
type Replacement struct {
	// Serial is incremented with each order.
	Serial    uint64     `json:"serial"`
	MemberKey roster.Key `json:"member_key"`
	// Revision counts the repetitions that have amended the order.
	Revision uint64 `json:"revision,omitempty"`
	// IsWithdrawn cancels the order, unless the group has already applied it.
	IsWithdrawn bool `json:"withdrawn,omitempty"`
	// SkipsShareCheck lets the group apply the order although fewer than 4 other members hold a shard.
	SkipsShareCheck bool `json:"skip_share_check,omitempty"`
	// FormerPeerAddress and WasLost describe the seat before the order, so that any copy of the operator directory can withdraw it.
	FormerPeerAddress string `json:"former_peer_address,omitempty"`
	WasLost           bool   `json:"was_lost,omitempty"`
	// Roster is the group's roster when the order was made. Only a log that has had it takes the order.
	Roster roster.Roster `json:"roster,omitzero"`
}

// IsPending reports whether the order has yet to change a seat whose log has applied or withdrawn the orders through decidedSerial.
func (r Replacement) IsPending(decidedSerial uint64) bool {
	return r.Serial > decidedSerial && !r.IsWithdrawn
}

// Role is a class of operations that a credential may request.
type Role string

// The roles of a credential.
const (
	RoleCreate  Role = "create"
	RoleSign    Role = "sign"
	RoleRead    Role = "read"
	RoleOperate Role = "operate"
	// RoleMonitor allows only the status, which RoleRead allows too.
	RoleMonitor Role = "monitor"
	// RoleImport allows the import of existing private keys.
	RoleImport Role = "import"
)

// AllRoles lists the roles that Credential.Roles may hold. Together they allow every operation but an import.
var AllRoles = []Role{RoleCreate, RoleSign, RoleRead, RoleOperate}

// AdminCredentialID is the credential of the operator directory.
const AdminCredentialID = "admin"

// Credential is a client's public key. Removing it from the topology revokes it.
type Credential struct {
	ID        string     `json:"id"`
	PublicKey roster.Key `json:"public_key"`
	Roles     []Role     `json:"roles"`
	// IsMonitor and IsImporter stand for RoleMonitor and RoleImport. Released SDKs and the earlier log formats refuse a whole topology with another name in Roles.
	IsMonitor  bool `json:"monitor,omitempty"`
	IsImporter bool `json:"import,omitempty"`
	// Namespaces limits the credential to the keys of those. Without any, it covers all. It is never modified.
	Namespaces []string `json:"namespaces,omitempty"`
	// RateLimit is the number of requests per second that each node accepts; 0 is unlimited.
	RateLimit int `json:"rate_limit,omitempty"`
	// AddedVersion is the version that added the credential. A revocation signs it, and so spares a later credential with the same ID.
	AddedVersion uint64 `json:"added_version,omitempty"`
	// KeptVersion is the last version that kept the credential although it superseded a conflicting body without it.
	KeptVersion uint64 `json:"kept_version,omitempty"`
	// FirstNamespace is the default namespace of this ID's first authorization, if the present one has another, or UnknownNamespace. Only clients read it.
	FirstNamespace string `json:"first_namespace,omitempty"`
}

// AddRole gives the credential a role, which Topology.Validate checks.
func (c *Credential) AddRole(role Role) {
	switch {
	case role == RoleMonitor:
		c.IsMonitor = true
	case role == RoleImport:
		c.IsImporter = true
	case !c.HasRole(role):
		c.Roles = append(c.Roles, role)
	}
}

// HasRole reports whether the credential has a role.
func (c *Credential) HasRole(role Role) bool {
	return slices.Contains(c.Roles, role) || role == RoleMonitor && c.IsMonitor || role == RoleImport && c.IsImporter
}

// ListRoles returns Roles, followed by those that a flag stands for.
func (c *Credential) ListRoles() []Role {
	roles := slices.Clip(c.Roles)
	for _, role := range []Role{RoleMonitor, RoleImport} {
		if c.HasRole(role) {
			roles = append(roles, role)
		}
	}
	return roles
}

// GetNodeNumber returns the number of the node in a seat of a group.
func GetNodeNumber(group uint16, index seat.Index) int { return int(group)*seat.Count + int(index) }

// LocateNode returns the group and seat of a node number.
func LocateNode(node int) (uint16, seat.Index) {
	return uint16(node / seat.Count), seat.Index(node % seat.Count)
}

// GetNodeCount returns the number of nodes in the cluster.
func (t *Topology) GetNodeCount() int { return len(t.Groups) * seat.Count }

// GetMember returns the member with the given node number, which must be below GetNodeCount.
func (t *Topology) GetMember(node int) *Member {
	group, index := LocateNode(node)
	return &t.Groups[group].Members[index]
}

// FindCredential returns the credential with the given ID, or nil.
func (t *Topology) FindCredential(id string) *Credential {
	for i := range t.Credentials {
		if t.Credentials[i].ID == id {
			return &t.Credentials[i]
		}
	}
	return nil
}

// Clone returns a deep copy, from which the operator builds the next version.
func (t *Topology) Clone() *Topology {
	clone := *t
	clone.Groups = slices.Clone(t.Groups)
	clone.Credentials = slices.Clone(t.Credentials)
	for i := range clone.Credentials {
		clone.Credentials[i].Roles = slices.Clone(clone.Credentials[i].Roles)
	}
	return &clone
}

// Validate checks the ranges and the uniqueness of all fields.
func (t *Topology) Validate() error {
	switch settings := t.Settings; {
	case t.ClusterID == "":
		return errors.New("cluster_id is empty")
	case settings.RefreshIntervalMS < 1000 || settings.RefreshIntervalMS > maxPeriodMS:
		return fmt.Errorf("the refresh interval is %d ms, expected 1 s to 10 years", settings.RefreshIntervalMS)
	case settings.MaxAbsenceMS < 1000 || settings.MaxAbsenceMS > maxPeriodMS:
		return fmt.Errorf("the maximum absence is %d ms, expected 1 s to 10 years", settings.MaxAbsenceMS)
	case settings.SpareShards < 1 || settings.SpareShards > MaxSpareShards:
		return fmt.Errorf("spare_shards is %d, expected 1 to %d", settings.SpareShards, MaxSpareShards)
	case settings.ShardSize < 1 || settings.ShardSize > MaxShardSize:
		return fmt.Errorf("shard_size is %d, expected 1 to %d", settings.ShardSize, MaxShardSize)
	case len(t.Groups) == 0 || len(t.Groups) > MaxGroupCount:
		return fmt.Errorf("the topology has %d groups, expected 1 to %d", len(t.Groups), MaxGroupCount)
	case t.HomeGroupCount < 0 || t.HomeGroupCount > len(t.Groups):
		return fmt.Errorf("home_group_count is %d, expected 0 to %d", t.HomeGroupCount, len(t.Groups))
	case int(t.Root.Group) >= len(t.Groups) || t.Root.Term != "" && t.Root.AfterVersion >= t.Version:
		return fmt.Errorf("the root is group %d after version %d, expected one of %d groups and a version below %d", t.Root.Group, t.Root.AfterVersion, len(t.Groups), t.Version)
	}
	for node := range t.GetNodeCount() {
		if err := validateAddresses(t.GetMember(node).PeerAddress, t.GetMember(node).APIAddress); err != nil {
			return fmt.Errorf("node %d: %w", node, err)
		}
	}
	for number := range t.Groups {
		if err := t.Groups[number].Recovery.validateSeats(); err != nil {
			return fmt.Errorf("group %d: %w", number, err)
		}
	}
	ids := map[string]bool{}
	for _, credential := range t.Credentials {
		if credential.ID == "" || ids[credential.ID] {
			return fmt.Errorf("credential ID %q is empty or repeated", credential.ID)
		}
		ids[credential.ID] = true
		if err := credential.validateNamespaces(); err != nil {
			return err
		}
		if credential.RateLimit < 0 {
			return fmt.Errorf("credential %q has the negative rate_limit %d", credential.ID, credential.RateLimit)
		}
		for _, role := range credential.Roles {
			if !slices.Contains(AllRoles, role) {
				return fmt.Errorf("credential %q has the unknown role %q, expected one of %v", credential.ID, role, append(slices.Clip(AllRoles), RoleMonitor, RoleImport))
			}
		}
	}
	return nil
}

func validateAddresses(addresses ...string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("address %q is not host:port", address)
		}
	}
	return nil
}
