# Shared by the benchmarks of one group whose members have 2 cores each. They run in their own namespaces.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
: "${BENCH:=$DILMUN}" "${MEMBER_COUNT:=4}" "${SLOW_MEMBER:=0}" "${NODE_GODEBUG=cpu.avx512f=off}" "${KEY_COUNT:=3000}"

mapfile -t cores < <(list_cores)
mapfile -t members < <(seq 0 $((MEMBER_COUNT - 1)))
readonly node_core_count=$((${#cores[@]} - 2)) client_cores=${cores[-2]},${cores[-1]}

start_member() {
  local second_index=$((2 * $1 + ($1 == MEMBER_COUNT - 1 && SLOW_MEMBER ? 0 : 1)))
  GOMAXPROCS=2 GODEBUG=$NODE_GODEBUG taskset -c "${cores[2 * $1 % node_core_count]},${cores[second_index % node_core_count]}" \
    "$DILMUN" cluster start-node --dir "$cluster" "$1" >/dev/null
}

get_member_pids() { for node in "${members[@]}"; do echo "$(<"$cluster/nodes/$node/node.pid")"; done; }

# start_pinned_group creates the keys, and restarts MEMBER_COUNT members on their cores.
start_pinned_group() {
  ip link set lo up
  mkdir -p /dev/shm/dilmun-0 && mount -t tmpfs -o mode=700 tmpfs /dev/shm/dilmun-0
  start_cluster --spare-shards 2
  "$BENCH" bench --key-file "$keys" --keys "$KEY_COUNT" --mix ed25519=1,bip340=1,ecdsa-secp256k1=2 --rate 0 --duration 1ms &>/dev/null
  "$DILMUN" cluster down --dir "$cluster" >/dev/null
  local node starter_pids=()
  for node in "${members[@]}"; do
    start_member "$node" &
    starter_pids+=($!)
  done
  wait "${starter_pids[@]}"
  for node in "${members[@]}"; do wait_until_ready "$node"; done
}
