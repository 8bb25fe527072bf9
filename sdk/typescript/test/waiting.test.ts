import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { getEventListeners, once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DilmunClient, type OwnerSigner, createOwnerSigner, encodeOwner } from "../src/index.js";
import { assertRefusal, pauseProcess, startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster();
const client = await cluster.openClient();
const { publicKey, privateKey } = generateKeyPairSync("ed25519");
const ownerSigner = createOwnerSigner(privateKey);
const { id: keyId } = await client.createKey("ed25519");
const { id: ownedKeyId } = await client.createKey("ed25519", { owner: encodeOwner(publicKey), ownerType: "ed25519" });
const message = new Uint8Array(1);

function blockEventLoop(durationMs: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs);
}

function listStatuses(results: PromiseSettledResult<unknown>[]): string[] {
  return results.map((result) => ("reason" in result ? String(result.reason.code) : result.status));
}

test("synchronous work before a request is written does not count toward its timeout", async () => {
  await client.sign(keyId, message);
  const batch = client.signBatch(Array(64).fill({ keyId, message }));
  const call = client.sign(keyId, message);
  for (let index = 0; index < 30; index++) await undefined;
  blockEventLoop(2000);
  assert.deepEqual(listStatuses(await batch), Array(64).fill("fulfilled"));
  await call;
});

test("synchronous work while a large batch is being written does not fail its probe", async () => {
  const batch = client.signBatch(Array(60).fill({ keyId, message: new Uint8Array(64 << 10) }));
  setImmediate(blockEventLoop, 2000);
  assert.deepEqual(listStatuses(await batch), Array(60).fill("fulfilled"));
});

test("an approved input is signed while another awaits its owner", { timeout: 30_000 }, async () => {
  const { id } = await client.createKey("ed25519", { owner: encodeOwner(publicKey), ownerType: "ed25519" });
  const countSignatures = async () => {
    const metrics = await (await fetch(`http://${address}/metrics`)).text();
    return Number(/requests_total{.*SignBatchInput.*} (\d+)/.exec(metrics)?.[1] ?? 0);
  };
  const agent = await cluster.startAgent(join(cluster.root, "batch/socket"), "--admin-listen=127.0.0.1:0", "--json");
  const address = JSON.parse(agent.stdout.read()).admin_address;
  const caller = await DilmunClient.openAgent(join(cluster.root, "batch/socket"));
  const slowSigner: OwnerSigner = async (statement) => {
    for (let attempt = 0; (await countSignatures()) === 0; attempt++, await sleep(50)) assert.ok(attempt < 200);
    return ownerSigner(statement);
  };
  const results = await caller.signBatch([
    { keyId: id, message, ownerSigner: slowSigner },
    { keyId: ownedKeyId, message, ownerSigner },
  ]);
  agent.kill("SIGKILL");
  assert.deepEqual(listStatuses(results), ["fulfilled", "fulfilled"]);
});

test("an oversized owner signature fails only its input", async () => {
  const results = await client.signBatch([
    { keyId: ownedKeyId, message, ownerSigner: () => new Uint8Array(5 << 20) },
    { keyId: ownedKeyId, message, ownerSigner },
  ]);
  assert.deepEqual(listStatuses(results), ["invalid_argument", "fulfilled"]);
});

test("concurrent calls add one listener to their signal", async () => {
  const { signal } = new AbortController();
  const calls = Array.from({ length: 20 }, () => client.sign(ownedKeyId, message, { ownerSigner, signal }));
  assert.equal(getEventListeners(signal, "abort").length, 1);
  await Promise.all(calls);
  assert.equal(getEventListeners(signal, "abort").length, 0);
});

test("the wait for the agent's identity counts toward the timeout of a signature", async (context) => {
  const socketPath = join(cluster.root, "identity/socket");
  const agent = await cluster.startAgent(socketPath);
  context.after(() => agent.kill("SIGKILL"));
  const caller = await DilmunClient.openAgent(socketPath, { timeoutMs: 3000 });
  await pauseProcess(agent.pid!);
  const pausingSigner: OwnerSigner = (statement) => pauseProcess(agent.pid!).then(() => ownerSigner(statement));
  const startMs = performance.now();
  setTimeout(() => agent.kill("SIGCONT"), 2000);
  await assertRefusal(caller.sign(ownedKeyId, message, { ownerSigner: pausingSigner }), "unavailable");
  assert.ok(performance.now() - startMs < 4500, "the call took both timeouts, which is 5,000 ms");
});

test("calls go to the successor while a terminated agent finishes its own", async (context) => {
  const socketPath = join(cluster.root, "restart/socket");
  const agent = await cluster.startAgent(socketPath, "--timeout=30s");
  const exit = once(agent, "exit");
  const caller = await DilmunClient.openAgent(socketPath, { timeoutMs: 30_000 });
  context.after(() => cluster.signalNodes("SIGCONT", [0, 1, 2, 3]));
  await cluster.signalNodes("SIGSTOP", [0, 1, 2, 3]);
  const runningCreation = caller.createKey("ed25519");
  runningCreation.catch(() => {});
  // The agent reads in order, so this refusal shows that it has read the creation.
  const callAgent = () => assertRefusal(caller.findKey("ed25519", "a b\n"), "invalid_argument");
  await callAgent();
  agent.kill();
  await waitUntil(() => assert.rejects(DilmunClient.openAgent(socketPath, { timeoutMs: 100 })));
  const unreadCreation = caller.createKey("ed25519");
  unreadCreation.catch(() => {});
  const successor = await cluster.startAgent(socketPath, "--timeout=30s");
  context.after(() => successor.kill("SIGKILL"));
  await callAgent();
  await cluster.signalNodes("SIGCONT", [0, 1, 2, 3]);
  await unreadCreation;
  await runningCreation;
  assert.deepEqual(await exit, [0, null]);
});

test("an input that waited for an earlier one does not wait for a quorum again", async (context) => {
  context.after(() => cluster.signalNodes("SIGCONT", [0, 1, 2, 3]));
  await cluster.signalNodes("SIGSTOP", [0, 1, 2, 3]);
  const slowSigner: OwnerSigner = (statement) => sleep(200).then(() => ownerSigner(statement));
  const startMs = performance.now();
  const results = await client.signBatch([
    { keyId: ownedKeyId, message, ownerSigner },
    { keyId: ownedKeyId, message, ownerSigner: slowSigner },
  ]);
  assert.deepEqual(listStatuses(results), ["no_quorum", "no_quorum"]);
  assert.ok(performance.now() - startMs < 3000);
});
