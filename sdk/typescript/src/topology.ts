import { hex } from "@scure/base";
import { computeDigest } from "./crypto.js";
import { DilmunError, getErrorMessage } from "./errors.js";
import { decodeText } from "./files.js";
import { type Authority, type Envelope, verifyEnvelope } from "./operators.js";

export const SEAT_COUNT = 7;
export const THRESHOLD = 4;
export const MAX_TOPOLOGY_SIZE = 8 << 20;

/** The member key of each seat of a group. */
export interface Roster {
  version: number;
  keys: Uint8Array[];
}

/** The part of the operator-signed description of a cluster that a client uses. */
export interface Topology {
  clusterId: string;
  version: number;
  authority: Authority;
  /** If it is set, it replaces the CA of the profile. */
  caCertificates: string | undefined;
  shardSize: number;
  /** The number of groups in the oldest generation, which record where the keys of each request ID are. */
  homeGroupCount: number;
  groups: { checkpoint: Roster; addresses: string[] }[];
}

interface TopologyBody {
  cluster_id: string;
  version: number;
  credentials: { id: string }[] | null;
  ca_certificates?: string;
  settings: { shard_size: number };
  groups: {
    checkpoint: { version: number; keys: string[] };
    members: { api_address: string }[];
    generation?: number;
  }[];
}

/** Verifies an untrusted document against the cluster's root key. See also followsAuthority. */
export function parseTopology(document: Uint8Array, operatorPublicKey: Uint8Array): Topology {
  try {
    if (document.length > MAX_TOPOLOGY_SIZE)
      throw new Error(`it is larger than the limit of ${MAX_TOPOLOGY_SIZE} bytes`);
    const text = decodeText(document);
    const envelope = JSON.parse(text) as Envelope;
    const signedText = extractSignedText(text);
    const body = JSON.parse(signedText) as TopologyBody;
    return {
      ...verifyEnvelope(envelope, computeDigest("topology", Buffer.from(signedText)), body, operatorPublicKey),
      clusterId: body.cluster_id,
      caCertificates: body.ca_certificates,
      shardSize: body.settings.shard_size,
      homeGroupCount: body.groups.filter(({ generation }) => generation === body.groups[0]?.generation).length,
      groups: body.groups.map(({ checkpoint, members }) => ({
        checkpoint: { version: checkpoint.version, keys: checkpoint.keys.map((key) => hex.decode(key)) },
        addresses: members.map((member) => member.api_address),
      })),
    };
  } catch (cause) {
    throw new DilmunError("invalid_argument", `invalid topology: ${getErrorMessage(cause)}`, { cause });
  }
}

/**
 * Returns the source text of the "topology" field of valid JSON, without white
 * space. JSON.stringify would not reproduce the signer's escape sequences.
 */
function extractSignedText(json: string): string {
  const tokens: string[] = json.match(/"(?:[^"\\]|\\.)*"|[{}:]|[^"{}: \t\r\n]+/g) ?? [];
  const start = tokens.indexOf('"topology"') + 2;
  for (let end = start, depth = 0; end < tokens.length; end++) {
    depth += Number(tokens[end] === "{") - Number(tokens[end] === "}");
    if (depth === 0) return tokens.slice(start, end + 1).join("");
  }
  throw new Error('it has no "topology" field');
}
