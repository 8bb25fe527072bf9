#!/usr/bin/env bash
# Measures the nodes' CPU time per signature and per refreshed key, on one group that has the first 8 of at least 16 cores.
# It works with the binary of any release. Usage: cost.sh [ECDSA_RATE], with a rate near saturation.
source "$(dirname "$0")/common.sh"

readonly ecdsa=(--scheme ecdsa-secp256k1)
readonly ecdsa_rate=${1:-1200}

# measure_load LABEL RATE FLAGS... The bytes are all packets of the machine, with TLS and TCP.
measure_load() {
  local start_bytes result
  start_bytes=$(get_loopback_bytes)
  result=$(run_load --rate "$2" --duration 6s --warmup 1s "${@:3}")
  jq -r --arg name "$1" --argjson kb "$((($(get_loopback_bytes) - start_bytes) / $2 / 7))e-3" \
    '"\($name): \(.cpu_ms) + \(.client_cpu_ms) ms, \($kb) kB, p99 \(.p50_p99_p999_max_ms | map(.[1]) | max) ms, \(.refused) refused"' <<<"$result"
}

# measure_light_load prints the CPU time and the refreshed keys of 12 s with 20 ECDSA signatures per second.
measure_light_load() {
  local start_cpu_ms start_key_count
  start_cpu_ms=$(get_node_cpu_ms) start_key_count=$(get_metric 0 dilmun_refreshed_keys_total)
  run_load "${ecdsa[@]}" --rate 20 --duration 12s >/dev/null
  echo $(($(get_node_cpu_ms) - start_cpu_ms)) $(($(get_metric 0 dilmun_refreshed_keys_total) - start_key_count))
}

taskset -c 0-7 "$DILMUN" cluster up --dir "$cluster" --spare-shards 1 >/dev/null
taskset -pc 8-15 $$ >/dev/null
create_keys --keys 42000 --mix ed25519=1,bip340=1,ecdsa-secp256k1=40 >/dev/null

measure_load Schnorr 8000 --mix "$schnorr_mix"
measure_load "Schnorr at 500/s" 500 --mix "$schnorr_mix"
measure_load "Schnorr through a member" 2000 --mix "$schnorr_mix" --interface member
measure_load ECDSA "$ecdsa_rate" "${ecdsa[@]}"

read -r idle_cpu_ms _ < <(measure_light_load)
"$DILMUN" fleet configure --refresh-interval 40s >/dev/null
read -r cpu_ms key_count < <(measure_light_load)
echo "paced refresh with ECDSA in use: $(jq -n "($cpu_ms - $idle_cpu_ms) / $key_count * 1000 | round / 1000") ms per key"
"$DILMUN" fleet configure --refresh-interval 4h >/dev/null

stop_nodes 4 5 6
measure_load "ECDSA with 4 members" "$ecdsa_rate" "${ecdsa[@]}"
