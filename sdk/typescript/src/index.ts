/**
 * The TypeScript SDK of Dilmun Keyvault. Start with DilmunClient.open. The entry
 * points "/viem", "/solana" and "/bitcoin" have the signers for wallet libraries.
 *
 * @module
 */
export type { Addresses, BitcoinPrefix } from "./address.js";
export { DilmunClient } from "./client.js";
export type {
  CallOptions,
  ClientOptions,
  CreateOptions,
  ListOptions,
  NamespaceOptions,
  OwnerCallOptions,
  SetOwnerOptions,
  SignInput,
  SignOptions,
} from "./client.js";
export type { Derivation } from "./derivation.js";
export { DilmunError, type ErrorCode, type Outcome } from "./errors.js";
export { type ImportInput, MAX_IMPORT_COUNT } from "./import.js";
export type { Scheme } from "./key-id.js";
export type { AddressOptions, Key, KeyState } from "./key.js";
export { type OwnerSet, decodeOwnerSet, encodeOwnerSet } from "./owner-set.js";
export {
  type OwnerSigner,
  type OwnerType,
  type Passkey,
  createOwnerSigner,
  encodeOwner,
  encodePasskey,
} from "./owner.js";
export { type Profile, type Seed, loadProfile } from "./profile.js";
export { MAX_SESSION_LIFETIME_MS, createSessionSigner } from "./session.js";
export { type Signature, encodeDer } from "./signature.js";
export { MAX_BATCH_SIZE } from "./signing.js";
