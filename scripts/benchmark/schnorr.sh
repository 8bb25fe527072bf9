#!/usr/bin/env bash
# Measures the CPU time of a Schnorr signature on one group, whose nodes have the first 8 of at least 16 cores.
# Usage: schnorr.sh [DURATION]
source "$(dirname "$0")/common.sh"

taskset -c 0-7 "$DILMUN" cluster up --dir "$cluster" >/dev/null
taskset -pc 8-15 $$ >/dev/null
create_keys --keys 4000 --mix "$schnorr_mix" >/dev/null

echo "interface and rate: ms on the nodes + ms on the client, p99 in ms, refusals"
for load in direct:8000 direct:500 member:2000; do
  run_load --mix "$schnorr_mix" --interface "${load%:*}" --rate "${load#*:}" --duration "${1:-10s}" --warmup 1s |
    jq -r --arg load "$load" '"\($load): \(.cpu_ms) + \(.client_cpu_ms), \(.p50_p99_p999_max_ms | map(.[1]) | max), \(.refused)"'
done
