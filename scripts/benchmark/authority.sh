#!/usr/bin/env bash
# Compares the nodes' CPU time per signature with and without a namespace, and with a passkey and with session keys.
source "$(dirname "$0")/common.sh"

(cd "$(dirname "$0")/../.." && source scripts/release.env && go build -o "$work_directory/authority" ./scripts/benchmark/authority)
start_cluster
"$DILMUN" credential add plain --role create,sign,read --out "$work_directory/plain" >/dev/null
"$DILMUN" credential add tenant --role create,sign,read --namespace tenant-01 --out "$work_directory/tenant" >/dev/null
"$work_directory/authority" "$work_directory"/{plain,tenant}/profile.json $(cat "$cluster"/nodes/*/node.pid)
