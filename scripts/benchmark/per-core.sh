#!/usr/bin/env bash
# Measures what a core signs, with the binary that DILMUN names. Usage: per-core.sh table | peak | compare OLD_BINARY NEW_BINARY
#   table    for each case, signatures/s per saturated core, and CPU ms per signature at 500/s, as one JSON object
#   peak     2,500/s with 30% ECDSA, passkey owners and 40 clients, on 6 members with one core each
#   compare  table for two binaries alternately, 3 times each, and the ratios of their medians
# NODE_CPUS and CLIENT_CPUS are lists for taskset. All nodes share the first, except in peak, where it needs 6 cores.
if [[ "${1:-}" == compare ]]; then
  set -euo pipefail
  for _ in 1 2 3; do for binary in "${2:?expected two binaries}" "${3:?expected two binaries}"; do DILMUN=$binary "$0" table; done; done | jq -rs '
    . as $runs | .[0] | keys_unsorted[] as $name | [[$runs[0, 2, 4][$name]], [$runs[1, 3, 5][$name]]] |
    "| \($name) | \(.[0] | join(", ")) | \(.[1] | join(", ")) | \((.[1] | sort[1]) / (.[0] | sort[1]) * 100 | round / 100) |"'
  exit
fi
source "$(dirname "$0")/common.sh"

readonly node_cpus=${NODE_CPUS:-0-2} ecdsa=ecdsa-secp256k1
node_core_count=$(taskset -c "$node_cpus" nproc)
taskset -pc "${CLIENT_CPUS:-8-15}" $$ >/dev/null

# run_checked fails on an invalid signature. Arguments go to dilmun bench.
run_checked() { "$DILMUN" bench --json --key-file "$keys" --warmup 1s --duration 4s "$@" | jq -ec 'select(.invalid_count == 0)'; }

# measure_saturated NAME SCHEME OFFERED_RATE_PER_CORE
measure_saturated() {
  run_checked --scheme "$2" --rate $(($3 * node_core_count)) |
    jq --arg name "$1, per core" --argjson cores "$node_core_count" '{($name): (.sign_count / .duration_s / $cores | round)}'
}

# measure_cost NAME SCHEME
measure_cost() {
  run_checked --scheme "$2" --rate 500 | jq --arg name "$1" '{"\($name), ms": .cpu_ms_per_signature, "\($name), generator ms": .generator_cpu_ms_per_request, "\($name), refused": .refused_count}'
}

measure_agent() {
  local socket=$work_directory/agent/socket agent_pid start_ms sign_count
  "$DILMUN" agent --socket "$socket" >/dev/null 2>&1 &
  agent_pid=$!
  until [[ -S "$socket" ]]; do sleep 0.05; done
  run_checked --agent "$socket" --interface grpc --rate 500 --duration 1s >/dev/null
  start_ms=$(get_cpu_ms "$agent_pid")
  sign_count=$(run_checked --agent "$socket" --interface grpc --rate 500 --warmup 0s | jq .sign_count)
  jq -n "{\"agent, ms\": (($(get_cpu_ms "$agent_pid") - $start_ms) / $sign_count)}"
  kill "$agent_pid"
}

# empty_reserve signs until at least 10 of a signature's 12 VOLEs are from OT.
empty_reserve() {
  local start_count sign_count
  for _ in $(seq 20); do
    start_count=$(count_ot_voles 0 1 2 3 4 5)
    sign_count=$(run_checked --scheme $ecdsa --rate $((1000 * node_core_count)) --warmup 0s --duration 2s | jq .sign_count)
    (($(count_ot_voles 0 1 2 3 4 5) - start_count < 10 * sign_count)) || return 0
  done
  return 1
}

measure_table() {
  taskset -c "$node_cpus" "$DILMUN" cluster up --dir "$cluster" --spare-shards 1 >/dev/null
  create_keys --keys 3000 >/dev/null
  {
    for scheme in ed25519 bip340; do
      measure_cost "$scheme" "$scheme"
      measure_saturated "$scheme" "$scheme" 12000
    done
    measure_cost ECDSA $ecdsa
    measure_agent
    measure_saturated ECDSA $ecdsa 2000
    stop_nodes 6
    empty_reserve
    measure_saturated "ECDSA, 6 up" $ecdsa 1000
    measure_cost "ECDSA, 6 up" $ecdsa
  } | jq -sc 'add | with_entries(select(.value > 0 or (.key | endswith("refused") | not)) | .value |= (. * 1000 | round / 1000))'
}

measure_peak() {
  local cores
  mapfile -t cores < <(taskset -c "$node_cpus" python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
  start_cluster --spare-shards 2
  "$DILMUN" bench --key-file "$keys" --keys 3000 --owner passkey --rate 0 --duration 1s >/dev/null
  stop_nodes 0 1 2 3 4 5 6
  for node in 0 1 2 3 4 5; do taskset -c "${cores[node]}" "$DILMUN" cluster start-node --dir "$cluster" $node >/dev/null; done
  for node in 0 1 2 3 4 5; do wait_until_ready $node; done
  run_checked --rate 2500 --clients 40 --warmup 4s --duration 8s |
    jq -c '{refused: .refused_count, cpu_ms: .cpu_ms_per_signature, p99_ms: (.schemes | map_values(.p99_ms))}'
}

"measure_${1:?expected table, peak or compare}"
