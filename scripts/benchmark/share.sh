#!/usr/bin/env bash
# Measures the CPU time and the latency at one group's share of the peak, where the nodes mostly sleep.
# It needs at least 24 cores: 3 for each node, and the rest for the clients. Usage: share.sh [DURATION]
source "$(dirname "$0")/common.sh"

GOMAXPROCS=3 taskset -c 0-20 "$DILMUN" cluster up --dir "$cluster" --spare-shards 1 >/dev/null
taskset -pc "21-$(($(nproc) - 1))" $$ >/dev/null
create_keys --keys 3000 >/dev/null

echo "load: ms on the nodes, p50 and p99 in ms of each scheme, refusals"
for load in "--rate 350 --mix $schnorr_mix "{,"--clients 40","--interface member"} "--rate "{"150 --scheme ecdsa-secp256k1",500}" --clients 40"; do
  # shellcheck disable=SC2086 # load holds several arguments.
  run_load $load --duration "${1:-10s}" --warmup 3s | jq -r --arg load "$load" '"\($load): \(.cpu_ms), \(.p50_p99_p999_max_ms | map(.[:2])), \(.refused)"'
done
