#!/usr/bin/env bash
# Prints the Go SDK's CPU ms per signature at 500/s, for an earlier commit and for the checkout, 3 times per scheme.
# Both sign at the same time on the same CPUs and nodes, because the speed of a shared machine varies by more than they differ.
#
# Usage: sdk-cost.sh COMMIT        NODE_CPUS and CLIENT_CPUS are lists for taskset.
source "$(dirname "$0")/common.sh"

build_program sdkcost "$work_directory/old" "${1:?expected a commit}"
build_program sdkcost "$work_directory/new"

taskset -c "${NODE_CPUS:-0-2}" "$DILMUN" cluster up --dir "$cluster" >/dev/null
for scheme in ed25519 bip340 ecdsa-secp256k1; do
  keys=$work_directory/$scheme.jsonl
  create_keys --scheme $scheme --keys 1000 >/dev/null
  mapfile -t key_ids < <(jq -r .key_id "$keys")
  for _ in 1 2 3; do
    taskset -c "${CLIENT_CPUS:-8-15}" "$work_directory/old" "${key_ids[@]}" >"$work_directory/old.txt" &
    new_ms=$(taskset -c "${CLIENT_CPUS:-8-15}" "$work_directory/new" "${key_ids[@]}")
    wait $!
    jq -r "\"| $scheme | \(.) | $new_ms | \($new_ms / . * 100 | round / 100) |\"" "$work_directory/old.txt"
  done
done
