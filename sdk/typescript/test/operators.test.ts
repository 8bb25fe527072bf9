import assert from "node:assert/strict";
import { cp, readFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { base64, hex } from "@scure/base";
import { computeDigest, computeSha256 } from "../src/crypto.js";
import { Router } from "../src/router.js";
import { parseTopology } from "../src/topology.js";
import { PACKAGE_DIRECTORY, startCluster, waitUntil } from "./cluster.js";

type DocumentName = "single" | "migrated" | "revoked" | "forged" | "first";
const vector = JSON.parse(
  await readFile(join(PACKAGE_DIRECTORY, "../../test/testdata/operator-chain.json"), "utf8"),
) as Record<DocumentName | "root_key" | "first_root_key", string>;
const rootKey = hex.decode(vector.root_key);
const getDocument = (name: DocumentName) => Buffer.from(vector[name]);

test("a client follows the chain of operators, and refuses those who were replaced", () => {
  const router = new Router({ caCertificate: "", operatorPublicKey: rootKey }, 1000, []);
  for (const name of ["single", "migrated", "revoked"] as const) router.adoptTopology(getDocument(name));
  assert.equal(router.topology.version, 4);
  assert.equal(parseTopology(getDocument("forged"), rootKey).version, 5);
  assert.throws(() => router.adoptTopology(getDocument("forged")), /have been replaced/);

  assert.equal(parseTopology(getDocument("first"), hex.decode(vector.first_root_key)).version, 1);
  assert.throws(() => parseTopology(getDocument("first"), rootKey), /0 valid approvals/);
});

test("each signature of a document is needed", () => {
  const signatures = [...vector.revoked.matchAll(/"signature":"([^"]+)"/g)].map((match) => match[1] ?? "");
  assert.equal(signatures.length, 6);
  for (const signature of signatures) {
    const altered = vector.revoked.replace(signature, Buffer.alloc(64, 1).toString("base64"));
    assert.throws(() => parseTopology(Buffer.from(altered), rootKey), /valid approvals/);
  }
});

test("one operator cannot raise the version without removing a credential", () => {
  const seed = computeSha256("a");
  const appendRevocations = (...ids: string[]) => {
    const envelope = JSON.parse(vector.migrated);
    const chainDigest = hex.decode(parseTopology(getDocument("migrated"), rootKey).authority.chainDigests.at(-1)!);
    const bodyDigest = computeDigest("topology", Buffer.from(JSON.stringify(envelope.topology)));
    let digest = computeDigest("approval", chainDigest, bodyDigest);
    envelope.revocations = ids.map((id) => {
      digest = computeDigest("revocation", digest, id);
      const signature = base64.encode(ed25519.sign(digest, seed));
      return { credential_id: id, public_key: hex.encode(ed25519.getPublicKey(seed)), signature };
    });
    return parseTopology(Buffer.from(JSON.stringify(envelope)), rootKey);
  };
  assert.equal(appendRevocations("client").version, 3);
  assert.throws(() => appendRevocations("absent"), /names no credential/);
  assert.throws(() => appendRevocations("client", "client"), /names no credential/);
});

test("an old profile signs after the operators and the CA were replaced", async () => {
  const { root, profilePath, runCommand, openClient } = await startCluster();
  const directory = dirname(profilePath);
  const oldProfile = join(root, "old/profile.json");
  for (const name of ["profile.json", "ca.crt", "topology.json", "admin.key"])
    await cp(join(directory, name), join(dirname(oldProfile), name));
  const getPath = (name: string) => join(root, name);
  const runOrder = async (...args: string[]) => {
    await assert.rejects(runCommand("fleet", ...args), { code: 3 });
    for (const name of ["a", "b"]) {
      const flags = ["--yes", "--key", getPath(name), "--out", getPath(`${name}.json`)];
      await runCommand("operator", "approve", join(directory, "proposal.json"), ...flags);
    }
    await runCommand("fleet", "submit", getPath("a.json"), getPath("b.json"));
  };
  const operators: string[] = [];
  for (const name of ["a", "b", "c"])
    operators.push(`--operator=${name}=${(await runCommand("operator", "keygen", "--out", getPath(name))).trim()}`);
  await runOrder("set-operators", ...operators);
  await runOrder("replace-ca");
  await runCommand("node", "install", "--manifest", join(directory, "manifest.json"), "--dir", directory);
  await waitUntil(() => runOrder("retire-ca"));

  const client = await openClient({}, oldProfile);
  const key = await client.createKey("ed25519");
  assert.equal((await client.sign(key.id, Uint8Array.of(1))).bytes.length, 64);
});
