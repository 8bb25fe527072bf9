import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { test } from "node:test";
import { Psbt, payments } from "bitcoinjs-lib";
import { createBitcoinSigner } from "../src/bitcoin.js";
import {
  MAX_SESSION_LIFETIME_MS,
  type OwnerSigner,
  createOwnerSigner,
  createSessionSigner,
  encodeOwner,
} from "../src/index.js";
import { assertRefusal, startCluster } from "./cluster.js";

const client = await (await startCluster()).openClient();
const ownerKeys = generateKeyPairSync("ed25519");
const sessionKeys = generateKeyPairSync("ec", { namedCurve: "P-256" });
const sessionPublicKey = encodeOwner(sessionKeys.publicKey);
let promptCount = 0;
const ownerSigner: OwnerSigner = (statement) => (promptCount++, createOwnerSigner(ownerKeys.privateKey)(statement));
const owner = encodeOwner(ownerKeys.publicKey);
const key = await client.createKey("ecdsa-secp256k1", { owner, ownerType: "ed25519" });
const digest = new Uint8Array(32).fill(1);

async function startSession() {
  const certificate = await client.delegate(key.id, sessionPublicKey, 3_600_000, { ownerSigner });
  return { ownerSigner: createSessionSigner(certificate, createOwnerSigner(sessionKeys.privateKey)) };
}

test("a PSBT with 200 inputs takes one prompt of the owner", async () => {
  const signer = createBitcoinSigner(client, key, await startSession());
  const script = payments.p2wpkh({ pubkey: signer.publicKey }).output!;
  const psbt = new Psbt().addOutput({ script, value: 1_990_000n });
  for (let index = 0; index < 200; index++)
    psbt.addInput({ hash: "11".repeat(32), index, witnessUtxo: { script, value: 10_000n } });
  await Promise.all(psbt.data.inputs.map((_, index) => psbt.signInputAsync(index, signer)));
  assert.equal(psbt.finalizeAllInputs().extractTransaction().ins.length, 200);
  assert.equal(promptCount, 1);
});

test("a session key changes nothing, and signs nothing after the revocation", async () => {
  const session = await startSession();
  const newOwnerSigner = createOwnerSigner(sessionKeys.privateKey);
  await assertRefusal(client.setOwner(key.id, sessionPublicKey, { ...session, newOwnerSigner }), "permission_denied");
  await assertRefusal(client.revokeSessions(key.id, session), "permission_denied", /may only sign/);
  await client.sign(key.id, digest, session);
  await client.revokeSessions(key.id, { ownerSigner });
  await assertRefusal(client.sign(key.id, digest, session), "permission_denied", /have ended/);
  await client.sign(key.id, digest, await startSession());
  await assertRefusal(client.delegate(key.id, sessionPublicKey, 31 * 86_400_000, { ownerSigner }), "invalid_argument");
});

test("a session of the longest lifetime signs although the client's clock is ahead", async (context) => {
  const readSystemTime = Date.now;
  const clock = context.mock.method(Date, "now", () => readSystemTime() + 120_000);
  const certificate = await client.delegate(key.id, sessionPublicKey, MAX_SESSION_LIFETIME_MS, { ownerSigner });
  clock.mock.restore();
  const sessionSigner = createSessionSigner(certificate, createOwnerSigner(sessionKeys.privateKey));
  assert.ok(await client.sign(key.id, digest, { ownerSigner: sessionSigner }));
});
