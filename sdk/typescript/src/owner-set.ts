import { readArray, readBytes, readStrictObject } from "./arguments.js";
import { checkArgument, checkRange } from "./errors.js";
import { SET_TAG, getOwnerType } from "./owner.js";

/** The bounds of the delay of a deletion or a recovery. */
export const MIN_DELAY_MS = 5 * 60_000;
export const MAX_DELAY_MS = 365 * 24 * 3_600_000;
const MAX_OWNER_COUNT = 4;
const HEADER_SIZE = 9;
const MAX_ELEMENT_SIZE = 200;

/** Several owners, or an owner with a recovery owner. Each is a result of encodeOwner or encodePasskey. */
export interface OwnerSet {
  /** 1 to 4 owners, of which any one signs. */
  owners: readonly Uint8Array[];
  /** owner can replace the owners after delayMs, 5 minutes to 365 days, in which any of them can cancel that. */
  recovery?: { owner: Uint8Array; delayMs: number };
}

function encodeElement(name: string, value: unknown): number[] {
  const owner = readBytes(name, value);
  const isValid = (getOwnerType(owner) ?? "set") !== "set" && owner.length <= MAX_ELEMENT_SIZE;
  checkArgument(isValid, `${name} is not a result of encodeOwner or encodePasskey`);
  return [owner.length, ...owner];
}

/** Returns a set as the owner of createKey, setOwner or startRecovery. docs/api.md specifies the encoding. */
export function encodeOwnerSet(set: OwnerSet): Uint8Array {
  // A misspelled recovery would create a key without one.
  const { owners, recovery: recoveryInput } = readStrictObject("set", set, ["owners", "recovery"]);
  const recovery =
    recoveryInput === undefined ? undefined : readStrictObject("recovery", recoveryInput, ["owner", "delayMs"]);
  const elements = readArray("owners", owners).map((owner, index) => encodeElement(`owners[${index}]`, owner));
  checkRange("the number of owners", elements.length, 1, MAX_OWNER_COUNT);
  if (!recovery && elements.length === 1) return Uint8Array.from(elements[0]!.slice(1));
  if (recovery) checkRange("recovery.delayMs", recovery.delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
  const header = Buffer.alloc(HEADER_SIZE, SET_TAG);
  header.writeBigUInt64BE(BigInt(recovery?.delayMs ?? 0), 1);
  const recoveryElement = recovery ? encodeElement("recovery.owner", recovery.owner) : [0];
  return Uint8Array.from([...header, ...recoveryElement, ...elements.flat()]);
}

/** Returns an owner of any type, such as Key.owner, as a set. */
export function decodeOwnerSet(owner: Uint8Array): OwnerSet {
  const bytes = readBytes("owner", owner);
  if (getOwnerType(bytes) !== "set") return { owners: [bytes] };
  const elements = [];
  for (let offset = HEADER_SIZE; offset < bytes.length;) {
    const end = offset + 1 + bytes[offset]!;
    checkArgument(end <= bytes.length, `the owner set of ${bytes.length} bytes ends inside an element`);
    elements.push(bytes.slice(offset + 1, end));
    offset = end;
  }
  const [recoveryOwner, ...owners] = elements;
  const delayMs = Number(new DataView(bytes.buffer).getBigUint64(1));
  return recoveryOwner?.length ? { owners, recovery: { owner: recoveryOwner, delayMs } } : { owners };
}
