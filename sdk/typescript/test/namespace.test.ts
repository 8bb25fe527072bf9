import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { join } from "node:path";
import { test } from "node:test";
import { createOwnerSigner, encodeOwner } from "../src/index.js";
import { assertRefusal, startCluster } from "./cluster.js";

const cluster = await startCluster();
const directory = join(cluster.root, "payer");
await cluster.runCommand(
  "credential",
  "add",
  "payer",
  "--role=create,sign,read",
  "--namespace=fees",
  "--out",
  directory,
);
const admin = await cluster.openClient();
const payer = await cluster.openClient({}, join(directory, "profile.json"));

test("a credential with one namespace uses it, and reaches no other", async () => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const owned = {
    owner: encodeOwner(publicKey),
    ownerType: "ed25519",
    newOwnerSigner: createOwnerSigner(privateKey),
  } as const;
  const own = await payer.createKey("ed25519", { label: "main", ...owned });
  const treasury = await admin.createKey("ed25519", { label: "main", namespace: "treasury" });
  assert.deepEqual([own.namespace, treasury.namespace], ["fees", "treasury"]);
  assert.equal((await admin.findKey("ed25519", "main", { namespace: "fees" })).id, own.id);
  for (const keys of [payer.listKeys(), admin.listKeys({ namespace: "fees" })]) {
    const ids = [];
    for await (const { id } of keys) ids.push(id);
    assert.deepEqual(ids, [own.id]);
  }
  await assertRefusal(payer.sign(treasury.id, new Uint8Array(1)), "permission_denied");
  await assertRefusal(payer.findKey("ed25519", "main", { namespace: "treasury" }), "permission_denied");
  await assertRefusal(admin.findKey("ed25519", "main", { namespace: "" }), "invalid_argument");
});
