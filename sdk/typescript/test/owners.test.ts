import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { join } from "node:path";
import { test } from "node:test";
import {
  DilmunClient,
  createOwnerSigner,
  decodeOwnerSet,
  encodeOwner,
  encodeOwnerSet,
  encodePasskey,
} from "../src/index.js";
import { assertRefusal, startCluster } from "./cluster.js";

const cluster = await startCluster();
const message = new TextEncoder().encode("hello");
const delayMs = 3_600_000;
const computeHash = (data: Uint8Array | string) => createHash("sha256").update(data).digest();

function generateOwner() {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  return { owner: encodeOwner(publicKey), ownerSigner: createOwnerSigner(privateKey) };
}

/** Returns a software authenticator. */
function generatePasskey() {
  const { publicKey, privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const [relyingPartyId, origin] = ["example.com", "https://wallet.example.com"];
  function ownerSigner(statement: Uint8Array) {
    const challenge = computeHash(statement).toString("base64url");
    const clientData = Buffer.from(JSON.stringify({ type: "webauthn.get", challenge, origin }));
    const authenticatorData = Buffer.from([...computeHash(relyingPartyId), 0x05, 0, 0, 0, 0]);
    const signature = sign("sha256", Buffer.concat([authenticatorData, computeHash(clientData)]), privateKey);
    const response = {
      clientDataJSON: clientData.toString("base64url"),
      authenticatorData: authenticatorData.toString("base64url"),
      signature: signature.toString("base64url"),
    };
    return Buffer.from(JSON.stringify(response));
  }
  return { owner: encodePasskey({ publicKey, relyingPartyId, origin }), ownerSigner };
}

async function checkOwnerSet(vault: DilmunClient) {
  const [phone, laptop, backup, tablet] = [generatePasskey(), generateOwner(), generateOwner(), generatePasskey()];
  const recovery = { owner: backup.owner, delayMs };
  const { id, ownerType } = await vault.createKey("ed25519", {
    owner: encodeOwnerSet({ owners: [phone.owner, laptop.owner], recovery }),
  });
  assert.equal(ownerType, "set");
  for (const { ownerSigner } of [phone, laptop]) await vault.sign(id, message, { ownerSigner });
  await assertRefusal(vault.sign(id, message, { ownerSigner: backup.ownerSigner }), "permission_denied");

  const earliestMs = Date.now() + delayMs;
  await vault.startRecovery(id, tablet.owner, { ownerSigner: backup.ownerSigner, newOwnerSigner: tablet.ownerSigner });
  const pending = await vault.getKey(id);
  assert.ok(pending.isConfirmed && pending.recovery!.recoverAt.getTime() >= earliestMs);
  assert.deepEqual(decodeOwnerSet(pending.recovery!.owner), { owners: [tablet.owner], recovery });
  await assertRefusal(vault.cancelRecovery(id, { ownerSigner: tablet.ownerSigner }), "permission_denied");
  assert.equal((await vault.cancelRecovery(id, { ownerSigner: phone.ownerSigner })).recovery, undefined);

  const paper = generateOwner();
  const set = { owners: [phone.owner, tablet.owner], recovery: { owner: paper.owner, delayMs } };
  const { ownerSigner } = phone;
  await assertRefusal(
    vault.setOwner(id, encodeOwnerSet(set), { ownerSigner, newOwnerSigner: [] }),
    "permission_denied",
  );
  const newOwnerSigner = [paper.ownerSigner, tablet.ownerSigner];
  const changed = await vault.setOwner(id, encodeOwnerSet(set), { ownerSigner, newOwnerSigner });
  assert.deepEqual(decodeOwnerSet(changed.owner!), set);
  const options = { ownerSigner, newOwnerSigner: [] };
  await assert.rejects(vault.setOwner(id, phone.owner, options), { outcome: "rejected", message: /recovery/ });
  assert.equal((await vault.setOwner(id, phone.owner, { ...options, removeRecoveryOwner: true })).ownerType, "passkey");
}

test("any owner of a set signs, and cancels a recovery", async () => checkOwnerSet(await cluster.openClient()));

test("owner sets and recovery work through the agent", async (t) => {
  const socketPath = join(cluster.root, "agent.socket");
  const agent = await cluster.startAgent(socketPath);
  t.after(() => agent.kill());
  const vault = await DilmunClient.openAgent(socketPath);
  t.after(() => vault.close());
  await checkOwnerSet(vault);
});

test("a set or a passkey that is not what its caller meant is refused", () => {
  const { owner } = generateOwner();
  for (const set of [
    { owners: [] },
    { owners: [owner.subarray(1)] },
    { owners: [owner], recoveryOwner: owner },
    { owners: [owner], recovery: { owner } },
    { owners: [owner], recovery: { delayMs } },
  ])
    assert.throws(() => encodeOwnerSet(set as never), { code: "invalid_argument" });
  const { publicKey } = generateKeyPairSync("ed25519");
  assert.throws(() => encodePasskey({ publicKey, relyingPartyId: "a.com", origin: "https://a.com" }), /ES256/);
});

test("a creation is rejected unless each of its signers is an owner", async (t) => {
  const vault = await DilmunClient.open(cluster.profilePath);
  t.after(() => vault.close());
  const [phone, backup, mistake] = [generatePasskey(), generateOwner(), generateOwner()];
  const newOwnerSigner = [phone.ownerSigner, backup.ownerSigner];
  const encodeSet = (owner: Uint8Array) => encodeOwnerSet({ owners: [phone.owner], recovery: { owner, delayMs } });
  await assertRefusal(vault.createKey("ed25519", { newOwnerSigner }), "invalid_argument");
  await assertRefusal(
    vault.createKey("ed25519", { label: "signed", owner: encodeSet(mistake.owner), newOwnerSigner }),
    "permission_denied",
  );
  const key = await vault.createKey("ed25519", { label: "signed", owner: encodeSet(backup.owner), newOwnerSigner });
  await vault.sign(key.id, message, { ownerSigner: phone.ownerSigner });

  const options = { owner: backup.owner, ownerType: "ed25519", group: 0, requestId: "signed" } as const;
  const signed = await vault.createKeys("bip340", 1025, { ...options, newOwnerSigner: backup.ownerSigner });
  const repeated = await vault.createKeys("bip340", 1025, options);
  assert.deepEqual(
    repeated.map(({ id }) => id),
    signed.map(({ id }) => id),
  );
});
