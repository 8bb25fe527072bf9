import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { create } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import * as viem from "viem";
import { HDKey } from "viem/accounts";
import { createBitcoinSigner } from "../src/bitcoin.js";
import { FrameStream } from "../src/frames.js";
import { KeySchema } from "../src/generated/dilmun/v1/keys_pb.js";
import { DilmunClient, encodeDer, loadProfile } from "../src/index.js";
import { Key } from "../src/key.js";
import { createSolanaSigner } from "../src/solana.js";
import { createViemAccount } from "../src/viem.js";
import { assertRefusal, startCluster } from "./cluster.js";

/** The argument of a caller without type checking. */
type Untyped = any;

const cluster = await startCluster();
const client: Untyped = await cluster.openClient();
const profile: Untyped = await loadProfile(cluster.profilePath);
const ed25519Key = await client.createKey("ed25519");
const bip340Key = await client.createKey("bip340");
const ecdsaKey = await client.createKey("ecdsa-secp256k1");
const solana: Untyped = createSolanaSigner(client, ed25519Key);
const account: Untyped = createViemAccount(client, ecdsaKey);
const bitcoin: Untyped = createBitcoinSigner(client, bip340Key);
const digest = randomBytes(32);
const to = "0x1111111111111111111111111111111111111111";
const transaction = { to, chainId: 1, gas: 21_000n, gasPrice: 1n } as const;

function buildTypedData(type: string, value: unknown, domain: Untyped = { chainId: 1 }): Untyped {
  return { domain, types: { Note: [{ name: "value", type }] }, primaryType: "Note", message: { value } };
}

function createDetachedBytes(): Uint8Array {
  const bytes = new Uint8Array(32);
  structuredClone(bytes, { transfer: [bytes.buffer] });
  return bytes;
}

const OTHER_VALUES = [true, Symbol("value"), new Map(), Promise.resolve(), new Uint16Array(32)];
const NOT_BYTES = [
  ...OTHER_VALUES,
  "sign in 42",
  "1".repeat(32),
  32,
  [...digest],
  { length: 32 },
  createDetachedBytes(),
];
const NOT_HEX = [...OTHER_VALUES, "abcd", "0x123", "0xzz", 1];
const NOT_INTEGERS = [...OTHER_VALUES, "", "1", -1, 1.5, NaN, 2 ** 64, [1], Object.create(null)];
const NOT_STRINGS = [...OTHER_VALUES, 42, [ed25519Key.id], Object.create(null)];
const NOT_PATHS = [...OTHER_VALUES, "0/5", "05", 5, ["1"], [1n], [null], Array(1), [Symbol("index")]];
const NOT_OPTIONS = [...OTHER_VALUES, "tb", 1, [0], AbortSignal.abort(), { ownerPublicKey: digest }];
const ABSENT = [undefined, null];

/** A call, and the values that it must refuse. */
const CASES: [call: (value: Untyped) => unknown, values: unknown[]][] = [
  [(value) => client.sign(ed25519Key.id, value), [...NOT_BYTES, ...ABSENT]],
  [(value) => client.sign(value, digest), [...NOT_STRINGS, ...ABSENT, ed25519Key]],
  [(value) => client.sign(bip340Key.id, digest, value), NOT_OPTIONS],
  [(path) => client.sign(bip340Key.id, digest, { path }), NOT_PATHS],
  [(taproot) => client.sign(bip340Key.id, digest, { taproot }), ["false", 0, 1]],
  [(merkleRoot) => client.sign(bip340Key.id, digest, { taproot: true, merkleRoot }), NOT_BYTES],
  [(requestId) => client.sign(bip340Key.id, digest, { requestId }), NOT_STRINGS],
  [(signal) => client.sign(bip340Key.id, digest, { signal }), [new AbortController(), 100]],
  [(ownerSigner) => client.sign(bip340Key.id, digest, { ownerSigner }), [profile.credentialKey, digest]],
  [(value) => client.createKey(value), [...NOT_STRINGS, ...ABSENT]],
  [(value) => client.createKey("ed25519", value), NOT_OPTIONS],
  [(value) => client.createKeys("ed25519", value), [...NOT_INTEGERS, ...ABSENT]],
  [(owner) => client.createKey("ed25519", { owner }), [...NOT_BYTES, new Uint8Array()]],
  [(label) => client.createKey("ed25519", { label }), [...NOT_STRINGS, ""]],
  [(group) => client.createKey("ed25519", { group }), NOT_INTEGERS],
  [(requestId) => client.createKey("ed25519", { requestId }), [...NOT_STRINGS, ""]],
  [(value) => client.getKey(value), [...NOT_STRINGS, ...ABSENT]],
  [(value) => client.disableKey(ed25519Key.id, value), NOT_OPTIONS],
  [(value) => client.scheduleDeletion(ed25519Key.id, value), [...NOT_INTEGERS, ...ABSENT]],
  [(value) => client.setOwner(ed25519Key.id, value, { newOwnerSigner: () => digest }), [...NOT_BYTES, ...ABSENT]],
  [(pageSize) => client.listKeys({ pageSize }).next(), NOT_INTEGERS],
  [(afterKeyId) => client.listKeys({ afterKeyId }).next(), NOT_STRINGS],
  [(value) => bip340Key.deriveAddresses(value), [...NOT_OPTIONS, { network: "testnet" }]],
  [(merkleRoot) => bip340Key.deriveAddresses({ merkleRoot }), NOT_BYTES],
  [(path) => bip340Key.derivePublicKey({ path }), NOT_PATHS],
  [(value) => bip340Key.formatXpub(value), NOT_PATHS],
  [(bitcoinPrefix) => bip340Key.formatXpub([], { bitcoinPrefix }), [...NOT_STRINGS, "testnet"]],
  [(value) => encodeDer(value), [...ABSENT, digest, { scheme: "ecdsa-secp256k1", bytes: digest }]],
  [(value) => DilmunClient.open(value), [...OTHER_VALUES, ...ABSENT, {}, 1]],
  [(timeoutMs) => DilmunClient.open(profile, { timeoutMs }), NOT_INTEGERS],
  [(interceptors) => DilmunClient.open(profile, { interceptors } as Untyped), [() => {}, [null], [() => {}]]],
  [(caCertificate) => DilmunClient.open({ ...profile, caCertificate }), [...ABSENT, "", "ca.pem"]],
  [(credentialId) => DilmunClient.open({ ...profile, credentialId }), [...NOT_STRINGS, ...ABSENT, "", "a\nb"]],
  [(operatorPublicKey) => DilmunClient.open({ ...profile, operatorPublicKey }), [...NOT_BYTES, ...ABSENT]],
  [(seed) => DilmunClient.open({ ...profile, seeds: [seed] }), [null, "a:1", { node: "0" }, { node: 0, address: "" }]],
  [(value) => createSolanaSigner(value, ed25519Key), [...ABSENT, Promise.resolve(client)]],
  [(value) => createViemAccount(client, value), [...ABSENT, ecdsaKey.id, { ...ecdsaKey }]],
  [(path) => createViemAccount(client, ecdsaKey, { path }), NOT_PATHS],
  [(path) => createBitcoinSigner(client, bip340Key, { path }), NOT_PATHS],
  [(merkleRoot) => createBitcoinSigner(client, bip340Key, { merkleRoot }), NOT_BYTES],
  [(value) => bitcoin.signSchnorr(value), [...NOT_BYTES, ...ABSENT]],
  [(value) => solana.signMessages(value), [...ABSENT, "text", { content: digest }, [null], [digest]]],
  [(content) => solana.signMessages([{ content: digest }, { content }]), [...NOT_BYTES, ...ABSENT]],
  [(messageBytes) => solana.signTransactions([{ messageBytes }]), [...NOT_BYTES, ...ABSENT]],
  [(hash) => account.sign({ hash }), [...NOT_HEX, ...ABSENT, `0x${"1".repeat(63)}`, "1".repeat(66)]],
  [(message) => account.signMessage({ message }), [...NOT_STRINGS, ...ABSENT, digest]],
  [(raw) => account.signMessage({ message: { raw } }), [...NOT_HEX, ...ABSENT]],
  [(value) => account.signTransaction(value), [...OTHER_VALUES, ...ABSENT, "0x00"]],
  [(data) => account.signTransaction({ ...transaction, data }), NOT_HEX],
  [(value) => account.signTransaction({ ...transaction, value }), NOT_INTEGERS],
  [(to) => account.signTransaction({ ...transaction, to }), [...NOT_HEX, 0]],
  [(chainId) => account.signAuthorization({ address: to, chainId, nonce: 0 }), [...NOT_INTEGERS, ...ABSENT]],
  [(address) => account.signAuthorization({ address, chainId: 1, nonce: 0 }), [...NOT_HEX, ...ABSENT, "0x11"]],
  [(value) => account.signTypedData(buildTypedData("string", value)), [...NOT_STRINGS, ...ABSENT]],
  [(value) => account.signTypedData(buildTypedData("bytes", value)), NOT_HEX],
  [(value) => account.signTypedData(buildTypedData("uint256", value)), [true, "", [], 2 ** 64]],
  [(value) => account.signTypedData(buildTypedData("bool[2]", value)), [[true], [true, "false"]]],
  [(chainId) => account.signTypedData(buildTypedData("bool", true, { chainId })), ["", "one", "1.5", "-1", true]],
];

test("each method and adapter refuses a value of the wrong type before it sends a request", async (context) => {
  const writeFrame = context.mock.method(FrameStream.prototype, "writeFrame");
  for (const [call, values] of CASES) {
    for (const [index, value] of values.entries()) {
      await assertRefusal((async () => call(value))(), "invalid_argument").catch((cause) => {
        throw new Error(`value ${index} of ${call}`, { cause });
      });
    }
  }
  assert.equal(writeFrame.mock.callCount(), 0);
  await client.sign(ed25519Key.id, digest);
  assert.equal(writeFrame.mock.callCount(), 1);
});

test("the Solana signer signs the bytes of an ArrayBuffer, a view and an array of another realm", async () => {
  const expected = Uint8Array.of(1, 2, 3);
  const forms = [expected.buffer, Buffer.from([0, 1, 2, 3]).subarray(1), runInNewContext("Uint8Array.of(1, 2, 3)")];
  for (const content of forms) {
    const [signatures] = await solana.signMessages([{ content }], { abortSignal: null });
    assert.ok(ed25519.verify(signatures[solana.address], expected, ed25519Key.publicKey));
  }
  assert.deepEqual(await solana.signTransactions([], null), []);
});

test("null, undefined and empty values mean that an option is absent", async () => {
  const empty = {
    requestId: "",
    afterKeyId: "",
    bitcoinPrefix: "",
    merkleRoot: Buffer.alloc(0),
    owner: Buffer.alloc(0),
    path: [],
  };
  const names = [
    ...Object.keys(empty),
    "signal",
    "ownerSigner",
    "taproot",
    "group",
    "pageSize",
    "timeoutMs",
    "interceptors",
  ];
  const fillOptions = (value: unknown) => Object.fromEntries(names.map((name) => [name, value]));
  for (const options of [null, fillOptions(null), fillOptions(undefined), empty] as Untyped[]) {
    const other: Untyped = await cluster.openClient(options, { ...profile, seeds: null });
    const creationOptions = options === empty ? { path: [] } : options && { ...options, owner: undefined };
    assert.equal((await other.createKey("ed25519", creationOptions)).owner, undefined);
    assert.equal((await other.getKey(bip340Key.id, options)).id, bip340Key.id);
    assert.deepEqual((await other.sign(bip340Key.id, digest, options)).publicKey, bip340Key.publicKey);
    assert.ok((await other.listKeys(options).next()).value);
    assert.deepEqual(bip340Key.deriveAddresses(options), bip340Key.deriveAddresses());
    assert.equal(bip340Key.formatXpub(null, options), bip340Key.formatXpub());
    assert.deepEqual(createBitcoinSigner(client, bip340Key, options).publicKey, bitcoin.publicKey);
    assert.equal(createViemAccount(client, ecdsaKey, options).address, account.address);
    assert.equal(createSolanaSigner(client, ed25519Key, options).address, solana.address);
  }
});

test("a transaction with the null fields of JSON-RPC keeps its type", async () => {
  const nullFields = {
    data: null,
    accessList: null,
    maxFeePerGas: null,
    maxFeePerBlobGas: null,
    authorizationList: null,
  };
  const serializedTransaction = await account.signTransaction({ ...transaction, ...nullFields }, null);
  assert.equal(viem.parseTransaction(serializedTransaction).type, "legacy");
  assert.equal(await viem.recoverTransactionAddress({ serializedTransaction }), account.address);
  const typedData = buildTypedData("uint256[]", ["7", "0x7", 7, 7n], { chainId: 1, salt: null });
  const signature = await account.signTypedData(typedData);
  const expected = buildTypedData("uint256[]", [7n, 7n, 7n, 7n]);
  assert.equal(await viem.recoverTypedDataAddress({ ...expected, signature }), account.address);
});

test("the network selects the version of an extended public key", () => {
  const testnetVersions = { public: 0x043587cf, private: 0x04358394 };
  assert.match(ecdsaKey.formatXpub([1], { bitcoinPrefix: "bc" }), /^xpub/);
  for (const bitcoinPrefix of ["tb", "bcrt"]) {
    const tpub = ecdsaKey.formatXpub([1], { bitcoinPrefix });
    assert.match(tpub, /^tpub/);
    const child = HDKey.fromExtendedKey(tpub, testnetVersions).deriveChild(2);
    assert.deepEqual(child.publicKey, ecdsaKey.derivePublicKey({ path: [1, 2] }));
  }
});

test("a deleted key has no addresses and no xpub", () => {
  const { id: keyId, publicKey } = ecdsaKey;
  const deleted = new Key(create(KeySchema, { keyId, publicKey, chainCode: digest, state: "deleted" }), true);
  assert.throws(() => deleted.deriveAddresses(), { code: "key_deleted" });
  assert.throws(() => deleted.formatXpub(), { code: "key_deleted" });
});
