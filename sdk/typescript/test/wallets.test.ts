import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { test } from "node:test";
import * as ecc from "@bitcoinerlab/secp256k1";
import { getTransferSolInstruction } from "@solana-program/system";
import * as kit from "@solana/kit";
import { Psbt, initEccLib, opcodes, payments, script } from "bitcoinjs-lib";
import * as viem from "viem";
import { HDKey, publicKeyToAddress } from "viem/accounts";
import { recoverAuthorizationAddress } from "viem/utils";
import { executeBitcoinTransaction } from "../examples/vm/bitcoin.js";
import { executeEthereumTransaction } from "../examples/vm/ethereum.js";
import { executeSolanaTransaction } from "../examples/vm/solana.js";
import { createBitcoinSigner } from "../src/bitcoin.js";
import { createOwnerSigner, encodeOwner } from "../src/index.js";
import { createSolanaSigner } from "../src/solana.js";
import { createViemAccount } from "../src/viem.js";
import { startCluster } from "./cluster.js";

initEccLib(ecc);
const client = await (await startCluster()).openClient();
const ownerKeys = generateKeyPairSync("ed25519");
const owner = encodeOwner(ownerKeys.publicKey);
const ownerSigner = createOwnerSigner(ownerKeys.privateKey);
const ecdsaKey = await client.createKey("ecdsa-secp256k1", { owner, ownerType: "ed25519" });
const bip340Key = await client.createKey("bip340", { owner, ownerType: "ed25519" });
const ed25519Key = await client.createKey("ed25519", { owner, ownerType: "ed25519" });
const path = [0, 5];

const account = createViemAccount(client, ecdsaKey, { path, ownerSigner });
const to = "0x1111111111111111111111111111111111111111";
const transfer = { to, value: 7n, gas: 100_000n, nonce: 0 } as const;
const fees = { chainId: 1, maxFeePerGas: viem.parseGwei("2") };

test("the EVM recovers the account as the sender of each transaction type", async () => {
  assert.equal(publicKeyToAddress(account.publicKey), account.address);
  assert.deepEqual(
    HDKey.fromExtendedKey(ecdsaKey.formatXpub()).derive("m/0/5").publicKey,
    ecdsaKey.derivePublicKey({ path }),
  );
  const authorization = await account.signAuthorization({ address: to, chainId: 1, nonce: 1 });
  assert.equal(await recoverAuthorizationAddress({ authorization }), account.address);
  const gasPrice = fees.maxFeePerGas;
  const transactions: viem.TransactionSerializable[] = [
    { ...transfer, gasPrice },
    { ...transfer, gasPrice, chainId: 1 },
    { ...transfer, gasPrice, chainId: 1, accessList: [{ address: to, storageKeys: [] }] },
    { ...transfer, ...fees },
    { ...transfer, ...fees, authorizationList: [authorization] },
    viem.parseTransaction(await account.signTransaction({ ...transfer, ...fees })),
  ];
  for (const transaction of transactions) {
    const result = await executeEthereumTransaction(await account.signTransaction(transaction), account.address);
    assert.deepEqual(result, { sender: account.address, received: "7" });
  }
});

test("the EVM rejects an altered transaction", async () => {
  const signed = viem.parseTransaction(await account.signTransaction({ ...transfer, ...fees }));
  await assert.rejects(
    executeEthereumTransaction(viem.serializeTransaction({ ...signed, value: 8n }), account.address),
    /enough funds/,
  );
});

test("a viem wallet client signs messages, typed data and hashes", async () => {
  const wallet = viem.createWalletClient({
    account,
    transport: viem.custom({ request: () => assert.fail("unexpected RPC") }),
  });
  const message = "hello";
  assert.equal(
    await viem.recoverMessageAddress({ message, signature: await wallet.signMessage({ message }) }),
    account.address,
  );
  const typedData = {
    domain: { chainId: 1 },
    types: { Note: [{ name: "text", type: "string" }] },
    primaryType: "Note",
    message: { text: message },
  } as const;
  assert.equal(
    await viem.recoverTypedDataAddress({ ...typedData, signature: await wallet.signTypedData(typedData) }),
    account.address,
  );
  const hash = viem.keccak256("0x01");
  assert.equal(await viem.recoverAddress({ hash, signature: await account.sign({ hash }) }), account.address);
});

test("the Solana VM accepts a transfer with a separate fee payer, and rejects an altered one", async () => {
  const payer = createSolanaSigner(client, ed25519Key, { ownerSigner });
  const cosigner = createSolanaSigner(client, await client.createKey("ed25519"));
  assert.equal(payer.address, ed25519Key.deriveAddresses().solana);
  const transaction = await kit.pipe(
    kit.createTransactionMessage({ version: "legacy" }),
    (message) => kit.setTransactionMessageFeePayerSigner(payer, message),
    (message) =>
      kit.setTransactionMessageLifetimeUsingBlockhash(
        { blockhash: kit.blockhash("1".repeat(32)), lastValidBlockHeight: 0n },
        message,
      ),
    (message) =>
      kit.appendTransactionMessageInstructions(
        [
          getTransferSolInstruction({ source: payer, destination: cosigner.address, amount: 3_000_000n }),
          getTransferSolInstruction({ source: cosigner, destination: payer.address, amount: 1_000_000n }),
        ],
        message,
      ),
    kit.signTransactionMessageWithSigners,
  );
  assert.deepEqual(executeSolanaTransaction(transaction, payer.address), {
    sender: payer.address,
    received: "2000000",
  });
  const altered = Uint8Array.from(kit.getTransactionEncoder().encode(transaction));
  altered[altered.length - 8]! ^= 1;
  assert.throws(
    () => executeSolanaTransaction(kit.getTransactionDecoder().decode(altered), payer.address),
    /SignatureFailure/,
  );

  const message = kit.createSignableMessage("hello");
  const [signatures] = await payer.signMessages([message]);
  assert.ok(
    await kit.verifySignature(
      await kit.getPublicKeyFromAddress(payer.address),
      signatures![payer.address]!,
      message.content,
    ),
  );
});

test("btcd accepts P2WPKH, Taproot key spends with and without a script tree, and a script spend", async () => {
  const segwitSigner = createBitcoinSigner(client, ecdsaKey, { path, ownerSigner });
  const keySigner = createBitcoinSigner(client, bip340Key, { path, ownerSigner });
  const leafSigner = createBitcoinSigner(client, bip340Key, { path: [1], taproot: false, ownerSigner });
  const tapInternalKey = keySigner.internalPublicKey;
  const leaf = { output: script.compile([leafSigner.publicKey, opcodes.OP_CHECKSIG]), redeemVersion: 0xc0 };
  const segwit = payments.p2wpkh({ pubkey: segwitSigner.publicKey });
  const keyOnly = payments.p2tr({ internalPubkey: tapInternalKey });
  const withTree = payments.p2tr({ internalPubkey: tapInternalKey, scriptTree: leaf, redeem: leaf });
  const treeSigner = createBitcoinSigner(client, bip340Key, { path, merkleRoot: withTree.hash, ownerSigner });
  const inputs = [
    { payment: segwit, signer: segwitSigner },
    { payment: keyOnly, signer: keySigner, tapInternalKey },
    { payment: withTree, signer: treeSigner, tapInternalKey, tapMerkleRoot: withTree.hash! },
    {
      payment: withTree,
      signer: leafSigner,
      tapLeafScript: [{ leafVersion: 0xc0, script: leaf.output, controlBlock: withTree.witness!.at(-1)! }],
    },
  ];
  const psbt = new Psbt().addOutput({ script: segwit.output!, value: 39_000n });
  for (const [index, { payment, signer: _, ...fields }] of inputs.entries()) {
    psbt.addInput({
      hash: "11".repeat(32),
      index,
      witnessUtxo: { script: payment.output!, value: 10_000n },
      ...fields,
    });
  }
  await Promise.all(inputs.map(({ signer }, index) => psbt.signInputAsync(index, signer)));
  const treeAddress = bip340Key.deriveAddresses({ path, merkleRoot: withTree.hash }).bitcoin;
  assert.deepEqual(executeBitcoinTransaction(psbt.finalizeAllInputs()), {
    senders: [
      ecdsaKey.deriveAddresses({ path }).bitcoin,
      bip340Key.deriveAddresses({ path }).bitcoin,
      treeAddress,
      treeAddress,
    ],
    received: "39000",
  });
});

test("each signer refuses a key of another scheme", async () => {
  const expected = { code: "invalid_argument", message: /requires the scheme/ };
  assert.throws(() => createViemAccount(client, bip340Key), expected);
  assert.throws(() => createSolanaSigner(client, ecdsaKey), expected);
  assert.throws(() => createBitcoinSigner(client, ed25519Key), expected);
  await assert.rejects(createBitcoinSigner(client, bip340Key).sign(new Uint8Array(32)), expected);
});
