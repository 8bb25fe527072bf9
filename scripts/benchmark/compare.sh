#!/usr/bin/env bash
# Measures one side of a comparison on this machine. Run the two sides alternately.
# Usage: compare.sh version | size NODES | refresh INTERVAL [DURATION]
#   version  signing, creation and refresh with the binary that DILMUN names
#   size     CPU per signature at 100 signatures/s and 4,096 keys per group
#   refresh  a tenth of the fleet at peak load, with 2 nodes down
source "$(dirname "$0")/common.sh"

readonly shard_size=1024

# measure_idle_cpu prints the CPU time of all nodes in ms per second, over 3 s.
measure_idle_cpu() {
  local start_cpu_ms
  start_cpu_ms=$(get_node_cpu_ms)
  sleep 3
  echo $((($(get_node_cpu_ms) - start_cpu_ms) / 3))
}

# measure_cpu_per_key IDLE_MS_PER_S KEY_COUNT COMMAND... prints the nodes' CPU time in ms per key,
# net of idle. It includes the 2 s after COMMAND, in which nodes finish their background work.
measure_cpu_per_key() {
  local start_ms start_cpu_ms
  start_ms=$(get_time_ms)
  start_cpu_ms=$(get_node_cpu_ms)
  "${@:3}"
  sleep 2
  jq -n "($(get_node_cpu_ms) - $start_cpu_ms - $1 * ($(get_time_ms) - $start_ms) / 1000) / $2 * 10000 | round / 10000"
}

create_schnorr_keys() {
  for scheme in ed25519 bip340; do
    "$DILMUN" key create --scheme "$scheme" --count "$1" --json >"$work_directory/$scheme.jsonl"
  done
}

refresh_schnorr_shards() {
  local key_id
  for scheme in ed25519 bip340; do
    key_id=$(head -1 "$work_directory/$scheme.jsonl" | jq -r .key_id)
    for _ in $(seq "$1"); do "$DILMUN" key refresh "$key_id" >/dev/null; done
  done
}

measure_version() {
  start_cluster --nodes 28 --refresh-interval 60s
  echo "creation: $(create_keys --keys 100000 --mix "$schnorr_mix")"
  echo "signing: $(run_load --mix "$schnorr_mix" --rate 2000 --duration 40s --kill 3,12 --kill-at 20s)"
  "$DILMUN" cluster down --dir "$cluster" >/dev/null
  rm -r "$cluster"

  # One group at the default refresh interval, so that no paced refresh adds to the CPU time.
  local idle_ms_per_s keys_per_scheme=$((10 * shard_size)) refreshes_per_scheme=50
  start_cluster --spare-shards 1 --shard-size "$shard_size"
  sleep 1
  idle_ms_per_s=$(measure_idle_cpu)
  echo "idle group, CPU ms per second: $idle_ms_per_s"
  echo "CPU ms per created key: $(measure_cpu_per_key "$idle_ms_per_s" $((2 * keys_per_scheme)) create_schnorr_keys "$keys_per_scheme")"
  echo "CPU ms per refreshed key: $(measure_cpu_per_key "$idle_ms_per_s" $((2 * refreshes_per_scheme * shard_size)) refresh_schnorr_shards "$refreshes_per_scheme")"
}

measure_size() {
  local group_count=$((${1:?expected a node count} / 7))
  # The spares hold all the keys, so no creation waits for a saturated machine to generate them.
  start_cluster --nodes "$1" --spare-shards 2
  until "$DILMUN" status --json | jq -e '[.groups[] | .spare_ed25519_keys, .spare_secp256k1_keys] | min >= 2048' >/dev/null; do sleep 2; done
  create_keys --keys $((4096 * group_count)) --mix "$schnorr_mix"
  echo "signing: $(run_load --mix "$schnorr_mix" --distribution uniform --rate $((100 * group_count)) --duration 20s --warmup 5s)"
  echo "idle CPU ms per second and group: $(($(measure_idle_cpu) / group_count))"
  echo "highest resident size: $(get_max_resident_mb) MB"
}

measure_refresh() {
  start_cluster --nodes 28 --refresh-interval "${1:?expected a refresh interval}"
  create_keys --keys 300000 >/dev/null
  run_load --rate 2000 --duration "${2:-40s}" --warmup 5s --kill 3,12
}

"measure_${1:?expected version, size or refresh}" "${@:2}"
