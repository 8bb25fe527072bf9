# Each check lists all alerts that fire at its time. Samples are 1 minute apart.
rule_files: [alerts.yml]
tests:
  - name: one isolated or wiped member raises no group alert
    interval: 1m
    input_series:
      - {series: 'dilmun_serving{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_transport_unauthorized_messages_total{job="dilmun", instance="n1", group="0", node="1", channel="signing"}', values: 0+5x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n0", group="0", node="0"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n2", group="0", node="2"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n3", group="0", node="3"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n4", group="0", node="4"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n0", group="0", node="0"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n2", group="0", node="2"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n3", group="0", node="3"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n4", group="0", node="4"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n1", group="0", node="1"}', values: -4x30}
      - {series: 'dilmun_has_leader{job="dilmun", instance="n0", group="0", node="0"}', values: 1x30}
      - {series: 'dilmun_has_leader{job="dilmun", instance="n2", group="0", node="2"}', values: 1x30}
      - {series: 'dilmun_has_leader{job="dilmun", instance="n3", group="0", node="3"}', values: 1x30}
      - {series: 'dilmun_has_leader{job="dilmun", instance="n4", group="0", node="4"}', values: 1x30}
      - {series: 'dilmun_has_leader{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n0", group="0", node="0", curve="ed25519"}', values: 8192x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n2", group="0", node="2", curve="ed25519"}', values: 8192x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n3", group="0", node="3", curve="ed25519"}', values: 8192x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n4", group="0", node="4", curve="ed25519"}', values: 8192x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n1", group="0", node="1", curve="ed25519"}', values: 0x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 10800x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n2", group="0", node="2"}', values: 10800x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n3", group="0", node="3"}', values: 10800x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n4", group="0", node="4"}', values: 10800x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 14400x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n2", group="0", node="2"}', values: 14400x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n3", group="0", node="3"}', values: 14400x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n4", group="0", node="4"}', values: 14400x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n1", group="0", node="1"}', values: 99999x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n1", group="0", node="1"}', values: 14400x30}
      - {series: 'dilmun_certificate_expiry_timestamp_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 2678400x30}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="log_conflict"}', values: 0x30}
      - {series: 'dilmun_storage_errors_total{job="dilmun", instance="n0", group="0", node="0"}', values: 5x30}
      - {series: 'dilmun_member_absence_seconds{job="dilmun", instance="n0", group="0", node="0", member="6"}', values: 259200x30}
      - {series: 'dilmun_member_time_to_expiry_seconds{job="dilmun", instance="n0", group="0", node="0", member="6"}', values: 345600x30}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: a restart of 5 minutes raises no alert
    interval: 1m
    input_series:
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n0", group="0", node="0"}', values: 3x10 2x4 3x15}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n2", group="0", node="2"}', values: 3x10 2x4 3x15}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n3", group="0", node="3"}', values: 3x10 2x4 3x15}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n4", group="0", node="4"}', values: 3x10 2x4 3x15}
      - {series: 'up{job="dilmun", instance="n1"}', values: 1x10 0x4 1x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []

  - name: members fail one after another
    interval: 1m
    input_series:
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n0", group="0", node="0"}', values: 2x19 0x4 -1x10}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n2", group="0", node="2"}', values: 2x19 0x4 -1x10}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n3", group="0", node="3"}', values: 2x19 0x4 -1x10}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n4", group="0", node="4"}', values: 2x19 0x4 -1x10}
      - {series: 'dilmun_has_leader{job="dilmun", instance="n0", group="0", node="0"}', values: 1x24 0x10}
      - {series: 'up{job="dilmun", instance="n1"}', values: 0x40}
      - {series: 'up{job="other", instance="n2"}', values: 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="DilmunQuorumMarginReduced"}', value: 1}
          - {labels: '{alertname="DilmunNodeDown"}', value: 1}
      - expr: *firing
        eval_time: 24m
        exp_samples:
          - {labels: '{alertname="DilmunQuorumMarginZero"}', value: 1}
          - {labels: '{alertname="DilmunNodeDown"}', value: 1}
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="DilmunQuorumLost"}', value: 1}
          - {labels: '{alertname="DilmunNoLeader"}', value: 1}
          - {labels: '{alertname="DilmunNodeDown"}', value: 1}

  - name: a whole group disappears
    interval: 1m
    input_series:
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n0", group="0", node="0"}', values: 3x4 stale}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n2", group="0", node="2"}', values: 3x4 stale}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n3", group="0", node="3"}', values: 3x4 stale}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n4", group="0", node="4"}', values: 3x4 stale}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n7", group="1", node="7"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n9", group="1", node="9"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n10", group="1", node="10"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n11", group="1", node="11"}', values: 3x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DilmunGroupMetricsMissing"}', value: 1}

  - name: a wiped member does not hide old shares
    interval: 1m
    input_series:
      - {series: 'dilmun_certified_index{job="dilmun", instance="n0", group="0", node="0"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 13500+60x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 14400x30}
      - {series: 'dilmun_oldest_share_age_seconds{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_refresh_interval_seconds{job="dilmun", instance="n1", group="0", node="1"}', values: 14400x30}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="restart_check_waiting"}', values: 0x10 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DilmunShareAgeHigh"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DilmunRefreshOverdue"}', value: 1}
          - {labels: '{alertname="DilmunRestartCheckWaiting"}', value: 1}

  - name: a repair and a download of the retained log stall
    interval: 1m
    input_series:
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="repair_stalled"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="shares_unavailable"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="retained_log_incomplete"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="disk_reserve"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="key_generation_blocked"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DilmunRepairStalled"}', value: 1}
          - {labels: '{alertname="DilmunDiskReserve"}', value: 1}
          - {labels: '{alertname="DilmunKeyGenerationBlocked"}', value: 1}
          - {labels: '{alertname="DilmunRetainedLogIncomplete"}', value: 1}
          - {labels: '{alertname="DilmunSharesUnavailable"}', value: 1}

  - name: a log is halted, or a recovery order has left something to do
    interval: 1m
    input_series:
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="erasure_postponed"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="log_halted"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="delays_suspended"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="delays_cancelled"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="signing_held"}', values: 1x10}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="member_readmitted"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DilmunDelaysCancelled"}', value: 1}
          - {labels: '{alertname="DilmunDelaysSuspended"}', value: 1}
          - {labels: '{alertname="DilmunErasurePostponed"}', value: 1}
          - {labels: '{alertname="DilmunLogHalted"}', value: 1}
          - {labels: '{alertname="DilmunMemberReadmitted"}', value: 1}
          - {labels: '{alertname="DilmunSigningHeld"}', value: 1}

  - name: a member is absent for 4 days
    interval: 1m
    input_series:
      - {series: 'dilmun_certified_index{job="dilmun", instance="n0", group="0", node="0"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_member_absence_seconds{job="dilmun", instance="n0", group="0", node="0", member="6"}', values: 345600x30}
      - {series: 'dilmun_member_time_to_expiry_seconds{job="dilmun", instance="n0", group="0", node="0", member="6"}', values: 259200x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DilmunMemberAbsent"}', value: 1}
    alert_rule_test:
      - alertname: DilmunMemberAbsent
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dilmun, group: "0", member: "6", severity: warning}
            exp_annotations: {summary: Node 6 expires in 3d 0h 0m 0s.}

  - name: a member is absent for 6.5 days, and then expires
    interval: 1m
    input_series:
      - {series: 'dilmun_certified_index{job="dilmun", instance="n0", group="0", node="0"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_member_absence_seconds{job="dilmun", instance="n0", group="0", node="0", member="6"}', values: 561600x30}
      - {series: 'dilmun_member_time_to_expiry_seconds{job="dilmun", instance="n0", group="0", node="0", member="6"}', values: 43200x30}
      - {series: 'dilmun_member_state{job="dilmun", instance="n0", group="0", node="0", member="6", state="expired"}', values: 0x10 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DilmunMemberAbsent"}', value: 1}
          - {labels: '{alertname="DilmunMemberExpiresSoon"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DilmunMemberAbsent"}', value: 1}
          - {labels: '{alertname="DilmunMemberExpiresSoon"}', value: 1}
          - {labels: '{alertname="DilmunMemberExpired"}', value: 1}

  - name: one group and then all groups use up their spare keys
    interval: 1m
    input_series:
      - {series: 'dilmun_certified_index{job="dilmun", instance="n0", group="0", node="0"}', values: 100x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n1", group="0", node="1"}', values: 0x30}
      - {series: 'dilmun_certified_index{job="dilmun", instance="n7", group="1", node="7"}', values: 5x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n0", group="0", node="0", curve="ed25519"}', values: 0x30}
      - {series: 'dilmun_spare_keys{job="dilmun", instance="n7", group="1", node="7", curve="ed25519"}', values: 8192x20 0x10}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n0", group="0", node="0"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n2", group="0", node="2"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n3", group="0", node="3"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n4", group="0", node="4"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n7", group="1", node="7"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n9", group="1", node="9"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n10", group="1", node="10"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n11", group="1", node="11"}', values: 3x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DilmunSpareKeysLow"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="DilmunSpareKeysLow"}', value: 1}
          - {labels: '{alertname="DilmunSpareKeysExhausted"}', value: 1}

  - name: the names of a group approach their limit
    interval: 1m
    input_series:
      - {series: 'dilmun_certified_index{job="dilmun", instance="n0", group="0", node="0"}', values: 100x30}
      - {series: 'dilmun_name_limit_ratio{job="dilmun", instance="n0", group="0", node="0"}', values: 0.7x9 0.9x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="DilmunNameLimitNear"}', value: 1}

  - name: two groups keep conflicting topologies of one version
    interval: 1m
    input_series:
      - {series: 'dilmun_serving{job="dilmun", instance="n0", group="0", node="0"}', values: 1x30}
      - {series: 'dilmun_topology_info{job="dilmun", instance="n0", group="0", node="0", id="7-aa"}', values: 1x30}
      - {series: 'dilmun_topology_info{job="dilmun", instance="n7", group="1", node="7", id="7-aa"}', values: 1x9 stale}
      - {series: 'dilmun_topology_info{job="dilmun", instance="n7", group="1", node="7", id="7-bb"}', values: _x10 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="DilmunTopologiesDiffer"}', value: 1}

  - name: members report attacks
    interval: 1m
    input_series:
      - {series: 'dilmun_serving{job="dilmun", instance="n0", group="0", node="0"}', values: 1x30}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="member_superseded"}', values: 1x30}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="log_conflict"}', values: 1x30}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="member_omitted"}', values: 0x10 1 0 1 0 1 0x15}
      - {series: 'dilmun_transport_unauthorized_messages_total{job="dilmun", instance="n0", group="0", node="0", channel="signing"}', values: 0+5x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="DilmunMemberSuperseded"}', value: 1}
          - {labels: '{alertname="DilmunLogConflict"}', value: 1}
          - {labels: '{alertname="DilmunMemberOmitted"}', value: 1}
          - {labels: '{alertname="DilmunUnauthorizedPeer"}', value: 1}

  - name: single events fire for 15 minutes
    interval: 1m
    input_series:
      - {series: 'dilmun_serving{job="dilmun", instance="n0", group="0", node="0"}', values: 1x30}
      - {series: 'dilmun_signing_signer_faults_total{job="dilmun", instance="n0", signer_seat="3"}', values: 0x4 1x25}
      - {series: 'dilmun_signing_invalid_signatures_total{job="dilmun", instance="n0"}', values: 0x4 1x25}
      - {series: 'dilmun_signing_ecdsa_helper_faults_total{job="dilmun", instance="n0"}', values: 0x4 1x25}
      - {series: 'dilmun_audit_dropped_records_total{job="dilmun", instance="n0", group="0", node="0"}', values: 0x4 9x25}
      - {series: 'dilmun_storage_errors_total{job="dilmun", instance="n0", group="0", node="0"}', values: 0x4 1x25}
      - {series: 'dilmun_transport_unauthorized_messages_total{job="dilmun", instance="n0", group="0", node="0", channel="signing"}', values: 0x4 1x25}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="DilmunSignerFault"}', value: 1}
          - {labels: '{alertname="DilmunInvalidSignature"}', value: 1}
          - {labels: '{alertname="DilmunHelperFault"}', value: 1}
          - {labels: '{alertname="DilmunAuditRecordsDropped"}', value: 1}
          - {labels: '{alertname="DilmunStorageErrors"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples: []

  - name: group 0 refuses half of its requests, and group 1 one in 1,000
    interval: 1m
    input_series:
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n0", group="0", node="0"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n2", group="0", node="2"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n3", group="0", node="3"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n4", group="0", node="4"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n7", group="1", node="7"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n9", group="1", node="9"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n10", group="1", node="10"}', values: 3x30}
      - {series: 'dilmun_quorum_margin{job="dilmun", instance="n11", group="1", node="11"}', values: 3x30}
      - {series: 'dilmun_serving{job="dilmun", instance="n0", group="0", node="0"}', values: 1x30}
      - {series: 'dilmun_serving{job="dilmun", instance="n1", group="0", node="1"}', values: 1x30}
      - {series: 'dilmun_serving{job="dilmun", instance="n7", group="1", node="7"}', values: 1x30}
      - {series: 'dilmun_signing_requests_total{job="dilmun", instance="n0", scheme="ed25519", outcome="signed"}', values: 0+1000x30}
      - {series: 'dilmun_signing_requests_total{job="dilmun", instance="n1", scheme="ed25519", outcome="overloaded"}', values: 0+1000x10 10000x20}
      - {series: 'dilmun_signing_requests_total{job="dilmun", instance="n7", scheme="ed25519", outcome="signed"}', values: 0+1000x30}
      - {series: 'dilmun_signing_requests_total{job="dilmun", instance="n7", scheme="ed25519", outcome="no_quorum"}', values: 0+1x30}
      - {series: 'dilmun_evicted_connections_total{job="dilmun", instance="n0", group="0", node="0"}', values: 0+1000x10 10000x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="DilmunRequestsRefused"}', value: 1}
          - {labels: '{alertname="DilmunConnectionsEvicted"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples: []

  - name: a disk stalls and then fails
    interval: 1m
    input_series:
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="control_plane_stalled"}', values: 1x9 0x20}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="storage_failed"}', values: 0x9 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="DilmunControlPlaneStalled"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DilmunStorageFailed"}', value: 1}

  - name: a certificate approaches its expiry
    interval: 1m
    input_series:
      - {series: 'dilmun_certificate_expiry_timestamp_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 605400x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="DilmunCertificateRenewalDue"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DilmunCertificateRenewalDue"}', value: 1}
          - {labels: '{alertname="DilmunCertificateExpiresSoon"}', value: 1}

  - name: an audit disk stalls, old changes are deleted, and a certificate is refused
    interval: 1m
    input_series:
      - {series: 'dilmun_audit_change_delay_seconds{job="dilmun", instance="n0", group="0", node="0"}', values: 0.2x5 0+60x5}
      - {series: 'dilmun_audit_deleted_records_total{job="dilmun", instance="n0", group="0", node="0", series="audit"}', values: 0+50000x10}
      - {series: 'dilmun_audit_deleted_records_total{job="dilmun", instance="n0", group="0", node="0", series="changes"}', values: 0x5 50000x5}
      - {series: 'dilmun_alert{job="dilmun", instance="n0", group="0", node="0", name="certificate_invalid"}', values: 0x5 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DilmunAuditLogStalled"}', value: 1}
          - {labels: '{alertname="DilmunAuditChangesDeleted"}', value: 1}
          - {labels: '{alertname="DilmunCertificateInvalid"}', value: 1}
