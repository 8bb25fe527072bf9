import assert from "node:assert/strict";
import { generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import { join } from "node:path";
import { after, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { schnorr, secp256k1 } from "@noble/curves/secp256k1.js";
import { DilmunClient, createOwnerSigner, encodeOwner } from "../src/index.js";
import { SCHEMES, SHARD_SIZE, assertRefusal, pauseProcess, startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster();
const socketPath = join(cluster.root, "agent/socket");
let agent = await cluster.startAgent(socketPath);
after(() => agent.kill("SIGKILL"));
const client = await DilmunClient.openAgent(socketPath);
const directClient = await cluster.openClient();
const [edKey, schnorrKey, ecdsaKey] = await Promise.all(SCHEMES.map((scheme) => client.createKey(scheme)));
const digest = randomBytes(32);

test("every scheme signs through the agent, with derivation and the largest message", async () => {
  const message = randomBytes(64 << 10);
  assert.ok(ed25519.verify((await client.sign(edKey!.id, message)).bytes, message, edKey!.publicKey));
  const derivation = { path: [0, 5], taproot: true };
  const { bytes, publicKey } = await client.sign(schnorrKey!.id, digest, derivation);
  assert.deepEqual(publicKey, (await directClient.getKey(schnorrKey!.id)).derivePublicKey(derivation));
  assert.deepEqual(publicKey, schnorrKey!.derivePublicKey(derivation));
  assert.ok(schnorr.verify(bytes, digest, publicKey));
  const signatures = await Promise.all(Array.from({ length: 220 }, () => client.sign(ecdsaKey!.id, digest)));
  for (const { bytes, recoveryId } of signatures.slice(0, 8)) {
    const recovered = secp256k1.Signature.fromBytes(bytes).addRecoveryBit(recoveryId).recoverPublicKey(digest);
    assert.deepEqual(recovered.toBytes(true), ecdsaKey!.publicKey);
  }
});

test("a request ID names the same keys with and without the agent, and a list has them", async () => {
  const createIds = async (caller: DilmunClient) =>
    (await caller.createKeys("ed25519", SHARD_SIZE + 1, { requestId: "shared" })).map(({ id }) => id);
  const ids = await createIds(client);
  assert.deepEqual(await createIds(directClient), ids);
  await assert.rejects(client.createKey("bip340", { requestId: "shared" }), { code: "conflict", outcome: "rejected" });
  await waitUntil(async () => {
    const listed = new Set<string>();
    for await (const key of client.listKeys({ pageSize: 5 })) listed.add(key.id);
    assert.deepEqual(listed, new Set([...ids, edKey!.id, schnorrKey!.id, ecdsaKey!.id]));
  });
});

test("owner signatures pass through the agent", async () => {
  const [first, second] = [generateKeyPairSync("ed25519"), generateKeyPairSync("ec", { namedCurve: "P-256" })];
  const [ownerSigner, newOwnerSigner] = [createOwnerSigner(first.privateKey), createOwnerSigner(second.privateKey)];
  const { id, publicKey } = await client.createKey("ed25519", {
    owner: encodeOwner(first.publicKey),
    ownerType: "ed25519",
  });
  await assertRefusal(client.sign(id, digest), "permission_denied");
  assert.ok(ed25519.verify((await client.sign(id, digest, { ownerSigner })).bytes, digest, publicKey));
  const transferred = await client.setOwner(id, encodeOwner(second.publicKey), { ownerSigner, newOwnerSigner });
  assert.equal(transferred.ownerType, "p256");
  await assert.rejects(client.scheduleDeletion(id, 600_000, { ownerSigner }), { outcome: "rejected" });
  assert.equal((await client.scheduleDeletion(id, 600_000, { ownerSigner: newOwnerSigner })).state, "pending_deletion");
});

test("a call waits for an agent that was killed and restarts", async () => {
  const caller = await DilmunClient.openAgent(socketPath, { timeoutMs: 30_000 });
  await pauseProcess(agent.pid!);
  const calls = Promise.all([
    caller.sign(edKey!.id, digest),
    caller.refreshKey(edKey!.id),
    assert.rejects(caller.createKey("ed25519"), { code: "unavailable", outcome: "unknown" }),
  ]);
  await assertRefusal(client.sign(edKey!.id, digest), "unavailable", /no answer within the timeout/);
  agent.kill("SIGKILL");
  await once(agent, "exit");
  agent = await cluster.startAgent(socketPath);
  assert.ok(ed25519.verify((await calls)[0].bytes, digest, edKey!.publicKey));
});

test("a live client follows an agent that restarts with another credential", async () => {
  const directory = join(cluster.root, "second");
  await cluster.runCommand("credential", "add", "second", "--role=create,sign,read,operate", "--out", directory);
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const caller = await DilmunClient.openAgent(`unix://${socketPath}`, { timeoutMs: 30_000 });
  const { id } = await caller.createKey("ed25519", { owner: encodeOwner(publicKey), ownerType: "ed25519" });
  agent.kill();
  assert.deepEqual(await once(agent, "exit"), [0, null]);
  agent = await cluster.startAgent(`unix://${socketPath}`, "--profile", join(directory, "profile.json"));
  await caller.sign(id, digest, { ownerSigner: createOwnerSigner(privateKey) });
  assert.equal((await caller.disableKey(id)).state, "disabled");
  assert.equal((await caller.getKey(id)).state, "disabled");
});

test("errors name a missing agent or quorum, and an abort or close ends a call", async (context) => {
  const absentPath = join(cluster.root, "absent");
  await assertRefusal(DilmunClient.openAgent(absentPath, { timeoutMs: 100 }), "unavailable", /ENOENT.*dilmun agent/);
  const caller = await DilmunClient.openAgent(socketPath, { timeoutMs: 30_000 });
  context.after(() => cluster.signalNodes("SIGCONT", [0, 1, 2, 3]));
  await cluster.signalNodes("SIGSTOP", [0, 1, 2, 3]);
  await Promise.all([
    assertRefusal(caller.sign(edKey!.id, digest), "no_quorum"),
    assertRefusal(caller.getKey(edKey!.id), "no_quorum"),
    assert.rejects(caller.enableKey(edKey!.id), { code: "no_quorum", outcome: "unknown" }),
  ]);
  const closedCall = caller.sign(edKey!.id, digest);
  await assert.rejects(caller.sign(edKey!.id, digest, { signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
  caller.close();
  await assertRefusal(closedCall, "invalid_argument", /closed/);
});
