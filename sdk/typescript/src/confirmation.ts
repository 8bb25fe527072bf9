import type { AuthorizedRequest } from "./authorization.js";
import { type AttemptOptions, type Call, runCall } from "./call.js";
import { areBytesEqual, computeDigest, verifyEd25519 } from "./crypto.js";
import { type DilmunError, decodeError, findErrorDetail, getErrorCode, setOutcome } from "./errors.js";
import type { Attestation, Key as KeyMessage } from "./generated/dilmun/v1/keys_pb.js";
import { Key, decodeKeys } from "./key.js";
import type { NodeConnection } from "./node.js";
import { RosterFollower } from "./roster.js";
import type { Router } from "./router.js";
import { type Roster, THRESHOLD } from "./topology.js";

/** An idempotent request that returns keys. */
export interface KeyCall extends Omit<
  Call<{ keys?: KeyMessage[]; key?: KeyMessage; attestation?: Attestation }>,
  "collect"
> {
  request: AuthorizedRequest;
  /** Accepts one member's unconfirmed records if the group has no quorum. */
  allowsUnconfirmed?: boolean;
}

/** One member's answer. */
export interface Report {
  seat: number;
  messages: KeyMessage[];
  /** Replaces messages if the member reports that the log has rejected a change. */
  rejection?: DilmunError;
  digest: Uint8Array;
  /** The member key that signed digest, if any. */
  attestedBy?: Uint8Array;
}

/**
 * Returns the largest set of reports that attest the same answer. Only the keys of one
 * roster count: member keys that were stolen at different times must not add up to a quorum.
 */
export function selectAgreeingReports(reports: Report[], roster: Roster): Report[] {
  const attested = reports.filter(
    ({ seat, attestedBy }) => attestedBy && areBytesEqual(attestedBy, roster.keys[seat]!),
  );
  const candidates = attested.map(({ digest }) => attested.filter((other) => areBytesEqual(other.digest, digest)));
  return candidates.sort((left, right) => right.length - left.length)[0] ?? [];
}

/** Has 4 members confirm key records or a rejection. At most 3 are corrupt, so one of the 4 is honest. */
export class KeyConfirmer {
  readonly #rosters: RosterFollower;

  constructor(private readonly router: Router) {
    this.#rosters = new RosterFollower(router);
  }

  async fetchKeys(call: KeyCall): Promise<Key[]> {
    const reportsBySeat = new Map<number, Report>();
    let agreeing: Report[] = [];
    try {
      await runCall(this.router, {
        ...call,
        // One member passes a write to the log, and the others then only report its result.
        initialWidth: call.callClass === "read" ? THRESHOLD : 1,
        send: (node, options) => this.#fetchReport(call, node, options),
        collect: ({ seat }, report) => {
          reportsBySeat.set(seat, report);
          agreeing = selectAgreeingReports([...reportsBySeat.values()], this.#rosters.getRoster(call.group));
          return THRESHOLD - agreeing.length;
        },
      });
    } catch (error) {
      if (call.callClass === "write") throw setOutcome(error, "unknown");
      if (!call.allowsUnconfirmed || getErrorCode(error) !== "no_quorum" || reportsBySeat.size === 0) throw error;
      return decodeNewestKeys([...reportsBySeat.values()], false);
    }
    if (agreeing[0]?.rejection) throw setOutcome(agreeing[0].rejection, "rejected");
    return decodeNewestKeys(agreeing, true);
  }

  async #fetchReport(call: KeyCall, node: NodeConnection, options: AttemptOptions): Promise<Report> {
    const { group } = call;
    const { attestation, ...report } = await fetchAnswer(call, node, options);
    if (!attestation) return report;
    const roster = await this.#rosters.followRoster(group, node, attestation.rosterVersion, options.signal);
    const memberKey = roster.keys[node.seat]!;
    if (verifyEd25519(memberKey, report.digest, attestation.signature)) return { ...report, attestedBy: memberKey };
    // The node's key may have been replaced since.
    if (attestation.rosterVersion < roster.version) return report;
    throw new Error("the attestation is not signed by the node's member key");
  }
}

/** Returns a member's keys or rejection, with an attestation that is not yet verified. */
async function fetchAnswer(
  { group, request, callClass, send }: KeyCall,
  node: NodeConnection,
  options: AttemptOptions,
): Promise<Report & { attestation?: Attestation }> {
  let response;
  try {
    response = await send(node, options);
  } catch (error) {
    const { code, attestation } = findErrorDetail(error) ?? {};
    if (!code || !attestation || callClass !== "write") throw error;
    const digest = computeDigest("rejection-attestation", request.statement, code);
    return { seat: node.seat, messages: [], rejection: decodeError(error), digest, attestation };
  }
  const { key, keys: messages = key ? [key] : [], attestation } = response;
  const { count = 1, batchIndex = 0, batchSize = 1, keyId } = request.body;
  // An earlier use of the request ID may have fixed another batch size, which batch 0 shows.
  const expectedCount = Math.min(batchIndex > 0 ? batchSize : messages.length || 1, count - batchIndex * batchSize);
  if (messages.length !== expectedCount) {
    throw new Error(`the response has ${messages.length} keys, expected ${expectedCount}`);
  }
  if (decodeKeys(group, messages).some(({ id }) => keyId && id !== keyId)) {
    throw new Error(`the response does not describe key ${keyId}`);
  }
  const rows = messages.map((record) => [
    record.keyId,
    record.chainCode,
    record.owner,
    record.state,
    record.deleteAtMs,
    ...(record.pendingOwner.length > 0 || record.recoverAtMs ? [record.pendingOwner, record.recoverAtMs] : []),
  ]);
  return { seat: node.seat, messages, digest: computeDigest("key-attestation", request.statement, rows), attestation };
}

/** Takes each key from the report with its highest epoch. reports must not be empty. */
function decodeNewestKeys(reports: Report[], isConfirmed: boolean): Key[] {
  return reports
    .map((report) => report.messages)
    .reduce((newest, messages) =>
      newest.map((record, index) => (messages[index]!.epoch > record.epoch ? messages[index]! : record)),
    )
    .map((record) => new Key(record, isConfirmed));
}
