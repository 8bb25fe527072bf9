#!/usr/bin/env bash
# Measures ECDSA in one group. Usage: ecdsa.sh cost|recovery [RATE]
#   cost      CPU per signature at RATE, which should be near saturation: with 7 members, with 400 clients, and with 4 members
#   recovery  p99 of each second at RATE: in a new group, and while 3 members catch up or are repaired
source "$(dirname "$0")/common.sh"
readonly scheme=ecdsa-secp256k1

measure_cost() {
  local load=(--scheme "$scheme" --rate "${1:-950}" --duration 6s --warmup 2s)
  create_keys --keys 4000 --scheme "$scheme" >/dev/null
  echo "7 members: $(run_load "${load[@]}")"
  echo "400 clients: $(run_load "${load[@]}" --clients 400), highest resident size $(get_max_resident_mb) MB"
  stop_nodes 4 5 6
  echo "4 members: $(run_load "${load[@]}")"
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

start_cluster
"measure_${1:?expected cost or recovery}" "${@:2}"
