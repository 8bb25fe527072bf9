import assert from "node:assert/strict";
import { generateKeyPairSync, pbkdf2Sync, randomBytes } from "node:crypto";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import * as ecc from "@bitcoinerlab/secp256k1";
import { sha256 } from "@noble/hashes/sha2.js";
import { base58, createBase58check } from "@scure/base";
import { getTransferSolInstruction } from "@solana-program/system";
import * as kit from "@solana/kit";
import { Psbt, initEccLib, payments } from "bitcoinjs-lib";
import * as viem from "viem";
import { HDKey, english, generateMnemonic, mnemonicToAccount, privateKeyToAddress } from "viem/accounts";
import { executeBitcoinTransaction } from "../examples/vm/bitcoin.js";
import { executeEthereumTransaction } from "../examples/vm/ethereum.js";
import { executeSolanaTransaction } from "../examples/vm/solana.js";
import { createBitcoinSigner } from "../src/bitcoin.js";
import { type ImportInput, createOwnerSigner, encodeOwner } from "../src/index.js";
import { createSolanaSigner } from "../src/solana.js";
import { createViemAccount } from "../src/viem.js";
import { assertRefusal, encodeHex, startCluster, waitUntil } from "./cluster.js";

initEccLib(ecc);
const cluster = await startCluster();
const client = await cluster.openClient();
const ownerKeys = generateKeyPairSync("ed25519");
const owned = { owner: encodeOwner(ownerKeys.publicKey), ownerType: "ed25519" } as const;
const ownerSigner = createOwnerSigner(ownerKeys.privateKey);

const mnemonic = generateMnemonic(english);
const master = HDKey.fromMasterSeed(randomBytes(32));
const account = master.derive("m/86'/0'/0'");
const secret = master.privateKey!;
const solanaSeed = Uint8Array.from(randomBytes(32));
const solanaAddress = (await kit.createKeyPairSignerFromPrivateKeyBytes(solanaSeed)).address;
const keypair = Uint8Array.of(...solanaSeed, ...base58.decode(solanaAddress));
const path = [0, 5];
const childKey = account.derive("m/0/5").publicKey!;
const getTaprootAddress = (publicKey: Uint8Array) => payments.p2tr({ internalPubkey: publicKey.slice(1) }).address!;

/** Each case has the address that another library derives, at path if it has one. */
const cases: { input: Omit<ImportInput, "label">; address: string; path?: number[] }[] = [
  {
    input: { scheme: "ecdsa-secp256k1", privateKey: mnemonic, path: "m/44'/60'/0'/0/3", passphrase: "é", ...owned },
    address: mnemonicToAccount(mnemonic, { addressIndex: 3, passphrase: "é" }).address,
  },
  { input: { scheme: "ed25519", privateKey: base58.encode(keypair) }, address: solanaAddress },
  {
    input: {
      scheme: "ecdsa-secp256k1",
      privateKey: createBase58check(sha256).encode(Uint8Array.of(128, ...secret, 1)),
    },
    address: payments.p2wpkh({ pubkey: master.publicKey! }).address!,
  },
  { input: { scheme: "bip340", privateKey: account.privateExtendedKey }, address: getTaprootAddress(childKey), path },
  {
    input: { scheme: "bip340", privateKey: account.privateKey!, chainCode: account.chainCode! },
    address: getTaprootAddress(childKey),
    path,
  },
  { input: { scheme: "bip340", privateKey: encodeHex(secret) }, address: getTaprootAddress(master.publicKey!) },
  // One of this key and the last has an odd y.
  { input: { scheme: "bip340", privateKey: ecc.privateNegate(secret) }, address: getTaprootAddress(master.publicKey!) },
  {
    input: { scheme: "ecdsa-secp256k1", privateKey: viem.toHex(secret) },
    address: privateKeyToAddress(viem.toHex(secret)),
  },
  { input: { scheme: "ed25519", privateKey: [...keypair] }, address: solanaAddress },
  { input: { scheme: "ed25519", privateKey: solanaSeed }, address: solanaAddress },
];
const inputs = cases.map(({ input }, index) => ({ ...input, label: `user-${index}` }));
const keys = (await client.importKeys(inputs)).map((result) =>
  result.status === "fulfilled" ? result.value : assert.fail(result.reason),
);

async function spendOnAllChains(): Promise<void> {
  const sender = createViemAccount(client, keys[0]!, { ownerSigner });
  const to = "0x1111111111111111111111111111111111111111";
  const transfer = { to, value: 7n, gas: 100_000n, nonce: 0, chainId: 1, maxFeePerGas: viem.parseGwei("2") } as const;
  assert.deepEqual(await executeEthereumTransaction(await sender.signTransaction(transfer), sender.address), {
    sender: cases[0]!.address,
    received: "7",
  });

  const source = createSolanaSigner(client, keys[1]!);
  const destination = (await kit.generateKeyPairSigner()).address;
  const lifetime = { blockhash: kit.blockhash("1".repeat(32)), lastValidBlockHeight: 0n };
  const instruction = getTransferSolInstruction({ source, destination, amount: 2_000_000n });
  const transaction = await kit.pipe(
    kit.setTransactionMessageFeePayerSigner(source, kit.createTransactionMessage({ version: 0 })),
    (message) => kit.setTransactionMessageLifetimeUsingBlockhash(lifetime, message),
    (message) => kit.appendTransactionMessageInstruction(instruction, message),
    kit.signTransactionMessageWithSigners,
  );
  assert.equal(executeSolanaTransaction(transaction, source.address).sender, solanaAddress);

  const bitcoinCases = cases.slice(2, 7);
  const signers = bitcoinCases.map(({ path }, index) => createBitcoinSigner(client, keys[2 + index]!, { path }));
  const psbt = new Psbt().addOutput({ address: bitcoinCases[0]!.address, value: 49_000n });
  for (const [index, { input, address }] of bitcoinCases.entries()) {
    const isTaproot = input.scheme === "bip340";
    const witnessUtxo = { script: (isTaproot ? payments.p2tr : payments.p2wpkh)({ address }).output!, value: 10_000n };
    const taprootFields = isTaproot ? { tapInternalKey: signers[index]!.internalPublicKey } : {};
    psbt.addInput({ hash: "11".repeat(32), index, witnessUtxo, ...taprootFields });
  }
  for (const [index, signer] of signers.entries()) await psbt.signInputAsync(index, signer);
  assert.deepEqual(
    executeBitcoinTransaction(psbt.finalizeAllInputs()).senders,
    bitcoinCases.map(({ address }) => address),
  );
}

test("imported keys have the addresses that viem, @solana/kit and bitcoinjs derive", () => {
  for (const [index, { address, path }] of cases.entries()) {
    assert.ok(Object.values(keys[index]!.deriveAddresses({ path })).includes(address), `case ${index}`);
    assert.ok(keys[index]!.isImported);
  }
});

test("a repetition returns the keys, and a bad input is named without its secret", async () => {
  const [repeated, conflicting] = await client.importKeys([inputs[1]!, { ...inputs[2]!, label: inputs[0]!.label }]);
  assert.equal(repeated!.status === "fulfilled" && repeated!.value.id, keys[1]!.id);
  assert.equal(conflicting!.status === "rejected" && conflicting!.reason.code, "conflict");
  const mistyped = { ...inputs[0]!, privateKey: `${mnemonic}x` };
  await assertRefusal(client.importKeys([inputs[1]!, mistyped]), "invalid_argument", /^inputs\[1\]: word 12 of the/);
  await assertRefusal(
    client.importKey({ ...inputs[1]!, owner: new Uint8Array() }),
    "invalid_argument",
    /owner is empty/,
  );
  await assertRefusal(client.sign(keys[0]!.id, new Uint8Array(32)), "permission_denied");
});

test("an imported account has the keys, addresses and xpubs of its wallet", async () => {
  const wallet = HDKey.fromMasterSeed(pbkdf2Sync(mnemonic, "mnemonic", 2048, 64, "sha512"));
  const accountPath = "m/84'/0'/0'";
  const expected = wallet.derive(accountPath);
  const exports = [
    { privateKey: mnemonic, path: accountPath },
    { privateKey: wallet.privateExtendedKey, path: accountPath },
    { privateKey: wallet.derive("m/84'/0'").privateExtendedKey, path: "0'" },
    { privateKey: expected.privateExtendedKey },
  ].map((fields, index) => ({ ...fields, scheme: "ecdsa-secp256k1", label: `account-${index}` }) as const);
  for (const result of [...(await client.importKeys(exports)), ...(await client.importKeys(exports))]) {
    const imported = result.status === "fulfilled" ? result.value : assert.fail(result.reason);
    const child = expected.derive("m/0/5");
    for (const key of [imported, await client.getKey(imported.id)]) {
      assert.deepEqual(key.publicKey, expected.publicKey);
      assert.equal(key.formatXpub(), expected.publicExtendedKey);
      assert.equal(key.formatXpub(path), child.publicExtendedKey);
      assert.equal(key.deriveAddresses({ path }).bitcoin, payments.p2wpkh({ pubkey: child.publicKey! }).address);
    }
    assert.ok((await cluster.runCommand("key", "derive", imported.id)).includes(expected.publicExtendedKey));
  }
  const earlier = { ...exports[3]!, label: "earlier" };
  const stored = await client.importKey({
    ...earlier,
    privateKey: expected.privateKey!,
    chainCode: expected.chainCode!,
  });
  const repeated = await client.importKey(earlier);
  assert.deepEqual([stored.lacksOrigin, repeated.lacksOrigin, repeated.id], [false, true, stored.id]);
  await assertRefusal(client.importKey({ ...exports[3]!, path: accountPath }), "invalid_argument", /depth 3/);
});

test("a private key may be an ArrayBuffer or an array of bytes", async () => {
  const input = { scheme: "ecdsa-secp256k1", label: "bytes" } as const;
  for (const privateKey of [Uint8Array.from(secret).buffer, [...secret]]) {
    assert.deepEqual((await client.importKey({ ...input, privateKey })).publicKey, master.publicKey);
  }
  await assertRefusal(client.importKey({ ...input, privateKey: [256, ...secret.slice(1)] }), "invalid_argument", /255/);
});

test("an error quotes no secret of the wrong type", async () => {
  const digits = "1234567890".repeat(7);
  const fields = [{ privateKey: BigInt(digits) }, { passphrase: 1234567890 }, { [digits]: "a" }];
  for (const input of [BigInt(digits), ...fields.map((field) => ({ ...inputs[0]!, ...field }))]) {
    await assertRefusal(client.importKeys([input as ImportInput]), "invalid_argument", /^(?!.*1234567890)/);
  }
});

test("imported keys spend on the three chains after a refresh, a catch-up and a repair", async () => {
  await spendOnAllChains();
  await cluster.signalNodes("SIGKILL", [5, 6]);
  await rm(join(cluster.root, "cluster/nodes/6/data"), { recursive: true });
  for (const key of keys.slice(0, 2)) await waitUntil(() => client.refreshKey(key.id));
  for (const node of ["5", "6"]) await cluster.runClusterCommand("start-node", node);
  await waitUntil(async () => {
    const { nodes } = JSON.parse(await cluster.runCommand("status", "--json")) as { nodes: { state: string }[] };
    assert.ok(nodes.every(({ state }) => state === "current"));
  });
  await cluster.signalNodes("SIGKILL", [0, 1, 2]);
  await spendOnAllChains();
});
