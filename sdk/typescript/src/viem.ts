/** A viem account whose private key is in the cluster. @module */
import { secp256k1 } from "@noble/curves/secp256k1.js";
import {
  type Hex,
  type LocalAccount,
  bytesToHex,
  hashMessage,
  hashTypedData,
  hexToBytes,
  keccak256,
  serializeSignature,
  serializeTransaction,
} from "viem";
import { hashAuthorization } from "viem/utils";
import { formatEthereumAddress } from "./address.js";
import { readFunction, readObject, readOptions } from "./arguments.js";
import { type DilmunClient, type SignOptions, checkClient } from "./client.js";
import { type Key, checkNotDeleted, checkScheme } from "./key.js";
import {
  checkRecipients,
  readAuthorization,
  readHex,
  readMessage,
  readTransaction,
  readTypedData,
  runEncoder,
} from "./viem-input.js";

export type ViemAccountOptions = Pick<SignOptions, "path" | "ownerSigner">;

/** A local account that has every signing method. */
export type DilmunAccount = LocalAccount<"dilmun"> & Required<Pick<LocalAccount, "sign" | "signAuthorization">>;

/** Returns the account of an "ecdsa-secp256k1" key, or of its child at options.path. */
export function createViemAccount(client: DilmunClient, key: Key, options?: ViemAccountOptions): DilmunAccount {
  checkClient(client);
  checkScheme(key, "an Ethereum account", "ecdsa-secp256k1");
  checkNotDeleted(key);
  const keyId = key.id;
  const { path, ownerSigner } = readOptions(options, ["path", "ownerSigner"]);
  const signOptions = { path, ownerSigner };
  const publicKey = key.derivePublicKey({ path });

  async function signHash(hash: Hex) {
    const { bytes, recoveryId } = await client.sign(keyId, hexToBytes(hash), signOptions);
    return {
      r: bytesToHex(bytes.subarray(0, 32)),
      s: bytesToHex(bytes.subarray(32)),
      v: 27n + BigInt(recoveryId),
      yParity: recoveryId,
    };
  }

  return {
    type: "local",
    source: "dilmun",
    address: formatEthereumAddress(publicKey),
    publicKey: bytesToHex(secp256k1.Point.fromBytes(publicKey).toBytes(false)),
    sign: async (parameters) => serializeSignature(await signHash(readHex("hash", parameters?.hash))),
    signMessage: async (parameters) =>
      serializeSignature(await signHash(hashMessage(readMessage(parameters?.message)))),
    signTypedData: async (typedData) =>
      serializeSignature(await signHash(await runEncoder(() => hashTypedData(readTypedData(typedData))))),
    async signTransaction(input, options) {
      const { serializer = serializeTransaction } = readObject("options", options ?? {}, ["serializer"]);
      readFunction("serializer", serializer);
      const transaction = readTransaction(input, serializer !== serializeTransaction);
      // The signature covers neither an earlier signature nor the sidecars of EIP-4844.
      const signable: typeof transaction = {
        ...transaction,
        r: undefined,
        s: undefined,
        v: undefined,
        yParity: undefined,
      };
      if (transaction.type === "eip4844" || transaction.blobs || transaction.sidecars)
        Object.assign(signable, { sidecars: false });
      const serialize = async (fields: typeof transaction) =>
        readHex("the result of serializer", await runEncoder(() => serializer(fields)));
      const serialized = await serialize(signable);
      await checkRecipients(signable, serialize);
      const signature = await signHash(keccak256(serialized));
      return runEncoder(() => serializer(transaction, signature));
    },
    async signAuthorization(parameters) {
      const authorization = readAuthorization("authorization", parameters);
      return { ...authorization, ...(await signHash(await runEncoder(() => hashAuthorization(authorization)))) };
    },
  };
}
