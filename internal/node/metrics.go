package node

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

var (
	allStates = []member.State{
		member.StateCurrent, member.StateCatchingUp, member.StateUnproven, member.StateRejoining, member.StateRepairing,
		member.StateExpired, member.StateFenced, member.StateUnreachable, member.StateStorageFailed, StateStalled,
	}
	allAlertNames = append(slices.Clone(member.AllAlertNames), AlertStorageFailed, AlertControlPlaneStalled, AlertCertificateInvalid)
)

func (n *node) registerMetrics() {
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{n}, n.driver.stepDurations)
}

// statusCollector converts the status into metrics at each scrape.
// docs/configuration.md lists them.
type statusCollector struct{ node *node }

// Describe sends nothing, which registers the collector as unchecked.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	n := c.node
	w := metricWriter{metrics: metrics, labels: prometheus.Labels{"node": strconv.Itoa(n.config.Node), "group": strconv.Itoa(int(n.group))}}
	status, settings := n.getStatus(), n.topology.Load().Settings
	w.writeSeats(&status, n.group, time.Duration(settings.MaxAbsenceMS)*time.Millisecond)
	w.writeStatus(&status, n.seat)
	w.writeTransport(n.transport)
	w.writeGauge("refresh_interval_seconds", "Limit on the age of a share.", float64(settings.RefreshIntervalMS)/1000)
	id := n.topology.Load().ApprovedID
	w.addLabel("id", fmt.Sprint(id.Version, "-", id.Digest)).writeGauge("topology_info", "1, with the approved topology as a label.", 1)
	w.writeGauge("serving", "1 if this node takes part in signing.", convertBool(n.ring.IsServing()))
	w.writeGauge("certificate_expiry_timestamp_seconds", "Unix time at which the TLS certificate expires.", float64(n.identity.GetExpiry().Unix()))
	w.writeCounter("storage_errors_total", "Failed writes and failed attempts to open the stores.", n.driver.storageErrorCount.Load())
	w.writeCounter("control_queue_dropped_messages_total", "Received control messages dropped at a full queue.", n.driver.droppedMessageCount.Load())
	w.addLabel("release", release.GetVersion()).addLabel("wire_version", apiserver.GetWireVersion()).writeGauge("build_info", "1, with the versions as labels.", 1)
	openCount, evictedCount := n.connections.GetCounts()
	w.writeGauge("unauthenticated_connections", "Open connections that have not authenticated.", float64(openCount))
	w.writeCounter("evicted_connections_total", "Unauthenticated connections closed at a limit of memory or descriptors.", evictedCount)
	if n.audit != nil {
		w.writeCounter("audit_records_total", "Records written to the audit log.", n.audit.GetWrittenCount())
		w.writeCounter("audit_dropped_records_total", "Audit records lost to a full queue or a write error.", n.audit.GetDroppedCount())
		w.writeGauge("audit_change_delay_seconds", "Time for which the oldest change has waited for the audit disk.", n.audit.GetChangeDelay().Seconds())
		for series, count := range n.audit.GetDeletedCounts() {
			w.addLabel("series", series).writeCounter("audit_deleted_records_total", "Records in the audit files that rotation has deleted.", count)
		}
	}
}

type metricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w metricWriter) writeSeats(status *member.Status, group uint16, maxAbsence time.Duration) {
	currentCount := 0
	for i := range seat.Full.All() {
		s, w := status.Seats[i], w.addLabel("member", strconv.Itoa(topology.GetNodeNumber(group, i)))
		if s.State == member.StateCurrent && !status.Unconfirmed.Has(i) {
			currentCount++
		}
		for _, state := range allStates {
			w.addLabel("state", string(state)).writeGauge("member_state", "1 for the state of a member, as this node sees it.", convertBool(s.State == state))
		}
		w.writeGauge("member_pending_updates", "Shard epochs that a member has yet to apply or repair.", float64(s.PendingUpdates))
		w.writeGauge("member_absence_seconds", "Absence that counts towards the expiry of a member. A readmission resets it.", s.Absence.Seconds())
		w.writeGauge("member_time_to_expiry_seconds", "Absence that remains before a member is refused.", max(maxAbsence-s.Absence, 0).Seconds())
	}
	w.writeGauge("quorum_margin", "Current members that may sign, minus the 4 that signing needs.", float64(currentCount-seat.Threshold))
}

func (w metricWriter) writeStatus(status *member.Status, self seat.Index) {
	for _, name := range allAlertNames {
		isRaised := slices.ContainsFunc(status.Alerts, func(alert member.Alert) bool { return alert.Name == name })
		w.addLabel("name", string(name)).writeGauge("alert", "1 while the named condition needs an operator.", convertBool(isRaised))
	}
	w.writeGauge("has_leader", "1 if this node knows a Raft leader.", convertBool(status.Leader >= 0))
	w.writeGauge("is_leader", "1 if this node is the Raft leader.", convertBool(status.Leader == int(self)))
	w.writeGauge("raft_term", "Raft term.", float64(status.Term))
	w.writeGauge("certified_index", "Index of the last certified log entry.", float64(status.CertifiedIndex))
	w.writeGauge("topology_version", "Version of the topology in use.", float64(status.TopologyVersion))
	w.writeGauge("roster_version", "Changes of member keys since the group was created.", float64(status.Roster.Version))
	w.writeGauge("shards", "Shards of the group.", float64(status.ShardCount))
	w.writeGauge("lost_shards", "Shards that are declared lost.", float64(status.Recovery.LostShardCount))
	w.writeGauge("name_limit_ratio", "Size of the group's labels and request IDs, as a part of the size from which it accepts no new one.", status.NameLimitRatio)
	w.writeGauge("full", "1 if the group has reached its limit of shards or memory, and generates no further keys.", convertBool(status.IsFull))
	w.writeGauge("keys", "Assigned keys of the group.", float64(status.KeyCount))
	for curveName, count := range map[string]int{"ed25519": status.SpareEd25519Keys, "secp256k1": status.SpareSecp256k1Keys} {
		w.addLabel("curve", curveName).writeGauge("spare_keys", "Generated keys that are not assigned.", float64(count))
	}
	w.writeGauge("oldest_share_age_seconds", "Time since the refresh of the shard that was refreshed longest ago.", status.OldestShareAge.Seconds())
	w.writeGauge("retained_log_bytes", "Size of the log entries that are not compacted.", float64(status.RetainedBytes))
	counters := status.Counters
	w.writeCounter("applied_epochs_total", "Shard epochs applied.", counters.AppliedEpochs)
	w.writeCounter("refreshed_keys_total", "Shares refreshed.", counters.RefreshedKeys)
	w.writeCounter("generated_keys_total", "Keys generated.", counters.GeneratedKeys)
	w.writeCounter("repaired_shards_total", "Shards repaired.", counters.RepairedShards)
	w.writeCounter("served_repairs_total", "Parts of a shard that this node sent to a member under repair.", counters.ServedRepairs)
	w.writeCounter("failed_exchanges_total", "Refresh and key generation attempts that failed.", counters.FailedExchanges)
	w.writeCounter("rejected_messages_total", "Control messages that were invalid.", counters.RejectedMessages)
}

func (w metricWriter) writeTransport(t *transport.Transport) {
	for channel := range transport.ChannelCount {
		counters, w := t.GetCounters(channel), w.addLabel("channel", channel.String())
		w.writeGauge("transport_connected_peers", "Peers that a message can be sent to.", float64(t.GetConnectedPeers(channel).GetSize()))
		w.writeCounter("transport_connections_total", "Completed handshakes.", counters.Connections.Load())
		w.writeCounter("transport_sent_messages_total", "Messages sent to peers.", counters.SentMessages.Load())
		w.writeCounter("transport_sent_bytes_total", "Payload bytes sent to peers.", counters.SentBytes.Load())
		w.writeCounter("transport_received_messages_total", "Messages received from peers.", counters.ReceivedMessages.Load())
		w.writeCounter("transport_received_bytes_total", "Payload bytes received from peers.", counters.ReceivedBytes.Load())
		w.writeCounter("transport_dropped_messages_total", "Messages not sent because the peer was down, stalled or unauthorized.", counters.DroppedMessages.Load())
		w.writeCounter("transport_unauthorized_messages_total", "Received messages refused for their member key.", counters.UnauthorizedMessages.Load())
	}
}

func (w metricWriter) addLabel(name, value string) metricWriter {
	w.labels = maps.Clone(w.labels)
	w.labels[name] = value
	return w
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.writeMetric(name, help, prometheus.GaugeValue, value)
}

func (w metricWriter) writeCounter(name, help string, value uint64) {
	w.writeMetric(name, help, prometheus.CounterValue, float64(value))
}

func (w metricWriter) writeMetric(name, help string, valueType prometheus.ValueType, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("dilmun_"+name, help, nil, w.labels), valueType, value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
