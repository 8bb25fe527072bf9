// Transfers 1 SOL with a @solana/kit signer, in an in-process Solana VM.
//
//   DILMUN_PROFILE=/tmp/vault/profile.json node build/examples/solana.js
import { DilmunClient } from "@dilmun-keyvault/sdk";
import { createSolanaSigner } from "@dilmun-keyvault/sdk/solana";
import { getTransferSolInstruction } from "@solana-program/system";
import {
  address,
  appendTransactionMessageInstruction,
  blockhash,
  createTransactionMessage,
  pipe,
  setTransactionMessageFeePayerSigner,
  setTransactionMessageLifetimeUsingBlockhash,
  signTransactionMessageWithSigners,
} from "@solana/kit";
import { executeSolanaTransaction } from "./vm/solana.js";

const vault = await DilmunClient.open(process.env.DILMUN_PROFILE!);
// The same label returns the same key on every run.
const key = await vault.createKey("ed25519", { label: "example-user" });
const signer = createSolanaSigner(vault, key);

// On a network: (await rpc.getLatestBlockhash().send()).value.
const lifetime = { blockhash: blockhash("11111111111111111111111111111111"), lastValidBlockHeight: 0n };
const destination = address("4vJ9JU1bJJE96FWSJKvHsmmFADCg4gpZQff4P3bkLKi");
const transfer = getTransferSolInstruction({ source: signer, destination, amount: 1_000_000_000n });
const transaction = await pipe(
  createTransactionMessage({ version: 0 }),
  (message) => setTransactionMessageFeePayerSigner(signer, message),
  (message) => setTransactionMessageLifetimeUsingBlockhash(lifetime, message),
  (message) => appendTransactionMessageInstruction(transfer, message),
  signTransactionMessageWithSigners,
);
vault.close();

// On a network: await sendAndConfirmTransaction(transaction, { commitment: "confirmed" }).
console.log(JSON.stringify(executeSolanaTransaction(transaction, signer.address)));
