import { type Addresses, type BitcoinPrefix, formatAddresses } from "./address.js";
import { checkType, readArray, readOptions } from "./arguments.js";
import { type Derivation, type RootKey, deriveChild, derivePublicKey } from "./derivation.js";
import { DilmunError, checkArgument } from "./errors.js";
import type { Key as KeyMessage } from "./generated/dilmun/v1/keys_pb.js";
import { type Scheme, parseKeyId } from "./key-id.js";
import { type OwnerType, getOwnerType } from "./owner.js";

/** A key's position in its lifecycle. Only an enabled key signs. */
export type KeyState = "enabled" | "disabled" | "pending_deletion" | "deleted";

/** Selects the key and the network of an address. */
export interface AddressOptions extends Omit<Derivation, "taproot"> {
  /** The default is "bc". */
  bitcoinPrefix?: BitcoinPrefix;
}

/** The public record of a key. Store its id, and call getKey to load the record again. */
export class Key {
  readonly id: string;
  readonly scheme: Scheme;
  /** 32 bytes, or 33 for ECDSA. It is always verified against id. */
  readonly publicKey: Uint8Array;
  /** The epoch of the key's shard. It is informational and unverified. */
  readonly epoch: number;
  readonly state: KeyState;
  /** The time at which a pending deletion becomes final. */
  readonly deleteAt: Date | undefined;
  /** A result of encodeOwner, encodePasskey or encodeOwnerSet. */
  readonly owner: Uint8Array | undefined;
  readonly ownerType: OwnerType | undefined;
  /** A pending recovery: the value that owner gets, and the earliest time of that. */
  readonly recovery: { owner: Uint8Array; recoverAt: Date } | undefined;
  /** Undefined for the namespace "default". */
  readonly namespace: string | undefined;
  /** Whether the key comes from importKeys, and so has existed whole. */
  readonly isImported: boolean;
  /** After importKeys: the key was imported earlier with depth 0, so it has the wallet's addresses, but another xpub. */
  readonly lacksOrigin: boolean;
  /** After refreshKey: the nodes that took no part with new keys, so that an earlier copy of them still gives their shares. */
  readonly unhealedNodes: number[];
  /** Those of unhealedNodes that are not down or refused, such as one whose disk has stalled. */
  readonly unhealedRunningNodes: number[];
  readonly #root: RootKey;

  /**
   * @param message An untrusted record.
   * @param isConfirmed Whether 4 members attested the owner, the state and the chain code.
   */
  constructor(
    message: KeyMessage,
    readonly isConfirmed: boolean,
  ) {
    this.#root = decodeRootKey(message);
    this.id = message.keyId;
    this.scheme = this.#root.scheme;
    this.publicKey = derivePublicKey(this.#root, {});
    this.epoch = Number(message.epoch);
    this.state = message.state as KeyState;
    this.deleteAt = message.deleteAtMs ? new Date(Number(message.deleteAtMs)) : undefined;
    this.owner = message.owner.length > 0 ? Uint8Array.from(message.owner) : undefined;
    this.ownerType = getOwnerType(message.owner);
    this.namespace = message.namespace || undefined;
    this.isImported = message.isImported;
    this.lacksOrigin = message.lacksOrigin;
    this.unhealedNodes = [...message.unhealedNodes];
    this.unhealedRunningNodes = [...message.unhealedRunningNodes];
    this.recovery =
      message.pendingOwner.length > 0
        ? { owner: Uint8Array.from(message.pendingOwner), recoverAt: new Date(Number(message.recoverAtMs)) }
        : undefined;
  }

  /** Returns the public key under which sign signs with the same derivation. */
  derivePublicKey(options?: Derivation): Uint8Array {
    const derivation = readOptions(options, ["path", "taproot", "merkleRoot"]);
    if (derivation.path?.length) this.#checkChainCode();
    return derivePublicKey(this.#root, derivation);
  }

  /** Returns the key's addresses. That of a "bip340" key is spent by signing with taproot. */
  deriveAddresses(options?: AddressOptions): Addresses {
    const isTaproot = this.scheme === "bip340";
    const {
      path,
      taproot = isTaproot,
      merkleRoot,
      bitcoinPrefix,
    } = readOptions(options as AddressOptions & Derivation, ["path", "taproot", "merkleRoot", "bitcoinPrefix"]);
    checkArgument(
      taproot === isTaproot,
      `taproot is ${taproot}, expected ${isTaproot} for an address of scheme ${this.scheme}`,
    );
    checkNotDeleted(this);
    const publicKey = this.derivePublicKey({ path, merkleRoot, taproot });
    return formatAddresses(this.scheme, publicKey, bitcoinPrefix);
  }

  /** Returns the extended public key at path of a secp256k1 key: an xpub on mainnet, otherwise a tpub. */
  formatXpub(path?: readonly number[], options?: Pick<AddressOptions, "bitcoinPrefix">): string {
    const { bitcoinPrefix } = readOptions(options, ["bitcoinPrefix"]);
    checkNotDeleted(this);
    this.#checkChainCode();
    return deriveChild(this.#root, readArray("path", path ?? []), bitcoinPrefix).publicExtendedKey;
  }

  /** Nobody could sign for an address that derives from a chain code that one server chose. */
  #checkChainCode(): void {
    if (!this.isConfirmed) {
      throw new DilmunError(
        "no_quorum",
        `4 members have not confirmed the chain code of key ${this.id}; call getKey while its group has a quorum`,
      );
    }
  }
}

/** Checks that the ID in an untrusted record is bound to its public key. */
function decodeRootKey(message: KeyMessage): RootKey {
  const id = parseKeyId(message.keyId);
  const parityPrefix = id.scheme === "bip340" ? [message.hasOddY ? 3 : 2] : [];
  const compressedPublicKey = Uint8Array.from([...parityPrefix, ...message.publicKey]);
  if (!id.matchesPublicKey(compressedPublicKey)) {
    throw new Error(`the public key in the record does not match key ID ${message.keyId}`);
  }
  return { scheme: id.scheme, compressedPublicKey, chainCode: message.chainCode, origin: message.origin };
}

export function checkNotDeleted({ id, state }: Key): void {
  if (state !== "deleted") return;
  const remedy = "create a key with a new label";
  throw new DilmunError("key_deleted", `key ${id} is deleted, so funds at its addresses cannot be spent; ${remedy}`);
}

export function checkScheme(key: Key, purpose: string, ...schemes: Scheme[]): void {
  checkType(key instanceof Key, "key", key, "a result of createKey or getKey");
  checkArgument(
    schemes.includes(key.scheme),
    `${purpose} requires the scheme ${schemes.join(" or ")}, but key ${key.id} has ${key.scheme}`,
  );
}
