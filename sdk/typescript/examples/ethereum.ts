// Transfers 1 ETH with a viem account, in an in-process EVM.
//
//   DILMUN_PROFILE=/tmp/vault/profile.json node build/examples/ethereum.js
import { DilmunClient } from "@dilmun-keyvault/sdk";
import { createViemAccount } from "@dilmun-keyvault/sdk/viem";
import { parseEther, parseGwei } from "viem";
import { executeEthereumTransaction } from "./vm/ethereum.js";

const vault = await DilmunClient.open(process.env.DILMUN_PROFILE!);
// The same label returns the same key on every run.
const key = await vault.createKey("ecdsa-secp256k1", { label: "example-user" });
const account = createViemAccount(vault, key, { path: [0, 0] });

const transaction = await account.signTransaction({
  chainId: 1,
  nonce: 0,
  to: "0x1111111111111111111111111111111111111111",
  value: parseEther("1"),
  gas: 21_000n,
  maxFeePerGas: parseGwei("20"),
  maxPriorityFeePerGas: parseGwei("1"),
});
vault.close();

// On a network: await publicClient.sendRawTransaction({ serializedTransaction: transaction }).
console.log(JSON.stringify(await executeEthereumTransaction(transaction, account.address)));
