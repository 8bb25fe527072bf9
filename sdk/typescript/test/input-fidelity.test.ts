import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import * as viem from "viem";
import { base, celo, tempo } from "viem/chains";
import { Transaction } from "viem/tempo";
import { createBitcoinSigner } from "../src/bitcoin.js";
import { KeySchema } from "../src/generated/dilmun/v1/keys_pb.js";
import { encodePasskey } from "../src/index.js";
import { Key } from "../src/key.js";
import { createSolanaSigner } from "../src/solana.js";
import { createViemAccount } from "../src/viem.js";
import { assertRefusal, startCluster } from "./cluster.js";

/** The argument of a caller without type checking. */
type Untyped = any;

const cluster = await startCluster();
const client = await cluster.openClient();
const ecdsaKey = await client.createKey("ecdsa-secp256k1");
const ed25519Key = await client.createKey("ed25519");
const account = createViemAccount(client, ecdsaKey);
const digest = new Uint8Array(32).fill(7);
const to = "0x1111111111111111111111111111111111111111";
const transfer = { to, chainId: 1, gas: 21_000n, gasPrice: 1n, value: 5n } as const;
const order = {
  types: { Order: [{ name: "amount", type: "uint8" }] },
  primaryType: "Order",
  message: { amount: 1 },
} as const;

/** Each returns an object that has the fields, but not as own enumerable properties. */
const WRAPPERS: Record<string, (fields: Untyped) => Untyped> = {
  inherited: (fields) => Object.create(fields),
  getter: (fields) => {
    const descriptors = Object.keys(fields).map((name) => [name, { get: () => fields[name] }]);
    return Object.create(Object.defineProperties({}, Object.fromEntries(descriptors)));
  },
  proxy: (fields) => new Proxy({}, { get: (_, name) => fields[name] }),
};

async function assertTransaction(call: Promise<Untyped>, expected: Untyped): Promise<void> {
  const serializedTransaction = await call;
  const { r, s, v, yParity, ...unsigned } = viem.parseTransaction(serializedTransaction);
  assert.equal(viem.serializeTransaction(unsigned as Untyped), viem.serializeTransaction(expected));
  assert.equal(await viem.recoverTransactionAddress({ serializedTransaction }), account.address);
}

for (const [kind, wrapFields] of Object.entries(WRAPPERS)) {
  test(`${kind} fields are signed`, async () => {
    await assertTransaction(account.signTransaction(wrapFields(transfer)), transfer);
    const domain = { name: "Token", chainId: 1 };
    const signature = await account.signTypedData({ ...order, domain: wrapFields(domain) });
    assert.equal(await viem.recoverTypedDataAddress({ ...order, domain, signature }), account.address);
    const [result] = await client.signBatch([wrapFields({ keyId: ecdsaKey.id, message: digest, path: [0, 5] })]);
    assert.deepEqual((result as Untyped).value.publicKey, ecdsaKey.derivePublicKey({ path: [0, 5] }));
  });
}

test("a later change of the caller's transaction has no effect", async () => {
  const transaction: Untyped = { ...transfer, accessList: [{ address: to, storageKeys: [] }] };
  const expected = structuredClone(transaction);
  const call = account.signTransaction(transaction);
  transaction.accessList[0].storageKeys.push(viem.zeroHash);
  await assertTransaction(call, expected);
});

test("input that would have no effect is refused", async () => {
  const accessList = [{ address: to, storageKeys: [] }];
  const calls = [
    () => createSolanaSigner(client, ed25519Key, { path: [0, 1] } as Untyped),
    () => client.createKey("ed25519", { ownerSigner: () => digest } as Untyped),
    () => client.findKey("ed25519", "user-1", { owner: digest } as Untyped),
    () => client.sign(ecdsaKey.id, digest, { timeoutMs: 1 } as Untyped),
    () => ecdsaKey.formatXpub(undefined, { path: [0] } as Untyped),
    () => account.signTransaction({ ...transfer, type: "0x1", accessList } as Untyped),
    () => account.signTransaction({ ...transfer, type: "legacy", accessList } as Untyped),
    () => account.signTransaction({ ...transfer, input: "0x12" } as Untyped),
    () => account.signTypedData({ ...order, domain: { chainID: 1 } as Untyped }),
    () => account.signTypedData({ ...order, message: { amount: 256 } }),
  ];
  for (const call of calls) await assert.rejects(async () => call(), { code: "invalid_argument" }, String(call));
});

test("a domain's chainId may be text", async () => {
  for (const chainId of ["8453", "0x2105"] as Untyped[]) {
    const signature = await account.signTypedData({ ...order, domain: { chainId } });
    assert.equal(
      await viem.recoverTypedDataAddress({ ...order, domain: { chainId: 8453 }, signature }),
      account.address,
    );
  }
});

test("a wallet client signs every field of a domain, or refuses it", async () => {
  const wallet = viem.createWalletClient({ account, transport: viem.custom({ request: async () => assert.fail() }) });
  for (const domain of [{ chainID: 1 }, { name: "a", verifying_contract: to }] as Untyped[])
    await assert.rejects(wallet.signTypedData({ ...order, domain }), { code: "invalid_argument" });
  const EIP712Domain = [{ name: "region", type: "string" }];
  const custom: Untyped = { ...order, types: { ...order.types, EIP712Domain }, domain: { region: "a" } };
  await assert.rejects(wallet.signTypedData({ ...custom, domain: { region: "a", chainId: 1 } }), /chainId/);
  for (const data of [custom, { ...order, domain: { chainId: 1, salt: undefined } }]) {
    const signature = await wallet.signTypedData(data);
    assert.equal(await viem.recoverTypedDataAddress({ ...data, signature }), account.address);
  }
});

test("the error for an RSA passkey asks for ES256", () => {
  const { publicKey } = generateKeyPairSync("rsa", { modulusLength: 1024 });
  assert.throws(
    () => encodePasskey({ publicKey, relyingPartyId: "example.com", origin: "https://example.com" }),
    /ES256/,
  );
});

test("a deleted key has no signer", () => {
  const cases = [
    [createViemAccount, ecdsaKey],
    [createBitcoinSigner, ecdsaKey],
    [createSolanaSigner, ed25519Key],
  ] as const;
  for (const [createSigner, { id: keyId, publicKey }] of cases) {
    const deleted = new Key(create(KeySchema, { keyId, publicKey, chainCode: digest, state: "deleted" }), true);
    assert.throws(() => createSigner(client, deleted), { code: "key_deleted" });
  }
});

test("signal, close and the expiry end a call that awaits its ownerSigner", { timeout: 20_000 }, async (context) => {
  const other = await cluster.openClient();
  const createSilentSigner = (interruptCall: () => void) => () => {
    queueMicrotask(interruptCall);
    return new Promise<never>(() => {});
  };
  const controller = new AbortController();
  const abortOptions = { signal: controller.signal, ownerSigner: createSilentSigner(() => controller.abort()) };
  await assert.rejects(other.scheduleDeletion(ed25519Key.id, 600_000, abortOptions), { name: "AbortError" });
  const closeOptions = { ownerSigner: createSilentSigner(() => other.close()) };
  await assertRefusal(other.sign(ed25519Key.id, digest, closeOptions), "invalid_argument", /closed/);
  // A mocked timer does not keep the event loop running.
  const interval = setInterval(() => {}, 1000);
  context.after(() => clearInterval(interval));
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const expiryOptions = { ownerSigner: createSilentSigner(() => context.mock.timers.tick(150_000)) };
  await assertRefusal(client.sign(ed25519Key.id, digest, expiryOptions), "request_expired");
});

test("a transaction that would lose its chain, its recipient or an authority is refused", async () => {
  const { chainId, ...withoutChain } = transfer;
  const { to: recipient, ...withoutRecipient } = transfer;
  const authorization = await account.signAuthorization({ address: to, chainId, nonce: 0 });
  const delegateWith = (fields: Untyped) => ({ to, chainId, authorizationList: [{ ...authorization, ...fields }] });
  const transactions: Untyped[] = [
    { ...transfer, chainId: null },
    { ...transfer, chainId: undefined },
    { ...transfer, chainId: 2n ** 53n },
    { ...transfer, chain: { id: 8453 } },
    { ...withoutChain, chain: { id: 1 } },
    { ...withoutChain, chainID: 1 },
    { ...withoutChain, chain: undefined },
    { ...withoutChain, chain: null },
    { ...withoutChain, chainID: undefined },
    { ...transfer, to: "" },
    { ...withoutRecipient, recipient, data: "0x" },
    delegateWith({ yParity: "0x0" }),
    delegateWith({ yParity: 0, v: 28n }),
    delegateWith({ yParity: undefined, v: undefined }),
    delegateWith({ r: undefined }),
    delegateWith({ s: "0xzz" }),
  ];
  for (const [index, transaction] of transactions.entries())
    await assert.rejects(account.signTransaction(transaction), { code: "invalid_argument" }, `transaction ${index}`);
});

test("a bigint chainId, a numeric v and a deployment are signed", async () => {
  await assertTransaction(account.signTransaction({ ...transfer, chainId: 1n, chain: { id: 1 } } as Untyped), transfer);
  const deployment = { ...transfer, to: null, data: "0x00" } as const;
  await assertTransaction(account.signTransaction(deployment), deployment);
  const authorization = { address: to, chainId: 1, nonce: 0, r: "0x01", s: "0x02" };
  for (const yParity of [0, 1]) {
    const delegateWith = (fields: Untyped) => ({
      to,
      chainId: 1,
      authorizationList: [{ ...authorization, ...fields }],
    });
    await assertTransaction(
      account.signTransaction(delegateWith({ v: 27 + yParity }) as Untyped),
      delegateWith({ yParity }),
    );
  }
});

test("a creation refuses a null owner or label", async () => {
  for (const name of ["owner", "label"])
    await assertRefusal(client.createKey("ed25519", { [name]: null }), "invalid_argument", /is empty/);
});

test("a transaction without to is signed only if it can be meant as a deployment", async () => {
  const call = { chainId: 1, gas: 21_000n, maxFeePerGas: 1n, value: 5n, data: `0xa9059cbb${to.slice(2)}` } as const;
  const authorizationList = [await account.signAuthorization({ address: to, chainId: 1, nonce: 0 })];
  const transactions: Untyped[] = [
    { ...call, To: to },
    { ...call, value: 0n, to: undefined, address: to },
    { ...call, authorizationList },
    { ...call, type: "eip4844", blobVersionedHashes: [`0x01${"00".repeat(31)}`] },
  ];
  for (const serializer of [undefined, base.serializers.transaction] as Untyped[]) {
    for (const transaction of transactions)
      await assertRefusal(account.signTransaction(transaction, { serializer }), "invalid_argument", /transaction\.to/);
    await assertTransaction(
      account.signTransaction({ ...call, from: account.address } as Untyped, { serializer }),
      call,
    );
  }
  await account.signTransaction({ ...call, feeCurrency: to }, { serializer: celo.serializers.transaction });
});

test("a chain's serializer gets its own fields that are null", async () => {
  const serializer: Untyped = tempo.serializers.transaction;
  const sponsored: Untyped = { chainId: tempo.id, maxFeePerGas: 9n, calls: [{ to }], feePayerSignature: null };
  const signed: Untyped = await account.signTransaction(sponsored, { serializer });
  assert.equal((Transaction.deserialize(signed) as Untyped).feePayerSignature, null);
});

test("a list that the chain's serializer omits, or a call without a recipient, is refused", async () => {
  const authorizationList = [await account.signAuthorization({ address: to, chainId: 1, nonce: 0 })];
  const cases: Untyped[] = [
    [base, { calls: [{ to, value: 5n }], value: 5n }],
    [base, { calls: [], value: 5n }],
    [base, { calls: null, To: to, data: "0x12", value: 5n }],
    [celo, { to, authorizationList, feeCurrency: to }],
    [tempo, { calls: [{ To: to, data: "0x12" }] }],
    [tempo, { calls: [{ value: 5n }] }],
    [tempo, { calls: [{ to, input: "0x12" }] }],
  ];
  for (const [index, [chain, fields]] of cases.entries()) {
    const transaction = { chainId: chain.id, maxFeePerGas: 9n, maxPriorityFeePerGas: 1n, ...fields };
    const call = account.signTransaction(transaction, { serializer: chain.serializers.transaction });
    await assert.rejects(call, { code: "invalid_argument" }, `case ${index}`);
  }
  const redundant: Untyped = { chainId: tempo.id, type: "tempo", to, data: "0x12", calls: [{ to, data: "0x12" }] };
  await account.signTransaction(redundant, { serializer: tempo.serializers.transaction as Untyped });
});
