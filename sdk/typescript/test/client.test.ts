import assert from "node:assert/strict";
import { createPublicKey, generateKeyPairSync, randomBytes, verify, webcrypto } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import {
  DilmunClient,
  type Key,
  type OwnerSigner,
  createOwnerSigner,
  encodeDer,
  encodeOwner,
  loadProfile,
} from "../src/index.js";
import { SCHEMES, SHARD_SIZE, assertRefusal, encodeHex, startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster("--nodes=14");
const client = await cluster.openClient();
const digest = randomBytes(32);
const listIds = (keys: Key[]) => keys.map((key) => key.id);

for (const scheme of SCHEMES) {
  test(`${scheme} keys sign, and have the public keys, addresses and xpubs of the Go SDK`, async () => {
    for (const key of await client.createKeys(scheme, 4)) {
      assert.ok(key.isConfirmed);
      for (const path of scheme === "ed25519" ? [[]] : [[], [0, 2 ** 31 - 1]]) {
        const merkleRoot = scheme === "bip340" && path.length > 0 ? randomBytes(32) : undefined;
        const taproot = scheme === "bip340";
        const flags = [
          path.length > 0 && `--path=${path.join("/")}`,
          taproot && "--taproot",
          merkleRoot && `--merkle-root=${encodeHex(merkleRoot)}`,
        ];
        const expected = JSON.parse(
          await cluster.runCommand(
            "key",
            "derive",
            key.id,
            "--json",
            "--bitcoin-prefix=tb",
            ...flags.filter((flag) => typeof flag === "string"),
          ),
        );
        const signature = await client.sign(key.id, digest, { path, taproot, merkleRoot });
        assert.equal(encodeHex(signature.publicKey), expected.public_key);
        assert.equal(signature.signers.length, 4);
        assert.deepEqual(key.derivePublicKey({ path, taproot, merkleRoot }), signature.publicKey);
        assert.deepEqual(key.deriveAddresses({ path, merkleRoot, bitcoinPrefix: "tb" }), expected.addresses);
        if (scheme !== "ed25519") assert.equal(key.formatXpub(path, { bitcoinPrefix: "tb" }), expected.xpub);
      }
    }
  });
}

test("OpenSSL verifies an ECDSA signature in DER", async () => {
  const key = await client.createKey("ecdsa-secp256k1");
  const signature = await client.sign(key.id, new Uint8Array(await webcrypto.subtle.digest("SHA-256", digest)));
  const spkiPrefix = Buffer.from("3036301006072a8648ce3d020106052b8104000a032200", "hex");
  const publicKey = createPublicKey({ key: Buffer.concat([spkiPrefix, key.publicKey]), format: "der", type: "spki" });
  assert.ok(verify("sha256", digest, publicKey, encodeDer(signature)));
});

test("Ed25519 signs messages of 0 bytes to 64 KiB, concurrently", async () => {
  const key = await client.createKey("ed25519");
  const sizes = [0, 64 << 10, ...Array(50).keys()];
  const signatures = await Promise.all(sizes.map((size) => client.sign(key.id, randomBytes(size))));
  for (const signature of signatures) assert.deepEqual(signature.publicKey, key.publicKey);
});

test("a bulk creation is idempotent, also in the Go SDK, and its keys are listed", async () => {
  const count = 5 * SHARD_SIZE + 3;
  const ids = listIds(await client.createKeys("ed25519", count, { requestId: "bulk" }));
  assert.equal(new Set(ids).size, count);
  assert.deepEqual(listIds(await client.createKeys("ed25519", count, { requestId: "bulk" })), ids);
  const output = await cluster.runCommand(
    "key",
    "create",
    "--scheme=ed25519",
    `--count=${count}`,
    "--request-id=bulk",
    "--json",
  );
  assert.deepEqual(new Set(output.match(/key_[a-z2-7]{48}/g)), new Set(ids));
  await assertRefusal(client.createKeys("bip340", count, { requestId: "bulk" }), "conflict");
  await waitUntil(async () => {
    const listed: string[] = [];
    for await (const key of client.listKeys({ pageSize: 7 })) listed.push(key.id);
    assert.deepEqual(listed.filter((id) => ids.includes(id)).sort(), ids.toSorted());
    assert.equal((await client.listKeys({ afterKeyId: listed.at(-2) }).next()).value?.id, listed.at(-1));
  });
});

test("each lifecycle change is in effect when it returns", async () => {
  const { id, epoch } = await client.createKey("ed25519", { group: 1 });
  assert.ok((await client.refreshKey(id)).epoch > epoch);
  assert.equal((await client.disableKey(id)).state, "disabled");
  await assertRefusal(client.sign(id, digest), "key_disabled");
  assert.equal((await client.enableKey(id)).state, "enabled");
  assert.ok((await client.sign(id, digest)).signers.every((node) => node >= 7));
  const pending = await client.scheduleDeletion(id, 3_600_000);
  assert.equal(pending.state, "pending_deletion");
  assert.deepEqual((await client.getKey(id)).deleteAt, pending.deleteAt);
  assert.ok(pending.deleteAt! > new Date());
  await assert.rejects(client.enableKey(id), { code: "conflict", outcome: "rejected" });
  assert.equal((await client.cancelDeletion(id)).state, "disabled");
});

test("a key with an owner needs the signature of the current owner", async () => {
  const first = generateKeyPairSync("ed25519");
  const second = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const key = await client.createKey("bip340", { owner: encodeOwner(first.publicKey), ownerType: "ed25519" });
  assert.equal(key.ownerType, "ed25519");
  assert.deepEqual(key.owner, encodeOwner(first.publicKey));
  await assertRefusal(client.sign(key.id, digest), "permission_denied");
  const firstOptions = { ownerSigner: createOwnerSigner(first.privateKey) };
  await client.sign(key.id, digest, firstOptions);

  const transferKey = (newOwnerSigner: OwnerSigner) =>
    client.setOwner(key.id, encodeOwner(second.publicKey), { ...firstOptions, newOwnerSigner });
  await assertRefusal(transferKey(undefined as never), "invalid_argument", /newOwnerSigner is missing/);
  await assertRefusal(transferKey((() => "signature") as never), "invalid_argument", /result of newOwnerSigner/);
  await assertRefusal(transferKey(firstOptions.ownerSigner), "permission_denied", /new owner/);
  assert.equal((await transferKey(createOwnerSigner(second.privateKey))).ownerType, "p256");
  await assertRefusal(client.sign(key.id, digest, firstOptions), "permission_denied");
  await client.sign(key.id, digest, { ownerSigner: createOwnerSigner(second.privateKey) });
  const algorithm = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };
  const deviceKey = await webcrypto.subtle.importKey(
    "pkcs8",
    second.privateKey.export({ format: "der", type: "pkcs8" }),
    algorithm,
    false,
    ["sign"],
  );
  await client.scheduleDeletion(key.id, 300_000, {
    ownerSigner: (statement) => webcrypto.subtle.sign(algorithm, deviceKey, statement),
  });
  assert.throws(() => encodeOwner(generateKeyPairSync("ec", { namedCurve: "P-384" }).publicKey), /secp384r1/);
});

test("invalid input gets a specific error", async () => {
  const { id } = await client.createKey("ecdsa-secp256k1");
  const mistypedId = id.slice(0, -1) + (id.endsWith("a") ? "b" : "a");
  const cases: [() => Promise<unknown>, RegExp][] = [
    [() => client.sign("key_1", digest), /malformed/],
    [() => client.getKey(mistypedId), /checksum/],
    [() => client.sign(id, randomBytes(31)), /31 bytes/],
    [() => client.sign(id, randomBytes(200_000)), /at most 65536/],
    [() => client.sign(id, "text" as never), /Uint8Array/],
    [() => client.sign(id, digest, { path: [2 ** 31] }), /hardened/],
    [() => client.sign(id, digest, { path: [-1] }), /path index is -1/],
    [() => client.sign(id, digest, { taproot: true }), /bip340/],
    [() => client.sign(id, digest, { requestId: "a\nb" }), /requestId/],
    [() => client.createKey("rsa" as never), /scheme/],
    [() => client.createKeys("ed25519", 0), /count is 0/],
    [() => client.createKey("ed25519", { group: 2 }), /group is 2/],
    [() => client.createKey("ed25519", { owner: randomBytes(5) }), /owner has 5 bytes/],
    [() => client.createKey("ed25519", { owner: Buffer.from(`02${"00".repeat(31)}06`, "hex") }), /owner is ambiguous/],
    [() => client.createKey("ed25519", { owner: randomBytes(32), ownerType: "p256" }), /owner_type is "p256"/],
    [() => client.scheduleDeletion(id, 299_999), /delayMs/],
  ];
  for (const [call, message] of cases) await assertRefusal(call(), "invalid_argument", message);
  await assert.rejects(client.sign(id, digest, { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("a client needs the cluster's topology and a known credential", async () => {
  const { id } = await client.createKey("ed25519");
  const profile = await loadProfile(cluster.profilePath);
  const document = JSON.parse(Buffer.from(profile.topologyDocument!).toString());
  const seeds = [{ node: 3, address: document.topology.groups[0].members[3].api_address }];
  await (await cluster.openClient({}, { ...profile, topologyDocument: undefined, seeds })).sign(id, digest);
  await (
    await cluster.openClient({}, { ...profile, topologyDocument: Buffer.from(JSON.stringify(document, null, "\t")) })
  ).sign(id, digest);

  const misnumbered = { ...profile, topologyDocument: undefined, seeds: [{ ...seeds[0]!, node: 4 }] };
  await assertRefusal(DilmunClient.open(misnumbered), "unavailable", /node-4\.dilmun/);
  document.topology.version++;
  await assertRefusal(
    DilmunClient.open({ ...profile, topologyDocument: Buffer.from(JSON.stringify(document)) }),
    "invalid_argument",
    /edited/,
  );
  const unknown = await cluster.openClient(
    {},
    { ...profile, credentialKey: generateKeyPairSync("ed25519").privateKey },
  );
  await assertRefusal(unknown.sign(id, digest), "unauthenticated");

  const movedPath = join(cluster.root, "moved.json");
  await writeFile(movedPath, await readFile(cluster.profilePath));
  await assertRefusal(DilmunClient.open(movedPath), "invalid_argument", /ca_certificate_file/);
});

test("a client finds a group that was added after its topology", async () => {
  await cluster.runClusterCommand("up", "--nodes=21");
  const key = await (await cluster.openClient()).createKey("ed25519", { group: 2 });
  assert.ok((await client.sign(key.id, digest)).signers.every((node) => node >= 14));
});

test("a label names the same key in the SDK and the command line", async () => {
  await assertRefusal(client.findKey("bip340", "user-1"), "key_not_found");
  const key = await client.createKey("bip340", { label: "user-1" });
  assert.equal((await client.createKey("bip340", { label: "user-1" })).id, key.id);
  assert.equal((await client.findKey("bip340", "user-1")).id, key.id);
  assert.match(await cluster.runCommand("key", "find", "--scheme=bip340", "--label=user-1"), new RegExp(key.id));
  const existing = await client.createKey("bip340", { requestId: "before-labels" });
  await client.createKey("bip340", { requestId: "before-labels", label: "user-2" });
  assert.equal((await client.findKey("bip340", "user-2")).id, existing.id);
  await assertRefusal(client.findKey("bip340", ""), "invalid_argument", /label must be/);
});
