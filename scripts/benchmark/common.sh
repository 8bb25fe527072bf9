# Shared by the benchmarks in this directory. They need Linux, curl and jq.
# DILMUN names the binary; by default the checkout is built as a release.
set -euo pipefail

work_directory=$(mktemp -d)
cluster=$work_directory/cluster
keys=$work_directory/keys.jsonl
export DILMUN_PROFILE=$cluster/profile.json
if [[ -z "${DILMUN:-}" ]]; then
  DILMUN=$work_directory/dilmun
  (cd "$(dirname "${BASH_SOURCE[0]}")/../.." && source scripts/release.env && go build -o "$DILMUN" ./cmd/dilmun)
fi
remove_cluster() { "$DILMUN" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"; }
trap remove_cluster EXIT

readonly schnorr_mix=ed25519=1,bip340=1

# build_program takes a program of this directory, the output file, and optionally the commit against which to build it.
build_program() (
  cd "$(dirname "${BASH_SOURCE[0]}")/../.."
  if [[ -n ${3:-} ]]; then
    source_directory=$(mktemp -dp "$work_directory")
    git archive "$3" | tar -xC "$source_directory"
    cp -r "scripts/benchmark/$1" "$source_directory/scripts/benchmark"
    cd "$source_directory"
  fi
  export GOTOOLCHAIN=auto && source scripts/release.env && go build -o "$2" "./scripts/benchmark/$1"
)

get_time_ms() { date +%s%3N; }

# list_cores prints the cores that this process may use, one per line.
list_cores() { awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done; }

start_cluster() { "$DILMUN" cluster up --dir "$cluster" "$@" >/dev/null; }

stop_nodes() { for node in "$@"; do "$DILMUN" cluster stop-node --dir "$cluster" "$node" >/dev/null; done; }

# start_node_on_one_core pins the node to the last core.
start_node_on_one_core() { taskset -c $(($(nproc) - 1)) "$DILMUN" cluster start-node --dir "$cluster" "$1" >/dev/null; }

get_admin_url() { echo "http://$(sed -n "s/^admin_listen = '\(.*\)'/\1/p" "$cluster/nodes/$1/node.toml")"; }

get_metric() { curl -fsS "$(get_admin_url "$1")/metrics" | awk -v name="$2" '$1 ~ "^" name "($|{)" { printf "%.0f\n", $2 }'; }

# count_ot_voles prints the number of VOLEs from OT that the given nodes have used as receivers.
count_ot_voles() {
  for node in "$@"; do curl -fsS "$(get_admin_url "$node")/metrics"; done |
    awk '/^dilmun_signing_ecdsa_voles_total.*"ot"/ { sum += $2 } END { printf "%.0f\n", sum }'
}

# wait_until_ready returns when the node is current and signs, and fails after 10 minutes.
wait_until_ready() {
  local url deadline=$((SECONDS + 600))
  url=$(get_admin_url "$1")/readyz
  until curl -fs -o /dev/null "$url"; do
    ((SECONDS < deadline))
    sleep 0.05
  done
}

get_loopback_bytes() { awk '$1 == "lo:" { print $2 }' /proc/net/dev; }

# get_cpu_ms prints the user and system CPU time of the given processes.
get_cpu_ms() {
  for pid in "$@"; do cat "/proc/$pid/stat"; done |
    awk -v tick_rate="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.0f\n", ticks * 1000 / tick_rate }'
}

get_node_cpu_ms() { get_cpu_ms $(cat "$cluster"/nodes/*/node.pid); }

# get_max_resident_mb prints the highest resident size that any running node has had.
get_max_resident_mb() {
  for pid in $(cat "$cluster"/nodes/*/node.pid); do cat "/proc/$pid/status" 2>/dev/null || true; done |
    awk '/^VmHWM/ && $2 > max { max = $2 } END { printf "%.0f\n", max / 1000 }'
}

# create_keys writes the key file and prints the rate and cost. Arguments go to dilmun bench.
create_keys() {
  "$DILMUN" bench --json --key-file "$keys" --rate 0 --duration 1s "$@" | jq -c '{created_keys_per_s, cpu_ms_per_created_key}'
}

# run_load prints the main figures of a run. Arguments go to dilmun bench.
run_load() {
  "$DILMUN" bench --json --key-file "$keys" "$@" | jq -c '{
    invalid: .invalid_count, refused: .refused_count, refusals, first_refusal, cpu_ms: .cpu_ms_per_signature, client_cpu_ms: .generator_cpu_ms_per_request, max_share_age_s,
    p50_p99_p999_max_ms: ((.schemes + .classes) | map_values([.p50_ms, .p99_ms, .p999_ms, .max_ms]))}'
}
