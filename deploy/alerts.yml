# Prometheus alert rules. docs/runbook.md has an entry for each alert, and
# `promtool test rules alerts_test.yml` tests them.
#
# A corrupt member can export any name, value and labels, and a rule that fails does so for every node. So a rule compares before it
# aggregates, aggregates before it joins, and removes the labels that Prometheus overwrites. Each scraped series has an instance,
# so no recorded one does, and a rule selects those with {instance=""}.
groups:
  - name: dilmun
    rules:
      # A group's figure is the fourth best among its members, or the worst if fewer report. So 3 members can neither hide a
      # condition, nor raise an alert by being stale or isolated. A wiped member has no log, so its figures of the log are ignored.
      - record: group:dilmun_quorum_margin:quorum
        expr: |
          min by (job, group) (topk by (job, group) (4,
          max by (job, group, instance) (dilmun_quorum_margin)))
      - record: group:dilmun_has_leader:quorum
        expr: |
          min by (job, group) (topk by (job, group) (4,
          max by (job, group, instance) (dilmun_has_leader)))
      - record: group:dilmun_share_age_ratio:quorum
        expr: |
          max by (job, group) (bottomk by (job, group) (4,
          max by (job, group, instance) (dilmun_oldest_share_age_seconds / dilmun_refresh_interval_seconds and on (job, instance) dilmun_certified_index > 0)))
      - record: group:dilmun_member_absence_seconds:quorum
        expr: |
          max by (job, group, member) (bottomk by (job, group, member) (4,
          max by (job, group, member, instance) (dilmun_member_absence_seconds and on (job, instance) dilmun_certified_index > 0)))
      - record: group:dilmun_member_time_to_expiry_seconds:quorum
        expr: |
          min by (job, group, member) (topk by (job, group, member) (4,
          max by (job, group, member, instance) (dilmun_member_time_to_expiry_seconds and on (job, instance) dilmun_certified_index > 0)))
      - record: group:dilmun_spare_keys:quorum
        expr: |
          min by (job, group, curve) (topk by (job, group, curve) (4,
          max by (job, group, curve, instance) (dilmun_spare_keys and on (job, instance) dilmun_certified_index > 0)))
      - record: group:dilmun_name_limit_ratio:quorum
        expr: |
          max by (job, group) (bottomk by (job, group) (4,
          max by (job, group, instance) (dilmun_name_limit_ratio and on (job, instance) dilmun_certified_index > 0)))
      - record: group:dilmun_quorum_margin:members
        expr: count by (job, group) (group by (job, group, instance) (dilmun_quorum_margin))

      # Quorum.
      - alert: DilmunQuorumLost
        expr: group:dilmun_quorum_margin:quorum{instance=""} < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has fewer than 4 current members and cannot sign."
      - alert: DilmunQuorumMarginZero
        expr: group:dilmun_quorum_margin:quorum{instance=""} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} stops signing if one more member fails."
      - alert: DilmunQuorumMarginReduced
        expr: group:dilmun_quorum_margin:quorum{instance=""} > 0 < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has a quorum margin of {{ $value }}, expected 3."
      - alert: DilmunGroupMetricsMissing
        expr: |
          max_over_time(group:dilmun_quorum_margin:members{instance=""}[1d])
          unless group:dilmun_quorum_margin:members{instance=""} >= 4
          unless group:dilmun_quorum_margin:quorum{instance=""} < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than 4 members of group {{ $labels.group }} export metrics."
      - alert: DilmunNodeDown
        expr: max without (alertname, alertstate, severity) (up{job=~"dilmun.*"} == 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: DilmunNoLeader
        expr: group:dilmun_has_leader:quorum{instance=""} < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has no leader, and neither refreshes nor creates keys."
      - alert: DilmunRestartCheckWaiting
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="restart_check_waiting"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} does not vote, and signs only by order, until more members answer its restart check; `dilmun status` names them."

      # Refusals. A request counts on one member of its group; dilmun_serving only supplies the label.
      - record: target:dilmun_signing_requests:rate5m
        expr: |
          sum by (job, group, target, outcome) (label_replace(
            sum by (job, instance, outcome) (rate(dilmun_signing_requests_total[5m]))
            * on (job, instance) group_left (group) topk by (job, instance) (1, group by (job, instance, group) (dilmun_serving)),
          "target", "$1", "instance", "(.*)"))
      - alert: DilmunRequestsRefused
        # The second ratio is one member's, so that no other member can dilute its refusals.
        expr: |
          (
            sum by (job, group) (target:dilmun_signing_requests:rate5m{instance="", outcome=~"overloaded|no_quorum"})
            / sum by (job, group) (target:dilmun_signing_requests:rate5m{instance="", outcome=~"signed|overloaded|no_quorum"}) > 0.01
            or max by (job, group) (
              (sum by (job, group, target) (target:dilmun_signing_requests:rate5m{instance="", outcome=~"overloaded|no_quorum"}) > 1)
              / sum by (job, group, target) (target:dilmun_signing_requests:rate5m{instance="", outcome=~"signed|overloaded|no_quorum"}) > 0.01
            )
          ) and group:dilmun_quorum_margin:quorum{instance=""} >= 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has a quorum, but refuses {{ $value | humanizePercentage }} of its signing requests."

      # Share age. At the normal pace it stays below 75% of the refresh interval. Above 82%, stolen copies count for longer than the interval.
      - alert: DilmunShareAgeHigh
        expr: group:dilmun_share_age_ratio:quorum{instance=""} > 0.82 <= 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The oldest share of group {{ $labels.group }} is at {{ $value | humanizePercentage }} of the refresh interval."
      - alert: DilmunRefreshOverdue
        expr: group:dilmun_share_age_ratio:quorum{instance=""} > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The oldest share of group {{ $labels.group }} is older than the refresh interval."

      # Expiry. The thresholds are 1/2 and 6/7 of max_absence: by default 3.5 days and 1 day are left.
      - alert: DilmunMemberAbsent
        expr: group:dilmun_member_time_to_expiry_seconds:quorum{instance=""} < group:dilmun_member_absence_seconds:quorum{instance=""}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.member }} expires in {{ $value | humanizeDuration }}."
      - alert: DilmunMemberExpiresSoon
        expr: group:dilmun_member_time_to_expiry_seconds:quorum{instance=""} < group:dilmun_member_absence_seconds:quorum{instance=""} / 6
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.member }} expires in {{ $value | humanizeDuration }}."
      - alert: DilmunMemberExpired
        expr: max by (job, group, member) (dilmun_member_state{state="expired"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.member }} was absent for longer than max_absence and is refused."
      - alert: DilmunMemberReadmitted
        expr: max by (job, group) (dilmun_alert{name="member_readmitted"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An expired member of group {{ $labels.group }} has returned without an order."

      # Spare keys. 2,048 is a quarter of a group's default; scale it with spare_shards and shard_size.
      - alert: DilmunSpareKeysLow
        expr: group:dilmun_spare_keys:quorum{instance=""} < 2048
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has {{ $value }} spare {{ $labels.curve }} keys."
      - alert: DilmunSpareKeysExhausted
        expr: max by (job, curve) (group:dilmun_spare_keys:quorum{instance=""} and on (job, group) group:dilmun_quorum_margin:members{instance=""} >= 4) < 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No group with a quorum has a spare {{ $labels.curve }} key, so key creation fails."
      - alert: DilmunNameLimitNear
        expr: group:dilmun_name_limit_ratio:quorum{instance=""} > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has used {{ $value | humanizePercentage }} of its space for labels and request IDs."

      # Security. One member's report is enough.
      - alert: DilmunMemberSuperseded
        expr: max by (job, group) (dilmun_alert{name="member_superseded"} == 1)
        labels: {severity: critical}
        annotations:
          summary: "A member key of group {{ $labels.group }} was used by a second machine."
      - alert: DilmunLogConflict
        expr: max by (job, group) (dilmun_alert{name="log_conflict"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Members of group {{ $labels.group }} hold conflicting certified logs."
      - alert: DilmunTopologiesDiffer
        expr: count by (job) (count by (job, id) (dilmun_topology_info)) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The nodes hold {{ $value }} different topologies, so some miss the latest orders."
      - alert: DilmunLogHalted
        expr: max by (job, group) (dilmun_alert{name="log_halted"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has a quorum, but its log makes no progress."
      - alert: DilmunMemberOmitted
        expr: max by (job, group) (avg_over_time(dilmun_alert{name="member_omitted"}[15m]) > 0.1)
        labels: {severity: warning}
        annotations:
          summary: "The leader of group {{ $labels.group }} repeatedly leaves a live member out."
      - alert: DilmunSignerFault
        expr: max without (alertname, alertstate, severity) (increase(dilmun_signing_signer_faults_total[15m]) > 0)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} received provably invalid signing data from seat {{ $labels.signer_seat }} of its group."
      - alert: DilmunHelperFault
        expr: max without (alertname, alertstate, severity) (increase(dilmun_signing_ecdsa_helper_faults_total[15m]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} received a wrong ECDSA multiplication, so its group uses OT."
      - alert: DilmunInvalidSignature
        expr: max without (alertname, alertstate, severity) (increase(dilmun_signing_invalid_signatures_total[15m]) > 0)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} discarded a signature that failed verification."
      - alert: DilmunUnauthorizedPeer
        # A rejoining member knows no member key, and refuses every peer.
        expr: max without (alertname, alertstate, severity) (rate(dilmun_transport_unauthorized_messages_total[2m]) > 0 and on (job, instance) dilmun_serving == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} keeps refusing messages for their member key."
      - alert: DilmunAuditRecordsDropped
        expr: max without (alertname, alertstate, severity) (increase(dilmun_audit_dropped_records_total[15m]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has dropped audit records."
      - alert: DilmunAuditLogStalled
        expr: max without (alertname, alertstate, severity) (dilmun_audit_change_delay_seconds > 60)
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} cannot write changes to its audit log."
      - alert: DilmunAuditChangesDeleted
        expr: max without (alertname, alertstate, severity) (increase(dilmun_audit_deleted_records_total{series="changes"}[15m]) > 0 or increase(dilmun_audit_deleted_records_total{series="orders"}[15m]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has deleted its oldest audit file of {{ $labels.series }}."
      - alert: DilmunConnectionsEvicted
        expr: max without (alertname, alertstate, severity) (rate(dilmun_evicted_connections_total[5m]) > 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} closes {{ $value | humanize }} unauthenticated connections per second."

      # Storage. The counter also covers a node that fails and reopens its stores between two scrapes.
      - alert: DilmunStorageFailed
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="storage_failed"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} cannot use its disk, and does not sign."
      - alert: DilmunStorageErrors
        expr: max without (alertname, alertstate, severity) (increase(dilmun_storage_errors_total[15m]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has had storage errors."
      - alert: DilmunSharesUnavailable
        expr: max by (job, group) (dilmun_alert{name="shares_unavailable"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than 4 reachable members of group {{ $labels.group }} hold a shard, whose keys cannot sign."
      - alert: DilmunRepairStalled
        expr: max by (job, group) (dilmun_alert{name="repair_stalled"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A member of group {{ $labels.group }} lacks shares that are not being rebuilt; `dilmun status` names it."
      - alert: DilmunDiskReserve
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="disk_reserve"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} has nearly no space for its log, and refuses changes and refreshes from the leader."
      - alert: DilmunKeyGenerationBlocked
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="key_generation_blocked"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} generates no keys, because node {{ $labels.node }} cannot read a file; `dilmun status` names it."
      - alert: DilmunRetainedLogIncomplete
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="retained_log_incomplete"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} lacks log entries that an absent member needs."
      - alert: DilmunErasurePostponed
        expr: max by (job, group) (dilmun_alert{name="erasure_postponed"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps the shares of deleted keys, because fewer than 5 members run, or a lost branch of its log may use their slots."
      - alert: DilmunSigningHeld
        expr: max by (job, group) (dilmun_alert{name="signing_held"} == 1)
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} was recovered from its snapshots, and signs nothing until an order."
      - alert: DilmunDelaysSuspended
        expr: max by (job, group) (dilmun_alert{name="delays_suspended"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} suspends deletions and owner recoveries until its abandoned members return."
      - alert: DilmunDelaysCancelled
        expr: max by (job, group) (dilmun_alert{name="delays_cancelled"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The loss of a log has ended deletions or owner recoveries in group {{ $labels.group }}."
      - alert: DilmunControlPlaneStalled
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="control_plane_stalled"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The control plane of node {{ $labels.node }} makes no progress."

      # Certificates.
      - alert: DilmunCertificateRenewalDue
        expr: max without (alertname, alertstate, severity) (dilmun_certificate_expiry_timestamp_seconds - time() < 30 * 86400)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of node {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
      - alert: DilmunCertificateExpiresSoon
        expr: max without (alertname, alertstate, severity) (dilmun_certificate_expiry_timestamp_seconds - time() < 7 * 86400)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The certificate of node {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
      - alert: DilmunCertificateInvalid
        expr: max without (alertname, alertstate, severity) (dilmun_alert{name="certificate_invalid"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No new client or peer accepts the certificate of node {{ $labels.node }}."
