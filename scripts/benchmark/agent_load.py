"""Sends open-loop load through the Python example's client, and prints p50 and p99 in ms.

usage: agent_load.py SOCKET KEY_FILE SCHEME MESSAGE_BYTES RATE SECONDS START_UNIX_TIME

Worker processes take the requests of one Poisson process in turn, as those of a web
server do. A latency counts from the time at which its request was due.
"""

import itertools
import json
import multiprocessing
import os
import random
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../examples/python"))
from sign import AgentConnection

WORKER_COUNT = 8
WARMUP_S = 2


def measure_latencies(socket_path, key_ids, message_size, due_times):
    agent = AgentConnection(socket_path)
    latencies = []
    for due_time in due_times:
        key_id, message = random.choice(key_ids), random.randbytes(message_size)
        time.sleep(max(due_time - time.monotonic(), 0))
        agent.sign_message(key_id, message)
        latencies.append((due_time, time.monotonic() - due_time))
    return latencies


def run_load(socket_path, key_file, scheme, message_size, rate, duration_s, start_unix_time):
    with open(key_file) as lines:
        keys = [json.loads(line) for line in lines]
    key_ids = [key["key_id"] for key in keys if key["scheme"] == scheme]
    start_time = time.monotonic() + int(start_unix_time) - time.time() - WARMUP_S
    gaps = (random.expovariate(int(rate)) for _ in range(int(rate) * (WARMUP_S + int(duration_s))))
    due_times = list(itertools.accumulate(gaps, initial=start_time))
    tasks = [(socket_path, key_ids, int(message_size), due_times[i::WORKER_COUNT]) for i in range(WORKER_COUNT)]
    with multiprocessing.Pool(WORKER_COUNT) as pool:
        samples = itertools.chain(*pool.starmap(measure_latencies, tasks, chunksize=1))
    latencies = sorted(latency for due_time, latency in samples if due_time > start_time + WARMUP_S)
    print(json.dumps([round(1000 * latencies[int(fraction * len(latencies))], 2) for fraction in (0.5, 0.99)]))


if __name__ == "__main__":
    run_load(*sys.argv[1:])
