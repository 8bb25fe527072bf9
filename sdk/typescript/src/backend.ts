import type { AuthorizationOptions, Operation, RequestFields } from "./authorization.js";
import type { CreateOptions } from "./creation.js";
import type { KeyId, Scheme } from "./key-id.js";
import type { Key } from "./key.js";
import type { Signature } from "./signature.js";

/** The operation of each method that returns the record of one key. */
export const KEY_OPERATIONS = {
  getKey: "get_key",
  refreshKey: "refresh_key",
  disableKey: "disable_key",
  enableKey: "enable_key",
  scheduleDeletion: "schedule_deletion",
  cancelDeletion: "cancel_deletion",
  setOwner: "set_owner",
  startRecovery: "start_recovery",
  cancelRecovery: "cancel_recovery",
} satisfies Record<string, Operation>;
export type KeyMethod = keyof typeof KEY_OPERATIONS;

export type KeyFields = RequestFields & { keyId: string };
export type SignFields = KeyFields & { message: Uint8Array };
export type RequestOptions = AuthorizationOptions & { signal?: AbortSignal };

export interface KeyPage {
  keys: Key[];
  hasMore: boolean;
}

/** Carries out the calls of a DilmunClient, which has validated their arguments. */
export interface Backend {
  createKeys(scheme: Scheme, count: number, options: CreateOptions): Promise<Key[]>;
  signMessage(id: KeyId, fields: SignFields, options: RequestOptions): Promise<Signature>;
  fetchKey(method: KeyMethod, fields: KeyFields, options: RequestOptions): Promise<Key>;
  /** Returns up to count keys of a group, after keyId. */
  fetchPage(fields: { group: number; keyId?: string; count: number }, signal?: AbortSignal): Promise<KeyPage>;
  getGroupCount(signal?: AbortSignal): Promise<number>;
  close(): void;
}
