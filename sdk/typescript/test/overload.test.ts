import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { type DilmunError, MAX_BATCH_SIZE } from "../src/index.js";
import { assertRefusal, startCluster, waitUntil } from "./cluster.js";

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

test("a batch of the largest messages succeeds, and a failing ownerSigner fails its input only", async () => {
  const { id, publicKey } = await client.createKey("ed25519");
  const failure = new Error("the phone is off");
  const inputs = Array.from({ length: 100 }, (_, index) => ({
    keyId: id,
    message: randomBytes(64 << 10),
    ownerSigner: index === 1 ? () => Promise.reject(failure) : undefined,
  }));
  for (const [index, result] of (await client.signBatch(inputs)).entries()) {
    if (result.status === "fulfilled") assert.ok(ed25519.verify(result.value.bytes, inputs[index]!.message, publicKey));
    assert.equal(result.status === "rejected" && result.reason, index === 1 && failure);
  }
});

test("a flood gets signatures or overloaded with its delay, and the next call succeeds", async () => {
  const caller = await cluster.openClient();
  await Promise.all(createInputs(10).map(({ keyId, message }) => caller.sign(keyId, message)));
  const results = await Promise.allSettled(createInputs(5000).map(({ keyId, message }) => caller.sign(keyId, message)));
  const refusals = results.flatMap((result) => (result.status === "rejected" ? [result.reason as DilmunError] : []));
  assert.ok(refusals.length < results.length && refusals.every((error) => error.isRetryable));
  assert.ok(refusals.some(({ code, retryAfterMs }) => code === "overloaded" && retryAfterMs! > 0));
  await waitUntil(() => caller.sign(key.id, randomBytes(32)));
});
