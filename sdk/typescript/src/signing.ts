import { type AuthorizationOptions, type RequestFields, authorizeRequest, fetchIdentity } from "./authorization.js";
import type { Channel } from "./channel.js";
import { decodeErrorDetail } from "./errors.js";
import { KeyService, type SignResponse, type SignResult } from "./generated/dilmun/v1/keys_pb.js";
import type { Scheme } from "./key-id.js";
import { type Signature, decodeSignature } from "./signature.js";

/** The largest number of inputs of signBatch. */
export const MAX_BATCH_SIZE = 256;
/** The agent's limit on a request, and what one input of a batch needs beside its message. */
const MAX_REQUEST_SIZE = 4 << 20;
const INPUT_OVERHEAD = 4 << 10;
/** The least number of a batch's inputs that the agent signs at a time. */
const MIN_BATCH_WINDOW = 32;

/** The validated arguments of one signature. */
export interface SignTask {
  scheme: Scheme;
  fields: RequestFields & { message: Uint8Array };
  options: AuthorizationOptions;
}

type SignRequest = SignTask["fields"] & { authorization?: { requestId: string } };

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
        : await this.channel.callMethod(KeyService.method.sign, request, { signal });
    return decodeSignature(task.scheme, response);
  }

  /** An input whose ownerSigner fails is not sent. */
  async signBatch(tasks: SignTask[], signal?: AbortSignal): Promise<PromiseSettledResult<Signature>[]> {
    const builds = tasks.map((task) => this.#buildSignRequest(task, signal));
    const requests = (await Promise.allSettled(builds)).flatMap((build) => ("value" in build ? [build.value] : []));
    const responses = this.#sendBatches(requests, signal);
    const results = await Promise.allSettled(
      builds.map(async (build, index) => decodeSignature(tasks[index]!.scheme, await responses.get(await build)!)),
    );
    signal?.throwIfAborted();
    return results;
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
    if (burst.requests.length <= MIN_BATCH_WINDOW) return this.channel.callMethod(KeyService.method.sign, request, {});
    return (burst.responses ??= this.#sendBatches(burst.requests)).get(request)!;
  }

  #sendBatches(requests: SignRequest[], signal?: AbortSignal): Map<SignRequest, Promise<SignResponse>> {
    const maxMessageSize = requests.reduce((size, { message }) => Math.max(size, message.length), 0);
    const batchSize = Math.min(Math.floor(MAX_REQUEST_SIZE / (maxMessageSize + INPUT_OVERHEAD)), MAX_BATCH_SIZE);
    const timeoutMs = this.channel.timeoutMs * Math.ceil(Math.min(requests.length, batchSize) / MIN_BATCH_WINDOW);
    const responses = new Map<SignRequest, Promise<SignResponse>>();
    for (let start = 0; start < requests.length; start += batchSize) {
      const batch = { requests: requests.slice(start, start + batchSize) };
      const call = this.channel.callMethod(KeyService.method.signBatch, batch, { timeoutMs, signal });
      for (const [index, request] of batch.requests.entries())
        responses.set(
          request,
          call.then(({ results }) => decodeSignResult(results[index]!)),
        );
    }
    return responses;
  }

  async #buildSignRequest({ fields, options }: SignTask, signal?: AbortSignal): Promise<SignRequest> {
    if (options.ownerSigner)
      return authorizeRequest(await fetchIdentity(this.channel, signal), "sign", fields, options);
    return { ...fields, authorization: options.requestId ? { requestId: options.requestId } : undefined };
  }
}

function decodeSignResult({ response, error, errorMessage }: SignResult): SignResponse {
  if (!response) throw decodeErrorDetail(error, errorMessage);
  return response;
}
