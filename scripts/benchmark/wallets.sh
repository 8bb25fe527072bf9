#!/usr/bin/env bash
# Fills one group with wallets, and measures its load, recovery and memory. It prints each figure with its limit, and fails if one misses.
# Each wallet has a label and a passkey owner. The default count needs 12 GB of memory and 30 GB of disk; TMPDIR must not be in memory.
#
# Usage: wallets.sh [PHASE...]
#   load      the target's load, which also runs during the next 4 phases
#   restart   a node is killed and started
#   absence   a node is away for ABSENCE_S
#   rebuild   a data directory is emptied; again with kills during the rejoin and the repair
#   catch-up  2 nodes miss EPOCH_COUNT epochs; one returns with a kill, and the other has only that one as its peer
#   check     a full listing and a lookup of every label
#   lost-logs both log files are deleted on all nodes; after the recovery, every SIGN_STEP-th wallet signs once
#   limit     bulk keys fill the group to its limit, and a second group takes the sign-ups; this needs 8 GB more memory
#
# Variables, with their defaults below. CLUSTER is a directory that keeps the cluster and its wallets for later runs, which add
# wallets up to WALLET_COUNT. BASELINE is a file that the first load writes, and that limits the p99.9 of later ones:
#   for count in 75000 250000; do CLUSTER=c BASELINE=b WALLET_COUNT=$count wallets.sh load restart rebuild; done; CLUSTER=c BASELINE=b wallets.sh
source "$(dirname "$0")/common.sh"
(($# > 0)) || set -- load restart absence rebuild catch-up check lost-logs limit
: "${WALLET_COUNT:=2500000}" "${RATE:=500}" "${SIGN_UP_RATE:=$((RATE / 20))}" "${LOAD_S:=60}" "${ABSENCE_S:=120}" "${EPOCH_COUNT:=42}" "${SIGN_STEP:=1}" "${SIGN_RATE:=4000}"
cluster=${CLUSTER:-$cluster}
keys=$cluster/keys.jsonl DILMUN_PROFILE=$cluster/profile.json
readonly wallet_flags=(--owner passkey --labels --mix "ed25519=1,bip340=1,ecdsa-secp256k1=2")
readonly sample_keys=$work_directory/sample.jsonl load_results=$work_directory/load.jsonl
miss_count=0 max_resident_mib=0

# report_figure takes the name, the value and optionally the limit.
report_figure() {
  local verdict=${3:+(limit $3)}
  if [[ -n ${3:-} ]] && awk "BEGIN { exit !($2 > $3) }"; then verdict+=" MISSED" miss_count=$((miss_count + 1)); fi
  printf '%-62s %10s %s\n' "$1" "$2" "$verdict"
}

get_pid() { cat "$cluster/nodes/$1/node.pid"; }

get_seconds_since() { awk "BEGIN { printf \"%.1f\", ($(get_time_ms) - $1) / 1000 }"; }

# du fails on a chunk that is deleted meanwhile.
get_disk_mib() { { du -smc "$cluster/nodes/$1/data" "$cluster/keystores/$1" 2>/dev/null || true; } | awk 'END { print $1 }'; }

get_written_mib() { awk '/^write_bytes/ { printf "%.0f", $2 / 1048576 }' "/proc/$(get_pid "$1")/io"; }

list_metrics() { for node in {0..6}; do curl -fsS "$(get_admin_url "$node")/metrics"; done; }

# Both counters must be from one scrape, or the steps between two would count.
count_stalls() {
  list_metrics | awk '/^dilmun_control_step_seconds_count/ { sum += $2 } /^dilmun_control_step_seconds_bucket.*le="0.1"/ { sum -= $2 } END { printf "%.0f", sum }'
}

# A process takes its peak with it, so this precedes each kill.
record_resident_size() {
  local size_mib=$(($(get_max_resident_mb) * 1000 / 1024))
  max_resident_mib=$((size_mib > max_resident_mib ? size_mib : max_resident_mib))
}

kill_nodes() {
  local node pid
  record_resident_size
  for node in "$@"; do
    pid=$(get_pid "$node") && kill -KILL "$pid"
    "$DILMUN" cluster stop-node --dir "$cluster" "$node" >/dev/null
  done
}

start_node() { GOMAXPROCS=2 "$DILMUN" cluster start-node --dir "$cluster" "$1" >/dev/null; }

# wait_until runs a command until it succeeds, and fails after timeout_s.
wait_until() {
  local deadline=$((SECONDS + ${timeout_s:-1200}))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline))
    sleep 0.1
  done
}

is_ready() { curl -fs "$(get_admin_url "$1")/readyz"; }

has_leader() { list_metrics | grep '^dilmun_is_leader.* 1$'; }

has_metric_above() { (($(get_metric "$1" "$2") > $3)); }

has_chunks_above() { (($(ls "$cluster/nodes/$1/data/shards/chunks" | wc -l) > $2)); }

# time_return takes the name of the figure, the node and the limit.
time_return() {
  local start_ms=${start_ms:-$(get_time_ms)}
  start_node "$2"
  wait_until is_ready "$2"
  report_figure "$1, s" "$(get_seconds_since "$start_ms")" "$3"
}

# send_load takes the key file and the duration.
send_load() { "$DILMUN" bench --json --key-file "$1" "${wallet_flags[@]}" --rate "$RATE" --create-rate "$SIGN_UP_RATE" --duration "$2s" --seed "$RANDOM" "${@:3}"; }

# Each run reads its key file, so the load beside a recovery uses a sample of the wallets.
start_load() {
  touch "$work_directory/is-loaded"
  while [[ -f $work_directory/is-loaded ]]; do send_load "$sample_keys" 20; done >"$load_results" &
  load_pid=$!
  sleep 3
}

stop_load() {
  rm "$work_directory/is-loaded"
  wait "$load_pid"
  report_load
}

# report_load sets schnorr_ms and ecdsa_ms.
report_load() {
  local refused_count invalid_count sign_up_ms
  read -r refused_count invalid_count schnorr_ms ecdsa_ms sign_up_ms < <(jq -rs '[(map(.refused_count) | add), (map(.invalid_count) | add),
    (map(.schemes.ed25519.p999_ms, .schemes.bip340.p999_ms) | max), (map(.schemes["ecdsa-secp256k1"].p999_ms) | max), (map(.classes.create_key.p99_ms) | max)] | @tsv' "$load_results")
  report_figure "  refused requests and invalid signatures" $((refused_count + invalid_count)) 0
  report_figure "  p99.9 of Schnorr; of ECDSA, ms" "$schnorr_ms; $ecdsa_ms"
  report_figure "  p99 of a sign-up, ms" "$sign_up_ms" 1000
}

measure_load() {
  local term stall_count base_schnorr_ms base_ecdsa_ms
  wait_until has_leader
  term=$(get_metric 0 dilmun_raft_term) stall_count=$(count_stalls)
  send_load "$keys" "$LOAD_S" --warmup 5s >"$load_results"
  report_figure "load: new terms" $(($(get_metric 0 dilmun_raft_term) - term)) 0
  report_figure "  steps of a control plane above 100 ms" $(($(count_stalls) - stall_count)) 0
  report_load
  [[ -n ${BASELINE:-} ]] || return 0
  [[ -f $BASELINE ]] || echo "$schnorr_ms $ecdsa_ms" >"$BASELINE"
  read -r base_schnorr_ms base_ecdsa_ms <"$BASELINE"
  report_figure "  p99.9 of Schnorr, relative to the baseline" "$(awk "BEGIN { printf \"%.2f\", $schnorr_ms / $base_schnorr_ms }")" 1.5
  report_figure "  p99.9 of ECDSA, relative to the baseline" "$(awk "BEGIN { printf \"%.2f\", $ecdsa_ms / $base_ecdsa_ms }")" 1.5
}

measure_restart() {
  start_load
  kill_nodes 6
  time_return "restart until it signs" 6 10
  stop_load
}

measure_absence() {
  start_load
  kill_nodes 5
  sleep "$ABSENCE_S"
  time_return "current after $ABSENCE_S s away" 5 60
  stop_load
}

measure_rebuild() {
  local shard_count
  shard_count=$(get_metric 0 dilmun_shards)
  start_load
  kill_nodes 4
  rm -r "$cluster/nodes/4/data"
  time_return "an empty disk is rebuilt" 4 300
  report_figure "  written MiB" "$(get_written_mib 4)" $((3 * $(get_disk_mib 4)))
  kill_nodes 3
  rm -r "$cluster/nodes/3/data"
  local start_ms
  start_ms=$(get_time_ms)
  start_node 3
  wait_until has_chunks_above 3 "$shard_count"
  kill_nodes 3
  start_node 3
  wait_until has_metric_above 3 dilmun_repaired_shards_total $((shard_count / 4))
  kill_nodes 3
  time_return "the same with 2 kills" 3 300
  stop_load
}

# The interval asks for 50 shards per second, and the group does as many as it can.
refresh_all_shards() {
  local shard_count epoch_count
  shard_count=$(get_metric 0 dilmun_shards) epoch_count=$(get_metric 0 dilmun_applied_epochs_total)
  "$DILMUN" fleet configure --refresh-interval "$((shard_count / 40 + 20))s" >/dev/null
  timeout_s=$((shard_count * EPOCH_COUNT)) wait_until has_metric_above 0 dilmun_applied_epochs_total $((epoch_count + shard_count * EPOCH_COUNT))
  "$DILMUN" fleet configure --refresh-interval 4h >/dev/null
}

measure_catch-up() {
  local index start_ms
  kill_nodes 5 6
  index=$(get_metric 0 dilmun_certified_index)
  refresh_all_shards
  report_figure "log retained for $EPOCH_COUNT epochs, MiB" $(($(get_metric 0 dilmun_retained_log_bytes) >> 20))
  start_load
  kill_nodes 0
  time_return "restart beside that log" 0 10
  start_ms=$(get_time_ms)
  start_node 6
  wait_until has_metric_above 6 dilmun_certified_index $(((index + $(get_metric 0 dilmun_certified_index)) / 2))
  kill_nodes 6
  time_return "catch-up with a kill" 6 600
  stop_load
  kill_nodes {0..4}
  start_ms=$(get_time_ms)
  start_node 5
  wait_until has_metric_above 5 dilmun_certified_index $(($(get_metric 6 dilmun_certified_index) - 1))
  wait_until has_no_pending_updates 5
  report_figure "catch-up from one peer, s" "$(get_seconds_since "$start_ms")" 600
  start_nodes {0..4}
}

has_no_pending_updates() { curl -fs "$(get_admin_url "$1")/metrics" | grep "^dilmun_member_pending_updates{.*member=\"$1\".* 0$"; }

measure_check() {
  "$DILMUN" bench --json --key-file "$keys" --rate 0 --duration 1ms --check-keys | jq -c .key_check
}

# write_trace takes a key file, and prints a trace that signs once with each key. The first 4 characters after key_ encode its scheme.
write_trace() {
  awk -v rate="$SIGN_RATE" 'BEGIN { names["aeaq"] = "ed25519"; names["aeba"] = "bip340"; names["aebq"] = "ecdsa-secp256k1" }
    { scheme = names[substr($0, index($0, "\"key_ae") + 5, 4)] }
    NR == FNR { totals[scheme]++; next }
    FNR == 1 { printf "{\"op\":\"header\",\"node_count\":7,\"key_counts\":{"; for (s in totals) printf "%s\"%s\":%d", (n++ ? "," : ""), s, totals[s]; print "}}" }
    { printf "{\"at_us\":%.0f,\"op\":\"sign\",\"scheme\":\"%s\",\"key_index\":%d}\n", FNR * 1e6 / rate, scheme, counts[scheme]++ }' "$1" "$1"
}

has_snapshot_remedy() { (($({ "$DILMUN" status --json || true; } | grep -o -e --from-snapshots | wc -l) >= 7)); }

measure_lost-logs() {
  local start_ms signed_keys=$work_directory/signed.jsonl
  kill_nodes {0..6}
  rm "$cluster"/nodes/[0-6]/data/{log.db,shards/log-copy.db}
  start_ms=$(get_time_ms)
  for node in {0..6}; do start_node "$node"; done
  wait_until has_snapshot_remedy
  "$DILMUN" fleet recover --from-snapshots >/dev/null
  "$DILMUN" fleet resume-signing --group 0 >/dev/null
  for node in {0..6}; do wait_until is_ready "$node"; done
  report_figure "recovery from the loss of all logs, s" "$(get_seconds_since "$start_ms")"
  awk -v step="$SIGN_STEP" 'NR % step == 0' "$keys" >"$signed_keys"
  write_trace "$signed_keys" >"$work_directory/trace.jsonl"
  "$DILMUN" bench --json --key-file "$signed_keys" --trace "$work_directory/trace.jsonl" >"$load_results"
  report_figure "  of $(wc -l <"$signed_keys") wallets, those without a valid signature" \
    $(($(wc -l <"$signed_keys") - $(jq '([.schemes[].count] | add) - .refused_count - .invalid_count' "$load_results"))) 0
}

# Bulk keys take the spare ones too, in ever smaller batches.
fill_group() {
  for scheme in ed25519 bip340; do
    for count in 10000 100 1; do
      while "$DILMUN" key create --group 0 --scheme "$scheme" --count "$count" &>/dev/null; do :; done
    done
  done
}

measure_limit() {
  local key_count
  record_resident_size
  fill_group
  key_count=$(get_metric 0 dilmun_keys)
  report_figure "at the limit: keys; shards; is full" "$key_count; $(get_metric 0 dilmun_shards); $(get_metric 0 dilmun_full)"
  start_cluster --nodes 14
  send_load "$sample_keys" "$LOAD_S" --warmup 5s >"$load_results"
  report_load
  report_figure "  sign-ups in the full group" $(($(get_metric 0 dilmun_keys) - key_count)) 0
  report_figure "  highest resident size, MiB" $(($(get_max_resident_mb) * 1000 / 1024))
  stop_nodes {0..13}
}

start_nodes() {
  for node in "$@"; do start_node "$node" & done
  wait
  for node in {0..6}; do wait_until is_ready "$node"; done
}

if [[ ! -f $keys ]] || (($(wc -l <"$keys") < WALLET_COUNT)); then
  start_cluster
  create_keys --concurrency 1024 --keys "$WALLET_COUNT" "${wallet_flags[@]}"
  record_resident_size
  stop_nodes {0..6}
fi
start_nodes {0..6}
awk -v step=$((WALLET_COUNT / 100000 + 1)) 'NR % step == 0' "$keys" >"$sample_keys"
report_figure "wallets; disk of one node, MiB" "$(get_metric 0 dilmun_keys); $(get_disk_mib 0)"
for phase in "$@"; do "measure_$phase"; done
[[ $phase == limit ]] || record_resident_size
report_figure "highest resident size, MiB" "$max_resident_mib" 1536
((miss_count == 0))
