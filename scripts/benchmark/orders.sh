#!/usr/bin/env bash
# Measures the orders of a whole fleet on this machine: a credential, the loss of 3 zones under load, and a power cut with 14 dead nodes.
# Usage: orders.sh [NODES [KEYS [RATE [LOAD_DURATION]]]]. With 0 keys, it measures only the credential and the status.
source "$(dirname "$0")/common.sh"

readonly node_count=${1:-280} key_count=${2:-300000} rate=${3:-2000} load_duration=${4:-120s}

# time_command prints the label in its first argument, and the duration of the remaining ones.
time_command() {
  local start_ms
  start_ms=$(get_time_ms)
  "${@:2}" >/dev/null
  echo "$1: $(($(get_time_ms) - start_ms)) ms"
}

kill_nodes() { for node in "$@"; do kill -KILL "$(cat "$cluster/nodes/$node/node.pid")"; done; sleep 1; }

start_nodes() { printf '%s\n' "$@" | xargs -P 16 -n 1 "$DILMUN" cluster start-node --dir "$cluster"; }

# check_keys signs with, finds and disables the labelled key of each group.
check_keys() {
  seq 0 $((node_count / 7 - 1)) | xargs -P 8 -I GROUP bash -ec '
    key_id=$("$0" key find --scheme ed25519 --label group-GROUP --json | jq -er .key_id)
    "$0" sign "$key_id" --message-hex 00
    "$0" key disable "$key_id"' "$DILMUN"
}

# The spare shards of 1,024 keys suffice for both curves.
time_command "start of $node_count nodes" start_cluster --nodes "$node_count" --spare-shards $((key_count * 7 / node_count / 2048 + (key_count > 0 ? 2 : 1)))
for run in 1 2 3; do
  time_command status "$DILMUN" status
  time_command "credential add" "$DILMUN" credential add "backend-$run" --role sign --out "$work_directory/backend-$run"
done
((key_count > 0)) || exit 0
# Many groups on few cores cannot generate spare keys as fast as one bulk creation asks for them.
for step in $(seq 10); do create_keys --keys $((key_count * step / 10)) --mix "$schnorr_mix" >/dev/null; done
seq 0 $((node_count / 7 - 1)) | xargs -P 8 -I GROUP "$DILMUN" key create --scheme ed25519 --group GROUP --label group-GROUP >/dev/null

mapfile -t lost_nodes < <(seq 0 $((node_count - 1)) | awk '$1 % 7 < 3')
run_load --rate "$rate" --duration "$load_duration" --warmup 5s &
sleep 15
kill_nodes "${lost_nodes[@]}"
for node in "${lost_nodes[@]}"; do rm -r "$cluster/nodes/$node/data" "$cluster/keystores/$node"; done
time_command "replacement of ${#lost_nodes[@]} nodes" "$DILMUN" node replace "${lost_nodes[@]}"
time_command "their start" start_nodes "${lost_nodes[@]}"
time_command "their repair" "$DILMUN" fleet wait --all
wait $!

# A reboot deletes the witnesses. Nodes 0, 7, ... 91 stay down.
kill_nodes $(seq 0 $((node_count - 1)))
rm "/dev/shm/dilmun-$(id -u)/$(jq -r .cluster_id "$cluster/manifest.json")"-*.witness
start_nodes $(seq 0 $((node_count - 1)) | awk '$1 % 7 > 0 || $1 >= 14 * 7') >/dev/null
time_command "recovery after a power cut" "$DILMUN" fleet recover
time_command "a lookup, a signature and a change in each group" check_keys
echo "signing after it: $(run_load --rate "$rate" --duration 5s --warmup 1s)"
time_command "return of the dead nodes" start_cluster
time_command "their catch-up" "$DILMUN" fleet wait --all
echo "listing of all keys: $("$DILMUN" bench --json --key-file "$keys" --rate 0 --duration 1s --check-keys | jq -c .key_check)"
