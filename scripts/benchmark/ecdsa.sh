#!/usr/bin/env bash
# Measures ECDSA in one group. Usage: ecdsa.sh cost|members|absence|recovery [RATE] [SECONDS]
#   cost      CPU and bytes per signature at RATE, from CLIENTS clients (default 40), after WARMUP seconds (default 4)
#   members   the same with 4 members, whose reserves are empty
#   absence   the same for SECONDS with 75,000 keys, then for SECONDS more without a member; OT's share, and the resident size
#   recovery  p99 of each second at RATE: in a new group, and while 3 members catch up or are repaired
# DILMUN names the binary of any checkout, NODE_CPUS pins the nodes, and SCHEME selects another scheme. Bytes are those
# of the loopback interface, with TLS, TCP and the clients. On a machine with other traffic, use a network namespace:
#   unshare -rn sh -c 'ip link set lo up && scripts/benchmark/ecdsa.sh cost 150'
source "$(dirname "$0")/common.sh"
readonly scheme=${SCHEME:-ecdsa-secp256k1}

# print_cost prints the figures of a run of $2 seconds at the rate $1.
print_cost() {
  local warmup=${WARMUP:-4} start_bytes result
  start_bytes=$(get_loopback_bytes)
  result=$(run_load --scheme "$scheme" --rate "$1" --duration "$2s" --warmup "${warmup}s" --clients "${CLIENTS:-40}")
  jq -c --argjson bytes $((($(get_loopback_bytes) - start_bytes) / ($1 * ($2 + warmup)))) '{kb: ($bytes / 1000)} + .' <<<"$result"
}

measure_cost() {
  create_keys --keys 4000 --scheme "$scheme" >/dev/null
  print_cost "${1:-150}" "${2:-10}"
}

measure_members() {
  create_keys --keys 4000 --scheme "$scheme" >/dev/null
  stop_nodes 4 5 6
  print_cost "${1:-150}" "${2:-10}"
}

measure_absence() {
  local rate=${1:-150} seconds=${2:-300} start_count
  create_keys --keys 75000 --scheme "$scheme" >/dev/null
  echo "7 members: $(print_cost "$rate" "$seconds")"
  stop_nodes 1
  start_count=$(count_ot_voles 0 2 3 4 5 6)
  echo "6 members: $(print_cost "$rate" "$seconds")"
  echo "VOLEs from OT: $(($(count_ot_voles 0 2 3 4 5 6) - start_count)) of $((12 * rate * seconds)); highest resident size $(get_max_resident_mb) MB"
}

# print_p99_series prints a label and the p99 of each second, in ms. Further arguments go to dilmun bench.
print_p99_series() {
  run_load --scheme "$scheme" --rate "$rate" --duration 6s --series "$work_directory/series.jsonl" "${@:2}" >/dev/null
  echo "$1: $(jq -rs 'map(select(.count + .refused_count > 0) | .p99_ms | if . > 1e9 then "inf" else round end) | join(" ")' "$work_directory/series.jsonl")"
}

# return_under_load starts 3 members in the second second of a run.
return_under_load() {
  local start_at=$(($(date +%s) + 4)) node
  print_p99_series "$1" --warmup 1s --start-at "$start_at" &
  while (($(date +%s) <= start_at)); do sleep 0.05; done
  for node in 4 5 6; do "$DILMUN" cluster start-node --dir "$cluster" "$node" >/dev/null & done
  wait
  for node in 4 5 6; do wait_until_ready "$node"; done
}

measure_recovery() {
  rate=${1:-100}
  print_p99_series "new group" --keys 100
  rm "$keys"
  create_keys --keys 20000 --scheme "$scheme" >/dev/null
  print_p99_series usual --warmup 1s
  stop_nodes 4 5 6
  "$DILMUN" bench --json --key-file "$keys" --scheme "$scheme" --rate 0 --duration 1ms --refresh-shards 20 >/dev/null
  return_under_load catch-up
  stop_nodes 4 5 6
  rm -r "$cluster"/nodes/[456]/data
  return_under_load repair
}

(
  [[ -z "${NODE_CPUS:-}" ]] || taskset -pc "$NODE_CPUS" "$BASHPID" >/dev/null
  start_cluster
)
"measure_${1:?expected cost, members, absence or recovery}" "${@:2}"
