import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import { ErrorDetailSchema } from "../src/generated/dilmun/v1/keys_pb.js";
import { MAX_BATCH_SIZE, loadProfile } from "../src/index.js";
import { Router } from "../src/router.js";
import { OVERLOAD_HISTORY_MS } from "../src/throttle.js";
import { assertRefusal, startCluster } from "./cluster.js";

const cluster = await startCluster();
const client = await cluster.openClient();
const key = await client.createKey("ecdsa-secp256k1");
const createInputs = (length: number) => Array.from({ length }, () => ({ keyId: key.id, message: randomBytes(32) }));

test("a batch of the largest size succeeds whole, in order", async () => {
  const inputs = createInputs(MAX_BATCH_SIZE);
  for (const [index, result] of (await client.signBatch(inputs)).entries()) {
    if (result.status === "rejected") throw result.reason;
    assert.ok(secp256k1.verify(result.value.bytes, inputs[index]!.message, key.publicKey, { prehash: false }));
  }
});

test("220 concurrent ECDSA signatures of a new client succeed", async () => {
  const caller = await cluster.openClient();
  await Promise.all(createInputs(220).map(({ keyId, message }) => caller.sign(keyId, message)));
});

test("an input fails by itself, but an invalid one or an abort ends the batch", async () => {
  const disabled = await client.disableKey((await client.createKey("ed25519")).id);
  const results = await client.signBatch([{ keyId: disabled.id, message: randomBytes(1) }, ...createInputs(1)]);
  assert.deepEqual(
    results.map((result) => (result.status === "rejected" ? result.reason.code : "ok")),
    ["key_disabled", "ok"],
  );
  await assertRefusal(client.signBatch([]), "invalid_argument", /1 to 256/);
  await assertRefusal(client.signBatch(createInputs(MAX_BATCH_SIZE + 1)), "invalid_argument", /1 to 256/);
  const invalid = { keyId: key.id, message: randomBytes(31) };
  await assertRefusal(client.signBatch([...createInputs(1), invalid]), "invalid_argument", /^inputs\[1\]: message/);
  await assert.rejects(client.signBatch(createInputs(100), { signal: AbortSignal.timeout(1) }), {
    name: "TimeoutError",
  });
});

test("each attempt carries the remaining time, and a late one is cancelled", async () => {
  const attempts: { timeoutMs: number; signal: AbortSignal }[] = [];
  const stallFirstAttempt: Interceptor = (next) => async (request) => {
    const { header, signal } = request;
    if (attempts.push({ timeoutMs: Number(header.get("Connect-Timeout-Ms")), signal }) === 1)
      await sleep(60_000, undefined, { signal });
    return next(request);
  };
  const caller = await cluster.openClient({ timeoutMs: 10_000, interceptors: [stallFirstAttempt] });
  await caller.sign(key.id, randomBytes(32));
  const [first, second] = attempts;
  assert.ok(first!.timeoutMs <= 10_000 && 0 < second!.timeoutMs && second!.timeoutMs < first!.timeoutMs - 200);
  assert.ok(first!.signal.aborted);
});

test("overloaded keeps its delay, for which the client pauses after 4 refusals", async () => {
  let attemptCount = 0;
  const refuseAttempt: Interceptor = () => async () => {
    attemptCount++;
    const value = { code: "overloaded", retryAfterMs: 1500 };
    throw new ConnectError("scripted", Code.ResourceExhausted, {}, [{ desc: ErrorDetailSchema, value }]);
  };
  const caller = await cluster.openClient({ interceptors: [refuseAttempt] });
  for (let i = 0; i < 4; i++)
    await assert.rejects(caller.sign(key.id, randomBytes(32)), { code: "overloaded", retryAfterMs: 1500 });
  const pausedCall = caller.sign(key.id, randomBytes(32), { signal: AbortSignal.timeout(50) });
  await assert.rejects(pausedCall, { name: "TimeoutError" });
  // The initial budget pays for 3 further attempts.
  assert.equal(attemptCount, 4 + 3);
});

test("a client opens no connection at a refusal, but leaves a member that gives it no signatures", async (context) => {
  const urls: string[] = [];
  const refuseAtFirstMember: Interceptor = (next) => async (request) => {
    if (urls.push(request.url) === 1 || request.url !== urls[0]) return next(request);
    const value = { code: "overloaded", retryAfterMs: 100 };
    throw new ConnectError("scripted", Code.ResourceExhausted, {}, [{ desc: ErrorDetailSchema, value }]);
  };
  const caller = await cluster.openClient({ interceptors: [refuseAtFirstMember] });
  // On a busy machine the first call may fail over, and so open a second connection.
  await caller.sign(key.id, randomBytes(32));
  if (urls.length === 1) {
    await assertRefusal(caller.sign(key.id, randomBytes(32)), "overloaded");
    assert.deepEqual(urls, [urls[0], urls[0]]);
  }
  const getTimeMs = performance.now.bind(performance);
  context.mock.method(performance, "now", () => getTimeMs() + OVERLOAD_HISTORY_MS);
  await caller.sign(key.id, randomBytes(32));
});

test("a client prefers its one connection until it has had 64 successes", async () => {
  const profile = await loadProfile(cluster.profilePath);
  const router = new Router(profile, 1900, []);
  router.adoptTopology(profile.topologyDocument!);
  const countFirstMembers = () => new Set(Array.from({ length: 500 }, () => router.listMembers(0)[0])).size;
  const [connected] = router.listMembers(0);
  await connected!.cluster.probe({});
  for (let i = 0; i < 63; i++) connected!.recordSuccess();
  const lightCount = countFirstMembers();
  connected!.recordSuccess();
  assert.deepEqual([lightCount, countFirstMembers()], [1, 7]);
  router.close();
});
