/**
 * Sends open-loop load through this SDK. It takes a subset of the flags of `dilmun bench`, and writes the same series.
 * Arrivals are a Poisson process, and a latency counts from the time at which its request was due.
 *
 * @module
 */
import { execFile } from "node:child_process";
import { randomFillSync } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { parseArgs, promisify } from "node:util";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";
import { DilmunClient, DilmunError, MAX_BATCH_SIZE } from "../src/index.js";
import { parseKeyId } from "../src/key-id.js";

const MAX_BURST_SIZE = 256;
/** The time that the threads get to start and to connect their clients. */
const CONNECT_TIME_S = 3;

interface Sample {
  second: number;
  scheme: string;
  latencyMs: number;
  /** How late the generator sent the request. */
  sendDelayMs: number;
  errorCode?: string;
}

const { values: flags } = parseArgs({
  args: isMainThread ? process.argv.slice(2) : workerData.args,
  options: {
    profile: { type: "string", default: process.env.DILMUN_PROFILE ?? "" },
    /** The socket of an agent, in place of the profile. */
    agent: { type: "string" },
    "key-file": { type: "string", default: "keys.jsonl" },
    series: { type: "string" },
    rate: { type: "string", default: "100" },
    duration: { type: "string", default: "10s" },
    /** Steps of the form TIME:RATE, in which a rate holds until the next time. */
    schedule: { type: "string" },
    warmup: { type: "string", default: "0s" },
    /** The number of signatures before the warmup, with which V8 optimizes the client as in a long-running backend. */
    "compile-count": { type: "string", default: "0" },
    scheme: { type: "string" },
    "hot-key-rate": { type: "string", default: "0" },
    "message-bytes": { type: "string", default: "200" },
    /** The number of SDK clients, and of the threads that run them. */
    clients: { type: "string", default: "1" },
    threads: { type: "string", default: "1" },
    "start-at": { type: "string" },
    fault: { type: "string" },
    kill: { type: "string" },
    "kill-at": { type: "string" },
    "fault-duration": { type: "string" },
    // These have no effect.
    json: { type: "boolean" },
    "generator-index": { type: "string" },
  },
});
const threadCount = Number(flags.threads);

/** Yields the times of one thread's requests in ms, which are negative during the warmup. */
function* listArrivals(): Generator<{ timeMs: number; isHot: boolean }> {
  const steps = (flags.schedule ?? `0s:${flags.rate},${flags.duration}:0`).split(",").map((step) => step.split(":"));
  steps.unshift([`-${flags.warmup}`, steps[0]![1]!]);
  const hotRate = Number(flags["hot-key-rate"]);
  for (const [index, [startTime, baseRate]] of steps.slice(0, -1).entries()) {
    const rate = Number(baseRate) + hotRate;
    const endMs = parseFloat(steps[index + 1]![0]!) * 1000;
    let timeMs = parseFloat(startTime!) * 1000;
    while ((timeMs -= (Math.log(1 - Math.random()) * 1000 * threadCount) / rate) < endMs)
      yield { timeMs, isHot: Math.random() * rate < hotRate };
  }
}

/**
 * A timer is up to 1 ms late, which would count as latency, so a single thread polls the event loop for
 * the last 2 ms. Several would leave no CPU to the threads of the compiler and the garbage collector.
 */
async function waitUntilTime(timeMs: number): Promise<void> {
  if (threadCount > 1 && timeMs > performance.now()) return sleep(timeMs - performance.now());
  if (timeMs - performance.now() > 3) await sleep(timeMs - performance.now() - 2);
  do await setImmediate();
  while (performance.now() < timeMs);
}

async function sendLoad(startUnixMs: number): Promise<Sample[]> {
  const allKeys = readFileSync(flags["key-file"], "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line).key_id as string)
    .map((id) => ({ id, scheme: parseKeyId(id).scheme }));
  const keys = allKeys.filter(({ scheme }) => scheme === (flags.scheme ?? scheme));
  const openClient = () => (flags.agent ? DilmunClient.openAgent(flags.agent) : DilmunClient.open(flags.profile));
  const clients = await Promise.all(Array.from({ length: Math.ceil(Number(flags.clients) / threadCount) }, openClient));
  const selectRandom = <Item>(items: Item[]) => items[Math.floor(Math.random() * items.length)]!;
  const message = new Uint8Array(Math.max(Number(flags["message-bytes"]), 32));
  const startMs = startUnixMs - performance.timeOrigin;
  const signMessage = (client: DilmunClient, { id, scheme }: (typeof keys)[number]) =>
    client.sign(id, scheme === "ed25519" ? message : message.subarray(0, 32));
  // A client connects to all members at its second signature. These do so in turn, before the run.
  for (const client of [...clients, ...clients]) await signMessage(client, selectRandom(keys)).catch(() => undefined);
  const input = { keyId: allKeys.find(({ scheme }) => scheme !== "ecdsa-secp256k1")?.id!, message: new Uint8Array(32) };
  for (let count = 0; count < Number(flags["compile-count"]); count += MAX_BATCH_SIZE)
    await clients[0]!.signBatch(Array(MAX_BATCH_SIZE).fill(input));
  const samples: Sample[] = [];
  let overdueCount = 0;
  const calls = new Set<Promise<unknown>>();
  for (const { timeMs, isHot } of listArrivals()) {
    const key = isHot ? keys[0]! : selectRandom(keys);
    randomFillSync(message, 0, 32);
    // A thread that is behind sends the overdue requests in bursts, as a server reads them.
    if (startMs + timeMs > performance.now() || ++overdueCount % MAX_BURST_SIZE === 0)
      await waitUntilTime(startMs + timeMs);
    const sendDelayMs = performance.now() - startMs - timeMs;
    const recordSample = (errorCode?: string) => {
      calls.delete(call);
      const latencyMs = performance.now() - startMs - timeMs;
      const second = Math.floor(timeMs / 1000);
      if (second >= 0) samples.push({ second, scheme: isHot ? "hot" : key.scheme, latencyMs, sendDelayMs, errorCode });
    };
    const call: Promise<unknown> = signMessage(selectRandom(clients), key).then(
      () => recordSample(),
      (error) => recordSample(error instanceof DilmunError ? error.code : String(error)),
    );
    calls.add(call);
  }
  await Promise.all(calls);
  for (const client of clients) client.close();
  return samples;
}

/** A refusal counts as an infinite latency. */
function summarizeSamples(samples: Sample[]) {
  const latencies = Float64Array.from(samples, ({ errorCode, latencyMs }) => (errorCode ? 1e12 : latencyMs)).sort();
  const sendDelays = Float64Array.from(samples, ({ sendDelayMs }) => sendDelayMs).sort();
  const getQuantile = (values: Float64Array, fraction: number) =>
    Number(values[Math.floor(fraction * values.length)]?.toFixed(2));
  const count = samples.filter(({ errorCode }) => !errorCode).length;
  return {
    count,
    refused_count: samples.length - count,
    p50_ms: getQuantile(latencies, 0.5),
    p99_ms: getQuantile(latencies, 0.99),
    send_delay_p99_ms: getQuantile(sendDelays, 0.99),
  };
}

function mapGroups<Result>(samples: Sample[], field: keyof Sample, getResult: (group: Sample[]) => Result) {
  const names = new Set(samples.flatMap((sample) => sample[field] ?? []));
  return Object.fromEntries(
    [...names].map((name) => [name, getResult(samples.filter((sample) => sample[field] === name))]),
  );
}

/** Has `dilmun bench`, which DILMUN names, apply the fault and send nothing. */
function applyFault(startUnixMs: number): Promise<unknown> {
  const names = ["profile", "key-file", "duration", "fault", "kill", "kill-at", "fault-duration"] as const;
  const args = [
    "bench",
    "--rate=0",
    `--start-at=${startUnixMs / 1000}`,
    ...names.map((name) => `--${name}=${flags[name]}`),
  ];
  return promisify(execFile)(process.env.DILMUN ?? "dilmun", args);
}

if (isMainThread) {
  const startUnixMs =
    1000 * Number(flags["start-at"] ?? Math.ceil(Date.now() / 1000 + CONNECT_TIME_S + parseFloat(flags.warmup)));
  const fault = flags.fault && applyFault(startUnixMs);
  const runThread = () =>
    new Promise<Sample[]>((resolve, reject) =>
      new Worker(new URL(import.meta.url), { workerData: { args: process.argv.slice(2), startUnixMs } })
        .on("message", resolve)
        .on("error", reject),
    );
  const samples = (await Promise.all(Array.from({ length: threadCount }, runThread))).flat();
  await fault;
  const series = Object.entries(mapGroups(samples, "second", summarizeSamples)).map(([second, summary]) =>
    JSON.stringify({ second: Number(second), ...summary }),
  );
  if (flags.series) writeFileSync(flags.series, series.join("\n"));
  const refusals = mapGroups(samples, "errorCode", (group) => group.length);
  const schemes = mapGroups(samples, "scheme", summarizeSamples);
  const { count, send_delay_p99_ms } = summarizeSamples(samples);
  console.log(JSON.stringify({ sign_count: count, send_delay_p99_ms, refusals, schemes, classes: {} }));
} else {
  parentPort!.postMessage(await sendLoad(workerData.startUnixMs));
}
