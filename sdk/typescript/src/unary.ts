/** Encodes unary Connect calls. Connect's own transport costs several times as much; see journal/typescript-overload.md. @module */
import type { IncomingHttpHeaders } from "node:http";
import {
  type DescMessage,
  type DescMethodUnary,
  type MessageInitShape,
  type MessageShape,
  create,
  fromBinary,
  toBinary,
} from "@bufbuild/protobuf";
import { Code, ConnectError, type Interceptor, createContextValues } from "@connectrpc/connect";
import { runUnaryCall } from "@connectrpc/connect/protocol";
import { errorFromJsonBytes } from "@connectrpc/connect/protocol-connect";

export interface UnaryRequest {
  path: string;
  /** The names are in lower case. */
  headers: Record<string, string>;
  body: Uint8Array;
  signal?: AbortSignal;
  timeoutMs?: number;
}

export interface UnaryResponse {
  status: number;
  headers: IncomingHttpHeaders;
  body: Uint8Array;
}

export function encodeRequest<Input extends DescMessage>(
  method: DescMethodUnary<Input>,
  message: MessageInitShape<Input>,
): UnaryRequest {
  return {
    path: `/${method.parent.typeName}/${method.name}`,
    headers: { "content-type": "application/proto", "connect-protocol-version": "1" },
    body: toBinary(method.input, create(method.input, message)),
  };
}

/** Returns the header that tells the server the remaining time. */
export function encodeTimeout(timeoutMs: number): Record<string, string> {
  return { "connect-timeout-ms": String(Math.max(Math.ceil(timeoutMs), 1)) };
}

/** Throws a ConnectError if the response is an error. */
export function decodeResponse<Output extends DescMessage>(
  method: DescMethodUnary<DescMessage, Output>,
  { status, body }: UnaryResponse,
): MessageShape<Output> {
  if (status === 200) return fromBinary(method.output, body);
  throw errorFromJsonBytes(body, undefined, new ConnectError(`HTTP status ${status}`, Code.Unknown));
}

/**
 * Makes one call through interceptors. Only they need the class Headers, whose first use loads the implementation of
 * fetch, and which with their AbortControllers costs as much as the rest of a call.
 */
export async function callUnaryMethod(
  origin: string,
  method: DescMethodUnary,
  message: MessageInitShape<DescMessage>,
  { headers, signal, timeoutMs }: Omit<UnaryRequest, "path" | "body">,
  interceptors: Interceptor[],
  sendRequest: (request: UnaryRequest) => Promise<UnaryResponse>,
): Promise<MessageShape<DescMessage>> {
  const request = { ...encodeRequest(method, message), signal, timeoutMs };
  Object.assign(request.headers, headers, timeoutMs && encodeTimeout(timeoutMs));
  if (interceptors.length === 0) return decodeResponse(method, await sendRequest(request));
  const call = { stream: false, service: method.parent, method } as const;
  const response = await runUnaryCall({
    interceptors,
    signal,
    timeoutMs,
    req: {
      ...call,
      requestMethod: "POST",
      url: origin + request.path,
      header: new Headers(request.headers),
      contextValues: createContextValues(),
      message,
    },
    async next({ message, header, signal }) {
      const raw = await sendRequest({ ...encodeRequest(method, message), headers: Object.fromEntries(header), signal });
      const fields = Object.entries(raw.headers).filter(([name]) => !name.startsWith(":"));
      const responseHeader = new Headers(fields.map(([name, value]) => [name, String(value)] as [string, string]));
      return { ...call, header: responseHeader, trailer: new Headers(), message: decodeResponse(method, raw) };
    },
  });
  return response.message;
}
