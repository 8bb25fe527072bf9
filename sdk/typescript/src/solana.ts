/** A @solana/kit signer whose private key is in the cluster. @module */
import {
  type MessagePartialSigner,
  type SignatureDictionary,
  type TransactionPartialSigner,
  getAddressDecoder,
  signatureBytes,
} from "@solana/kit";
import { readArray, readBytes, readObject, readOptions } from "./arguments.js";
import { type DilmunClient, type SignOptions, checkClient } from "./client.js";
import { type Key, checkNotDeleted, checkScheme } from "./key.js";

export type SolanaSignerOptions = Pick<SignOptions, "ownerSigner">;

/** Returns the signer of an "ed25519" key. It serves as fee payer and as the authority of an instruction. */
export function createSolanaSigner(
  client: DilmunClient,
  key: Key,
  options?: SolanaSignerOptions,
): TransactionPartialSigner & MessagePartialSigner {
  checkClient(client);
  checkScheme(key, "a Solana signer", "ed25519");
  checkNotDeleted(key);
  const keyId = key.id;
  const { ownerSigner } = readOptions(options, ["ownerSigner"]);
  const address = getAddressDecoder().decode(key.derivePublicKey());

  /** Signs the bytes in one field of each item. It validates all items before it signs any. */
  async function signItems<Item extends object>(
    name: string,
    items: readonly Item[],
    field: keyof Item & string,
    config: { abortSignal?: AbortSignal } | undefined,
  ): Promise<SignatureDictionary[]> {
    const messages = readArray(name, items).map((item, index) =>
      readBytes(`${name}[${index}].${field}`, item?.[field]),
    );
    const signOptions = { ownerSigner, signal: readObject("config", config ?? {}, ["abortSignal"]).abortSignal };
    const signatures = await Promise.all(messages.map((message) => client.sign(keyId, message, signOptions)));
    return signatures.map(({ bytes }) => ({ [address]: signatureBytes(bytes) }));
  }

  return {
    address,
    signTransactions: (transactions, config) => signItems("transactions", transactions, "messageBytes", config),
    signMessages: (messages, config) => signItems("messages", messages, "content", config),
  };
}
