// These tests find processes in /proc, and so need Linux.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile, readdir } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { DilmunClient, loadProfile } from "../src/index.js";
import { assertRefusal, pauseProcess, startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster();
const profile = await loadProfile(cluster.profilePath);
const key = await (await cluster.openClient()).createKey("ed25519");
const message = randomBytes(32);
const readProcessFile = (pid: number | string, name: string) =>
  readFile(`/proc/${pid}/${name}`, "utf8").catch(() => "");

/** Returns the IDs of the running agents of a process. */
async function listAgents(parentPid = process.pid): Promise<number[]> {
  const pattern = new RegExp(`^\\d+ \\(dilmun-agent.*\\) [^Z] ${parentPid} `);
  const states = await Promise.all((await readdir("/proc")).map((pid) => readProcessFile(pid, "stat")));
  return states.filter((state) => pattern.test(state)).map((state) => parseInt(state));
}

async function openClientWithPid(timeoutMs = 30_000) {
  const knownPids = await listAgents();
  const client = await cluster.openClient({ timeoutMs }, profile);
  return { client, pid: (await listAgents()).find((pid) => !knownPids.includes(pid))! };
}

function waitForExit(pid: number): Promise<void> {
  return waitUntil(async () => assert.doesNotMatch(await readProcessFile(pid, "stat"), /\) [^Z] /));
}

test("a killed agent is restarted, and only a call that cannot be repeated fails", async () => {
  const { client, pid } = await openClientWithPid();
  await pauseProcess(pid);
  const calls = Promise.all([
    client.sign(key.id, message),
    client.createKey("ed25519", { label: "repeated" }),
    assert.rejects(client.createKey("ed25519"), { code: "unavailable", outcome: "unknown", message: /SIGKILL/ }),
  ]);
  process.kill(pid, "SIGKILL");
  assert.ok(ed25519.verify((await calls)[0].bytes, message, key.publicKey));
});

test("the key is in neither the arguments nor the environment, a terminal's signals are ignored, and close ends the agent", async () => {
  const { client, pid } = await openClientWithPid();
  assert.match(await readProcessFile(pid, "cmdline"), /^[^\0]+\0$/);
  const environment = (await readProcessFile(pid, "environ")).split("\0").filter(Boolean);
  assert.deepEqual(
    environment.sort(),
    Object.entries(process.env)
      .map(([name, value]) => `${name}=${value}`)
      .sort(),
  );
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.kill(pid, signal);
  await client.createKey("ed25519");
  assert.ok((await listAgents()).includes(pid));
  client.close();
  await waitForExit(pid);
  await assertRefusal(client.sign(key.id, message), "invalid_argument", /closed/);
});

test("an agent ends with a parent that is killed, also while it waits for a seed", async (context) => {
  const silentSeed = createServer((socket) => socket.on("error", () => {}).unref()).listen(0, "127.0.0.1");
  context.after(() => silentSeed.close());
  await once(silentSeed, "listening");
  const seeds = [{ node: 0, address: `127.0.0.1:${(silentSeed.address() as AddressInfo).port}` }];
  for (const override of [{}, { topologyDocument: null, seeds }]) {
    const program = `
      import { DilmunClient, loadProfile } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
      const profile = { ...(await loadProfile(${JSON.stringify(cluster.profilePath)})), ...${JSON.stringify(override)} };
      await DilmunClient.open(profile, { timeoutMs: 120_000 });
      console.log("open");
      setInterval(() => {}, 1000);`;
    const parent = spawn(process.execPath, ["--input-type=module", "--eval", program]);
    context.after(() => parent.kill("SIGKILL"));
    await ("seeds" in override ? once(silentSeed, "connection") : once(parent.stdout, "data"));
    const [pid] = await listAgents(parent.pid);
    assert.ok(pid);
    parent.kill("SIGKILL");
    await waitForExit(pid);
  }
});

test("a blocked event loop fails no call that the agent has answered", async () => {
  const { client } = await openClientWithPid(1900);
  await client.sign(key.id, message);
  const call = client.sign(key.id, message);
  await new Promise(setImmediate);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
  await call;
});

test("a binary that is missing or that exits is named", async (context) => {
  context.after(() => delete process.env.DILMUN_AGENT_BINARY);
  for (const [binary, problem] of [
    ["/absent/agent", /absent\/agent.*ENOENT/],
    ["/bin/false", /exit code 1/],
  ] as const) {
    process.env.DILMUN_AGENT_BINARY = binary;
    await assertRefusal(DilmunClient.open(profile), "unavailable", problem);
  }
});

test("a call is refused at once while earlier ones wait for the agent to read them", async () => {
  const { client, pid } = await openClientWithPid(8000);
  await pauseProcess(pid);
  // These requests exceed the kernel's buffer.
  const earlierCalls = Promise.all(Array.from({ length: 32 }, () => client.sign(key.id, new Uint8Array(32 << 10))));
  // The limit is a quarter of the timeout, from the end of this turn of the event loop.
  await sleep(1);
  await sleep(2100);
  await assertRefusal(client.sign(key.id, message), "overloaded", /has not read/);
  process.kill(pid, "SIGCONT");
  await earlierCalls;
  await client.sign(key.id, message);
});

// This test stops the cluster, so it is the last.
test("a restarted agent has the topology that its predecessor had reached", async () => {
  const { client, pid } = await openClientWithPid(1900);
  await cluster.runClusterCommand("up", "--nodes=14");
  const { id } = await client.createKey("ed25519", { group: 1 });
  await cluster.runClusterCommand("down");
  process.kill(pid, "SIGKILL");
  await waitForExit(pid);
  // With the profile's topology, the error would be key_not_found.
  await waitUntil(() => assertRefusal(client.sign(id, message), "no_quorum"));
});
