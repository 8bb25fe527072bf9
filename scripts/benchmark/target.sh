#!/usr/bin/env bash
# Measures one group in regions of 3, 2 and 2 seats at its share of the fleet's peak, while each region fails in turn. It prints
# each window's latency above the floor, and fails if a window misses its limit, a request is refused or a signature is invalid.
# It needs ip, unshare, /dev/net/tun and 22 cores; with fewer, the nodes share theirs, so lower RATE and CLIENT_COUNT. All phases take about 20 minutes.
#
# Usage: target.sh [PHASE...]        Each phase restarts the nodes and the clients. R is a region: 0, 1 or 2.
#   healthy      the peak                          rotation  the peak, while `key refresh` replaces all member keys
#   burst        twice the peak from idle          busy-ecdsa, busy-schnorr  the peak and one busy key; all three without DOWN_NODE
#   restart      nodes 0 to 3 are killed for 3 s, and all clients reconnect at once; the window starts 2 s after the nodes
#   stutter:R    R pauses every 2 s, and is then cut off for 5 s, 3 times
#   outage:R     R is cut off for longer than the reserve lasts, and returns rebooted
# A region's clients keep sending while its servers are away, so the load stays at the peak.
#
# Variables, with their defaults below:
#   DILMUN, BENCH  the binaries of the nodes and of the generators
#   WINDOW_S       the length of a window; 20 s give 10,000 samples
#   INTERFACE      direct, or an --interface of `dilmun bench` through a member. With agent or typescript (after `npm run build`), one
#                  agent or backend per region signs, and the generators' Go SDK makes the sign-ups
#   CLUSTER        a directory that keeps the cluster and its wallets for later runs
#   OUTPUT         a directory that keeps each generator's series and history, and the nodes' logs and metrics
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/common.sh"
(($# > 0)) || set -- healthy rotation burst busy-ecdsa busy-schnorr restart stutter:{0..2} outage:{0..2}
: "${BENCH:=$DILMUN}" "${WINDOW_S:=20}" "${INTERFACE:=direct}" "${OUTPUT:=$work_directory}" "${DOWN_NODE:=3}"
: "${CLIENT_COUNT:=1000}" "${RATE:=500}" "${SIGN_UP_RATE:=$((RATE / 20))}" "${WALLET_COUNT:=20000}" "${REFRESH_INTERVAL:=1h}" "${MTU:=1500}"
cluster=${CLUSTER:-$cluster}
keys=$cluster/keys.jsonl DILMUN_PROFILE=$cluster/profile.json

readonly round_trips_ms='[[1,14,66],[14,1,54],[66,54,1]]' region_nodes=("0 1 2" "3 4" "5 6")
# The limits above the floor, for Schnorr and ECDSA.
readonly healthy_limits="20 40" away_limits="50 100" failure_limits="300 500"
# The load before the first window, in which the clients' TCP windows and the signers' stocks grow.
readonly warmup_s=5
# A failure or a return follows the start of its window, so that the window has the requests that are in flight then.
readonly fault_delay_s=0.3
readonly wallet_flags=(--key-file "$keys" --owner passkey --labels --mix "ed25519=1,bip340=1,ecdsa-secp256k1=2")

mapfile -t cores < <(list_cores)
# The delay line gets the last cores to itself, and the generators those that the nodes leave.
network_core_count=$((${#cores[@]} >= 22 ? ${#cores[@]} / 5 : ${#cores[@]} >= 20 ? 3 : ${#cores[@]} >= 10 ? 2 : 1))
shared_core_count=$((${#cores[@]} - network_core_count))
node_core_count=$((shared_core_count >= 17 ? 14 : shared_core_count >= 7 ? shared_core_count * 3 / 4 : shared_core_count))
network_cores=$(IFS=, && echo "${cores[*]:shared_core_count}")
generator_cores=$(IFS=, && echo "${cores[*]:node_core_count % shared_core_count:shared_core_count - node_core_count % shared_core_count}")

get_node_address() { sed -n "s/^api_listen = '\(.*\):.*'/\1/p" "$cluster/nodes/$1/node.toml"; }

# The hosts keep the loopback addresses of the local cluster, which route_localnet lets them use on another device.
start_network() {
  local region node host hosts=() name address
  for region in 0 1 2; do
    hosts+=("clients$region,127.0.1.$((region + 1)),$region,100000")
    for node in ${region_nodes[region]}; do hosts+=("node$node,$(get_node_address "$node"),$region,1000"); done
  done
  (cd "$(dirname "$0")" && source ../toolchain.env && go build -o "$work_directory/delayline" ./delayline)
  coproc network { GOGC=1000 GOMAXPROCS=16 exec taskset -c "$network_cores" "$work_directory/delayline" "$round_trips_ms" "${hosts[@]}"; }
  read -r <&"${network[0]}"
  mount -t tmpfs tmpfs /run
  for host in "${hosts[@]}"; do
    IFS=, read -r name address _ <<<"$host"
    ip netns add "$name"
    ip link set "$name" netns "$name" mtu "$MTU" txqueuelen 10000
    ip netns exec "$name" sysctl -qw net.ipv4.conf.all.route_localnet=1
    ip -n "$name" -batch - <<<"link set lo up
      address flush dev lo
      address add $address/8 dev $name
      link set $name up"
  done
  cut_off_nodes
}

cut_off_nodes() { echo "${@/#/node}" >&"${network[1]}"; }

start_nodes() {
  local node pids=()
  for node in "$@"; do
    GOMAXPROCS=2 ip netns exec "node$node" taskset -c "${cores[2 * node % node_core_count]},${cores[(2 * node + 1) % node_core_count]}" \
      "$DILMUN" cluster start-node --dir "$cluster" "$node" >/dev/null &
    pids+=($!)
  done
  wait "${pids[@]}"
}

signal_nodes() { for node in "${@:2}"; do kill "-$1" "$(<"$cluster/nodes/$node/node.pid")"; done; }

# A reboot also loses the witness.
crash_nodes() {
  signal_nodes KILL "$@"
  for node in "$@"; do rm "/dev/shm/dilmun-0/$(jq -r .cluster_id "$cluster/manifest.json")-$node.witness"; done
}

run_in_region() { ip netns exec "clients$1" taskset -c "$generator_cores" "${@:2}"; }

sleep_until() { sleep "$(awk -v now="$EPOCHREALTIME" "BEGIN { delay = $start_at + $1 - now; print (delay > 0 ? delay : 0) }")"; }

# add_window takes the name, the first second, the length, the limits and optionally the busy key's limit.
add_window() {
  local limits=($4)
  jq -nc --arg name "$1" "{name: \$name, from_s: $2, to_s: ($2 + $3), limits_ms: {schnorr: ${limits[0]}, \"ecdsa-secp256k1\": ${limits[1]}, hot_key: ${5:-0}}}" >>"$output/windows.jsonl"
}

# start_load takes the duration and the rate. Further arguments go to dilmun bench.
start_load() {
  local region flags
  start_at=$((EPOCHSECONDS + ${idle_s:-10} + CLIENT_COUNT * 120 / 1000 / ${#cores[@]} / 2 + WALLET_COUNT / 100000)) generator_pids=()
  for region in 0 1 2; do
    flags=(--interface "$INTERFACE" --clients $(((CLIENT_COUNT + 2 - region) / 3)))
    if [[ $INTERFACE == agent ]]; then
      flags=(--interface grpc --clients 16 --agent "$work_directory/agent$region/socket")
      run_in_region "$region" "$BENCH" agent --socket "${flags[-1]}" &>"$output/agent$region.log" &
    elif [[ $INTERFACE == typescript ]]; then
      flags=(--interface http1 --agent "$(mktemp -u -p "$work_directory")")
      run_in_region "$region" node "$(dirname "$0")/../../sdk/typescript/build/benchmark/backend.js" "${flags[-1]}" "$keys" &>"$output/backend$region.log" &
    fi
    # Hundreds of clients share a generator's heap, so each of its collections would stall all of them.
    GOGC=off GOMEMLIMIT=3GiB run_in_region "$region" "$BENCH" bench "${wallet_flags[@]}" "${flags[@]}" --duration "$1s" --rate "$2" --create-rate "$SIGN_UP_RATE" --floor-rate 50 \
      --seed "$start_at" --start-at "$start_at" --generator-count 3 --generator-index "$region" \
      --result "$output/result$region.json" --series "$output/series$region.jsonl" --history "$output/history$region.jsonl" "${@:3}" >"$output/generator$region.txt" &
    generator_pids+=($!)
  done
}

measure_healthy() {
  start_load $((warmup_s + WINDOW_S)) "$RATE"
  add_window healthy "$warmup_s" "$WINDOW_S" "$healthy_limits"
}

measure_rotation() {
  start_load $((warmup_s + WINDOW_S)) "$RATE"
  add_window "member keys rotate" "$warmup_s" "$WINDOW_S" "$healthy_limits"
  sleep_until "$warmup_s"
  run_in_region 0 "$BENCH" key refresh "$(head -n 1 "$keys" | jq -r .key_id)" >/dev/null || miss_count=$((miss_count + 1))
}

measure_burst() {
  local idle_s=$((2 * WINDOW_S))
  signal_nodes KILL "$DOWN_NODE"
  start_load $((2 * WINDOW_S)) $((2 * RATE))
  add_window "burst from idle" 0 $((2 * WINDOW_S)) "$healthy_limits"
}

# measure_busy_key takes the scheme, its rate and its limit.
measure_busy_key() {
  signal_nodes KILL "$DOWN_NODE"
  start_load $((warmup_s + WINDOW_S)) "$RATE" --hot-key-scheme "$1" --hot-key-rate $(($2 * RATE / 500))
  add_window "busy $1 key" "$warmup_s" "$WINDOW_S" "$healthy_limits" "$3"
}

measure_restart() {
  start_load $((warmup_s + 6 + WINDOW_S)) "$RATE"
  sleep_until "$warmup_s"
  signal_nodes KILL {0..3}
  sleep_until $((warmup_s + 3))
  start_nodes {0..3}
  add_window "2 s after a restart of 4 nodes" $((EPOCHSECONDS - start_at + 2)) "$WINDOW_S" "$failure_limits"
}

measure_stutter() {
  local nodes=(${region_nodes[$1]}) pauses_s=(0.2 0.5 1) cut_count=$(((WINDOW_S + 6) / 7)) second index
  start_load $((warmup_s + WINDOW_S + 4 + cut_count * 12)) "$RATE"
  add_window "region $1 stutters" "$warmup_s" "$WINDOW_S" "$failure_limits"
  for ((index = 0; index < WINDOW_S / 2; index++)); do
    sleep_until $((warmup_s + 2 * index))
    signal_nodes STOP "${nodes[@]}"
    sleep "${pauses_s[index % 3]}"
    signal_nodes CONT "${nodes[@]}"
  done
  for ((index = 0, second = warmup_s + WINDOW_S + 4; index < cut_count; index++, second += 12)); do
    add_window "region $1 is cut off for 5 s" "$second" 5 "$failure_limits"
    add_window "region $1 returns" $((second + 5)) 7 "$away_limits"
    sleep_until "$second + $fault_delay_s"
    cut_off_nodes "${nodes[@]}"
    sleep_until "$second + 5 + $fault_delay_s"
    cut_off_nodes
  done
}

# The reserve lasts for two thirds of the preceding load.
measure_outage() {
  local nodes=(${region_nodes[$1]}) failure_s=$((warmup_s + WINDOW_S))
  local return_s=$((failure_s + 5 + 2 * WINDOW_S))
  start_load $((return_s + WINDOW_S)) "$RATE"
  add_window healthy "$warmup_s" "$WINDOW_S" "$healthy_limits"
  add_window "region $1 fails" "$failure_s" 5 "$failure_limits"
  add_window "region $1 is away" $((failure_s + 5)) "$WINDOW_S" "$away_limits"
  add_window "region $1 is away, no reserve" $((return_s - WINDOW_S)) "$WINDOW_S" "$away_limits"
  add_window "region $1 returns cold" "$return_s" "$WINDOW_S" "$away_limits"
  sleep_until "$failure_s + $fault_delay_s"
  cut_off_nodes "${nodes[@]}"
  sleep_until $((return_s - 1))
  crash_nodes "${nodes[@]}"
  sleep_until "$return_s + $fault_delay_s"
  cut_off_nodes
  start_nodes "${nodes[@]}"
}

run_phase() {
  output=$OUTPUT/${1/:/}
  rm -rf "$output" && mkdir -p "$output"
  start_nodes {0..6}
  run_in_region 0 "$BENCH" fleet wait --all --timeout 10m &>"$output/wait.txt"
  case $1 in
  healthy | rotation | burst | restart) "measure_$1" ;;
  busy-ecdsa) measure_busy_key ecdsa-secp256k1 600 "${healthy_limits#* }" ;;
  busy-schnorr) measure_busy_key ed25519 2000 "${healthy_limits% *}" ;;
  stutter:[0-2] | outage:[0-2]) "measure_${1%:*}" "${1#*:}" ;;
  *) echo "the phase is '$1', expected one of those in the header of $0" >&2 && exit 2 ;;
  esac
  for pid in "${generator_pids[@]}"; do wait "$pid"; done
  for node in {0..6}; do ip netns exec "node$node" curl -fs "$(get_admin_url "$node")/metrics" >"$output/metrics$node.txt" || true; done
  echo "== $1; highest resident size: $(get_max_resident_mb) MB"
  "$BENCH" bench --merge "$(echo "$output"/result?.json | tr ' ' ,)" --windows "$output/windows.jsonl" >"$output/summary.txt"
  sed -n '1p; /refus.*:/p; /^ms above the floor/,$p' "$output/summary.txt" | uniq
  if grep -q MISSED "$output/summary.txt"; then miss_count=$((miss_count + 1)); fi
  for pid in $(ip netns pids clients0 && ip netns pids clients1 && ip netns pids clients2); do kill "$pid"; done
  "$DILMUN" cluster down --dir "$cluster" >/dev/null
  for node in {0..6}; do mv "$cluster/nodes/$node/node.log" "$output/node$node.log"; done
}

ip link set lo up
mkdir -p /dev/shm/dilmun-0 && mount -t tmpfs -o mode=700 tmpfs /dev/shm/dilmun-0
if [[ ! -f $keys ]]; then
  start_cluster --refresh-interval "$REFRESH_INTERVAL"
  "$BENCH" bench "${wallet_flags[@]}" --keys "$WALLET_COUNT" --rate 0 --duration 1s &>/dev/null
  "$DILMUN" cluster down --dir "$cluster" >/dev/null
fi
start_network
miss_count=0
for phase in "$@"; do run_phase "$phase"; done
echo "$miss_count of $# phases missed"
((miss_count == 0))
