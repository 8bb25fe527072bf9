#!/usr/bin/env bash
# Overloads or disturbs one group that has 2 CPUs, from clients on other CPUs. Runs one scenario per line of its input:
#   capacity RATE [FLAGS]              signatures per second while RATE, above the capacity, is offered; sets $capacity
#   surge CAPACITY [FLAGS]             goodput at 2 and 10 times CAPACITY for SURGE_S (5) seconds each, against a phase at 1.3 times beside each,
#                                      and the time of another credential's `key disable` and of a revocation at 10 times
#   fault CAPACITY ACTION NODES SECONDS [FLAGS]   FAULT_LOAD_PERCENT (60) of CAPACITY while NODES suffer kill, pause or isolate
#   refresh RATE [FLAGS]               RATE while `key refresh` replaces all member keys
#   fair RATE "OTHER_FLAGS" [FLAGS]    RATE from one credential, while a second one sends with OTHER_FLAGS
#   load [FLAGS]                       any other load
# FLAGS go to `dilmun bench`, such as --scheme, --interface, --clients and --naive-attempts. --agent $socket selects an agent on the clients' CPUs.
# After the scenario `generator typescript` they go to sdk/typescript/benchmark/load.ts, which `npm run build` compiles.
# CONNECT_S (8) is the time that the clients get to connect. SERVER_CPUS and CLIENT_CPUS are lists for taskset. overload-cells.sh prints the scenarios of docs/performance.md.
# The script enters its own network namespace, because a partition adds firewall rules.
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --map-root-user --net "$0" "$@"
ip link set lo up
source "$(dirname "$0")/common.sh"
server_cpus=${SERVER_CPUS:-0,1} client_cpus=${CLIENT_CPUS:-2-7} surge_s=${SURGE_S:-5}

measure_generator() {
  generator=("$DILMUN" bench)
  if [[ $1 == typescript ]]; then
    generator=(env "DILMUN=$DILMUN" node "$(dirname "$0")/../../sdk/typescript/build/benchmark/load.js")
  fi
}

# run_bench NAME FLAGS prints the totals of a run, and leaves its series in $work_directory/NAME.
run_bench() {
  taskset -c "$client_cpus" "${generator[@]}" --json --key-file "$keys" --series "$work_directory/$1" "${@:2}" |
    jq -c '{invalid_count, sign_count, refusals, cpu_ms: .cpu_ms_per_signature, send_delay_p99_ms, p99_ms: ((.schemes + .classes) | map_values(.p99_ms | if . > 1e9 then "inf" else . end))}'
}

# query_seconds FILTER applies FILTER to the array of {count, refused, p99} by the second in which the requests were sent.
query_seconds() {
  jq -rs "group_by(.second) | map({count: (map(.count) | add), refused: (map(.refused_count) | add), p99: (map(.p99_ms) | max | if . > 1e9 then \"inf\" else round end)}) | $1" "$work_directory/main"
}

print_seconds() { query_seconds '"  signed/refused/p99: " + (map("\(.count)/\(.refused)/\(.p99)") | join(" "))'; }

# The first seconds build a backlog, and the last is served after the run.
measure_capacity() {
  run_bench main --rate "$1" --duration 7s "${@:2}" >/dev/null
  capacity=$(query_seconds '.[3:6] | map(.count) | add / 3 | round')
  echo "  capacity: $capacity/s"
}

time_command() {
  local start_ms
  start_ms=$(get_time_ms)
  taskset -c "$client_cpus" "$DILMUN" "$@" >/dev/null || echo "  $1 $2 failed"
  echo "  $1 $2: $(($(get_time_ms) - start_ms)) ms"
}

# The CPUs' speed varies, so each surge is compared with the better of the phases before and after it, without that phase's
# first second. A phase that refused nothing was below the capacity, which would flatter the result.
measure_surge() {
  local schedule="" time_s=0 phase
  for phase in 13:4 "20:$surge_s" 13:4 "100:$surge_s" 13:4 5:3; do
    schedule+="${time_s}s:$(($1 * ${phase%:*} / 10)),$((time_s += ${phase#*:}))s:$(($1 * ${phase%:*} / 10)),"
  done
  "$DILMUN" credential add "revoked-$((++surge_count))" --role read --out "$work_directory/revoked-$surge_count" >/dev/null
  local start_at=$((EPOCHSECONDS + ${CONNECT_S:-8}))
  run_bench main --start-at $start_at --schedule "${schedule%,}" "${@:2}" &
  sleep $((start_at - EPOCHSECONDS + 9 + surge_s))
  time_command key disable "$spare_key" --profile "$work_directory/other-credential/profile.json"
  time_command credential revoke "revoked-$surge_count"
  wait $!
  "$DILMUN" key enable "$spare_key" >/dev/null
  query_seconds "$surge_s"' as $length | def get_mean: map(.count) | add / length;
    def get_goodput($start): ([.[$start - 3:$start], .[$start + $length + 1:$start + $length + 4]] | max_by(get_mean)) as $reference |
      "\(100 * (.[$start:$start + $length] | get_mean) / ($reference | get_mean) | round)% of \($reference | get_mean | round)/s" +
      (if $reference | map(.refused) | add == 0 then " (not saturated)" else "" end);
    "  twice: \(get_goodput(4)); 10 times: \(get_goodput(8 + $length))"'
  print_seconds
}

# pin_nodes keeps moving the nodes to their CPUs, because a restarted one inherits those of the client.
pin_nodes() {
  while sleep 0.05; do
    for pid in $(cat "$cluster"/nodes/*/node.pid); do taskset -apc "$server_cpus" "$pid" || true; done
  done &>/dev/null
}

# The fault ends on a whole second.
measure_fault() {
  local end_s pinning_pid
  pin_nodes &
  pinning_pid=$!
  end_s=$(jq -n "2 + $4 | ceil")
  run_bench main --warmup 1s --rate $(($1 * ${FAULT_LOAD_PERCENT:-60} / 100)) --duration $((end_s + 4))s \
    --fault "$2" --kill "$3" --kill-at "$(jq -n "$end_s - $4")s" --fault-duration "$4s" "${@:5}"
  query_seconds "\"  from 2 s after the end: \(.[$end_s + 2:] | map(.refused) | add) refused, p99 \(.[$end_s + 2].p99) ms; p99 before \(.[1].p99) ms\""
  print_seconds
  kill "$pinning_pid"
}

measure_refresh() {
  local start_at=$((EPOCHSECONDS + 3 + ${CONNECT_S:-8}))
  run_bench main --start-at $start_at --warmup 3s --duration 18s --rate "$1" "${@:2}" &
  sleep $((start_at - EPOCHSECONDS + 2))
  time_command key refresh "$(head -1 "$keys" | jq -r .key_id)"
  wait $!
  print_seconds
}

measure_fair() {
  local start_at=$((EPOCHSECONDS + 8))
  # shellcheck disable=SC2086 # $2 is a list of flags.
  echo "  other: $(run_bench other --profile "$work_directory/other-credential/profile.json" --generator-index 0 --start-at $start_at --duration 10s $2)" &
  run_bench main --start-at $start_at --duration 10s --rate "$1" "${@:3}"
  print_seconds
  wait $!
}

measure_load() { run_bench main "$@" && print_seconds; }

taskset -c "$server_cpus" "$DILMUN" cluster up --dir "$cluster" >/dev/null
create_keys --keys 3000 >/dev/null
"$DILMUN" credential add other --role sign,read,operate --out "$work_directory/other-credential" >/dev/null
spare_key=$("$DILMUN" key create --scheme ed25519 --json | jq -r .key_id) surge_count=0
socket=$work_directory/agent/socket
taskset -c "$client_cpus" "$DILMUN" agent --socket "$socket" >/dev/null &
agent_pid=$!
trap 'kill $agent_pid; remove_cluster' EXIT
measure_generator go
while read -r scenario; do
  echo "== $scenario"
  eval "measure_$scenario" </dev/null
  sleep 1
done
