// Spends a P2WPKH output and a Taproot output with bitcoinjs signers, and
// executes the transaction in btcd's script engine.
//
//   DILMUN_PROFILE=/tmp/vault/profile.json node build/examples/bitcoin.js
import * as ecc from "@bitcoinerlab/secp256k1";
import { DilmunClient } from "@dilmun-keyvault/sdk";
import { createBitcoinSigner } from "@dilmun-keyvault/sdk/bitcoin";
import { Psbt, address, initEccLib } from "bitcoinjs-lib";
import { executeBitcoinTransaction } from "./vm/bitcoin.js";

initEccLib(ecc); // bitcoinjs needs a curve library for Taproot.

const vault = await DilmunClient.open(process.env.DILMUN_PROFILE!);
// The same label returns the same key on every run.
const segwitKey = await vault.createKey("ecdsa-secp256k1", { label: "example-user" });
const taprootKey = await vault.createKey("bip340", { label: "example-user" });
const path = [0, 0];
const segwitSigner = createBitcoinSigner(vault, segwitKey, { path });
const taprootSigner = createBitcoinSigner(vault, taprootKey, { path });

// On a network, the transaction ID, the indexes and the values are those of the addresses' unspent outputs.
const hash = "11".repeat(32);
const segwitScript = address.toOutputScript(segwitKey.deriveAddresses({ path }).bitcoin!);
const taprootScript = address.toOutputScript(taprootKey.deriveAddresses({ path }).bitcoin!);
const psbt = new Psbt()
  .addInput({ hash, index: 0, witnessUtxo: { script: segwitScript, value: 50_000n } })
  .addInput({
    hash,
    index: 1,
    witnessUtxo: { script: taprootScript, value: 50_000n },
    tapInternalKey: taprootSigner.internalPublicKey,
  })
  .addOutput({ address: "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", value: 99_000n });

await Promise.all([psbt.signInputAsync(0, segwitSigner), psbt.signInputAsync(1, taprootSigner)]);
psbt.finalizeAllInputs();
vault.close();

// On a network: broadcast psbt.extractTransaction().toHex().
console.log(JSON.stringify(executeBitcoinTransaction(psbt)));
