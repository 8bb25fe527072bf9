import { performance } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { type AuthorizationOptions, type RequestFields, authorizeRequest, fetchIdentity } from "./authorization.js";
import type { Channel } from "./channel.js";
import { type DilmunError, decodeErrorDetail } from "./errors.js";
import { KeyService, type SignResponse, type SignResult } from "./generated/dilmun/v1/keys_pb.js";
import { type Scheme, parseKeyId } from "./key-id.js";
import { type Signature, decodeSignature } from "./signature.js";

/** The largest number of inputs of signBatch. */
export const MAX_BATCH_SIZE = 256;
/** The agent's limit on a request, and what one input of a batch needs beside its message. */
const MAX_REQUEST_SIZE = 4 << 20;
const INPUT_OVERHEAD = 4 << 10;
/** The least number of a batch's inputs that the agent signs at a time. */
const MIN_BATCH_WINDOW = 32;
/** The time for which an approved input of a batch waits for the owners of the others. */
const APPROVAL_DELAY_MS = 50;

/** The validated arguments of one signature. */
export interface SignTask {
  scheme: Scheme;
  fields: RequestFields & { message: Uint8Array };
  options: AuthorizationOptions;
}

/** timeoutMs is what remains of the call's timeout. It is not sent. */
type SignRequest = SignTask["fields"] & { authorization?: { requestId: string }; timeoutMs: number };

/** The inputs of a batch and a group whose owners have signed by the same time. An input may expire while another owner is silent. */
interface Round {
  requests: SignRequest[];
  isOpen: boolean;
  hasEnded: boolean;
  responses: Promise<Map<SignRequest, Promise<SignResponse>>>;
  results: Promise<PromiseSettledResult<SignResponse>[]>;
}

function isQuorumFailure(result: PromiseSettledResult<unknown>): result is PromiseRejectedResult {
  return result.status === "rejected" && (result.reason as DilmunError | undefined)?.code === "no_quorum";
}

/** Sends signing requests to the agent, alone or in batches. */
export class SignSender {
  /** The ECDSA requests of this turn of the event loop. */
  #burst?: { requests: SignRequest[]; ended: Promise<void>; responses?: Map<SignRequest, Promise<SignResponse>> };

  constructor(private readonly channel: Channel) {}

  async signMessage(task: SignTask, signal?: AbortSignal): Promise<Signature> {
    const request = await this.#buildSignRequest(task, signal);
    const response =
      task.scheme === "ecdsa-secp256k1" && !signal
        ? await this.#joinBurst(request)
        : await this.channel.callMethod(KeyService.method.sign, request, { signal, timeoutMs: request.timeoutMs });
    return decodeSignature(task.scheme, response);
  }

  /** An input whose ownerSigner fails is not sent. */
  async signBatch(tasks: SignTask[], signal?: AbortSignal): Promise<PromiseSettledResult<Signature>[]> {
    const builds = tasks.map((task) => this.#buildSignRequest(task, signal));
    const allBuilt = Promise.allSettled(builds);
    const rounds: Record<number, Round> = {};
    const results = await Promise.allSettled(
      builds.map(async (build, index) => {
        const request = await build;
        const { group } = parseKeyId(request.keyId);
        if (!rounds[group]?.isOpen) rounds[group] = this.#startRound(rounds[group], allBuilt, signal);
        rounds[group].requests.push(request);
        return decodeSignature(tasks[index]!.scheme, await (await rounds[group].responses).get(request)!);
      }),
    );
    signal?.throwIfAborted();
    return results;
  }

  /** A round waits for the previous one, because concurrent batches would together exceed the group's window. */
  #startRound(previous: Round | undefined, allBuilt: Promise<unknown>, signal?: AbortSignal): Round {
    const sendRound = async () => {
      let timer: NodeJS.Timeout | undefined;
      await Promise.race([allBuilt, new Promise((resolve) => (timer = setTimeout(resolve, APPROVAL_DELAY_MS)))]);
      clearTimeout(timer);
      const hasToWait = previous && !previous.hasEnded;
      const earlierResults = await previous?.results;
      round.isOpen = false;
      // These inputs have already waited for the group, so they do not get a second timeout.
      const outage = hasToWait && earlierResults?.find(isQuorumFailure);
      if (outage) return new Map(round.requests.map((request) => [request, Promise.reject(outage.reason)]));
      return this.#sendGroupBatches(round.requests, signal);
    };
    const responses = sendRound();
    const results = responses.then((byRequest) => Promise.allSettled(byRequest.values()));
    const round: Round = { requests: [], isOpen: true, hasEnded: false, responses, results };
    void results.then(() => (round.hasEnded = true));
    return round;
  }

  /**
   * bitcoinjs signs the inputs of a transaction with concurrent calls, which for ECDSA may together take longer than one
   * timeout. So many calls in one turn of the event loop become a batch, in which each has the timeout from its own start.
   */
  async #joinBurst(request: SignRequest): Promise<SignResponse> {
    const burst = (this.#burst ??= { requests: [], ended: new Promise<void>((resolve) => process.nextTick(resolve)) });
    burst.requests.push(request);
    await burst.ended;
    if (this.#burst === burst) this.#burst = undefined;
    if (burst.requests.length <= MIN_BATCH_WINDOW)
      return this.channel.callMethod(KeyService.method.sign, request, { timeoutMs: request.timeoutMs });
    return (burst.responses ??= this.#sendBatches(burst.requests)).get(request)!;
  }

  /** A batch has one response, so each group gets its own: a group without a quorum must delay no other. */
  #sendBatches(requests: SignRequest[]): Map<SignRequest, Promise<SignResponse>> {
    const requestsByGroup: Record<number, SignRequest[]> = {};
    for (const request of requests) (requestsByGroup[parseKeyId(request.keyId).group] ??= []).push(request);
    return new Map(Object.values(requestsByGroup).flatMap((part) => [...this.#sendGroupBatches(part)]));
  }

  /** Returns the result of call, whose timeout is long, unless the agent stops answering for the default timeout. */
  async #monitorAgent<Result>(call: Promise<Result>): Promise<Result> {
    const completion = new AbortController();
    const { signal } = completion;
    const probeAgent = async (): Promise<never> => {
      for (let failureCount = 0; ; await sleep(this.channel.timeoutMs / 4, undefined, { signal })) {
        const start = performance.eventLoopUtilization();
        const error: DilmunError | undefined = await fetchIdentity(this.channel, signal).then(
          () => undefined,
          (error) => error,
        );
        failureCount = error?.code === "unavailable" ? failureCount + 1 : 0;
        // A blocked event loop cannot write a probe that is queued behind a large batch.
        const wasBlocked = performance.eventLoopUtilization(start).active > this.channel.timeoutMs / 2;
        if (failureCount > (wasBlocked ? 1 : 0)) throw error;
      }
    };
    return Promise.race([call, probeAgent()]).finally(() => completion.abort());
  }

  #sendGroupBatches(requests: SignRequest[], signal?: AbortSignal): Map<SignRequest, Promise<SignResponse>> {
    const maxMessageSize = requests.reduce((size, { message }) => Math.max(size, message.length), 0);
    const batchSize = Math.min(Math.floor(MAX_REQUEST_SIZE / (maxMessageSize + INPUT_OVERHEAD)), MAX_BATCH_SIZE);
    const windowCount = Math.ceil(Math.min(requests.length, batchSize) / MIN_BATCH_WINDOW);
    const remainingMs = requests.reduce((maximum, request) => Math.max(maximum, request.timeoutMs), 0);
    const timeoutMs = remainingMs + this.channel.timeoutMs * (windowCount - 1);
    const responses = new Map<SignRequest, Promise<SignResponse>>();
    for (let start = 0; start < requests.length; start += batchSize) {
      const batch = { requests: requests.slice(start, start + batchSize) };
      let call = this.channel.callMethod(KeyService.method.signBatch, batch, { timeoutMs, signal });
      if (windowCount > 1) call = this.#monitorAgent(call);
      for (const [index, request] of batch.requests.entries())
        responses.set(
          request,
          call.then(({ results }) => decodeSignResult(results[index]!)),
        );
    }
    return responses;
  }

  async #buildSignRequest({ fields, options }: SignTask, signal?: AbortSignal): Promise<SignRequest> {
    const { timeoutMs } = this.channel;
    if (!options.ownerSigner)
      return { ...fields, authorization: options.requestId ? { requestId: options.requestId } : undefined, timeoutMs };
    const start = performance.eventLoopUtilization();
    const identity = await fetchIdentity(this.channel, signal);
    // Only the wait for the agent counts, and not the application's synchronous work during it.
    const remainingMs = Math.max(timeoutMs - performance.eventLoopUtilization(start).idle, 1);
    const request = await authorizeRequest(this.channel, identity, "sign", fields, { ...options, signal });
    return { ...request, timeoutMs: remainingMs };
  }
}

function decodeSignResult({ response, error, errorMessage }: SignResult): SignResponse {
  if (!response) throw decodeErrorDetail(error, errorMessage);
  return response;
}
