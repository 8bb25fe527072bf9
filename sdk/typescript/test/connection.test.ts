// Each test runs requests against a server that produces one kind of connection event.
// The test runner fails on an uncaught exception or an unhandled rejection.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type ServerHttp2Stream, constants, createSecureServer } from "node:http2";
import { type AddressInfo, type Server, type Socket, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import type { Interceptor } from "@connectrpc/connect";
import { NodeConnection } from "../src/node.js";
import { runProgram, waitUntil } from "./cluster.js";

const ROUND_COUNT = 30;
/** A ProbeResponse with is_serving. */
const RESPONSE = Uint8Array.of(8, 1);
const HEADERS = { ":status": 200, "content-type": "application/proto" };

const { stdout: pem } = await runProgram("openssl", [
  ..."req -x509 -newkey ed25519 -nodes -keyout - -subj /CN=test".split(" "),
  ...["-addext", "subjectAltName=DNS:node-0.dilmun"],
]);

async function connectToServer(context: TestContext, server: Server, interceptors: Interceptor[] = []) {
  const sockets: Socket[] = [];
  server.on("connection", (socket: Socket) => sockets.push(socket.on("error", () => {})));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const node = new NodeConnection(0, `127.0.0.1:${(server.address() as AddressInfo).port}`, {
    getCaCertificates: () => pem,
    interceptors,
    observeTopologyVersion() {},
  });
  context.after(() => {
    node.close();
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  return { node, sockets };
}

function sendResponse(stream: ServerHttp2Stream, onSent?: () => void): void {
  stream.respond(HEADERS);
  stream.end(RESPONSE, onSent);
}

function createNodeServer(handleStream: (stream: ServerHttp2Stream) => void) {
  return createSecureServer({ key: pem, cert: pem })
    .on("sessionError", () => {})
    .on("stream", (stream) =>
      stream
        .on("error", () => {})
        .resume()
        .on("end", () => stream.destroyed || handleStream(stream)),
    );
}

const FAULTS: Record<string, (stream: ServerHttp2Stream, socket: Socket) => void> = {
  "GOAWAY without open streams": (stream) => {
    const { session } = stream;
    sendResponse(stream);
    setTimeout(() => session!.destroyed || session!.goaway(), 1);
  },
  "GOAWAY with open streams": (stream) => {
    stream.session!.goaway();
    sendResponse(stream);
  },
  "GOAWAY with an error": (stream) => stream.session!.goaway(constants.NGHTTP2_ENHANCE_YOUR_CALM),
  "a destroyed session": (stream) => stream.session!.destroy(),
  "a refused stream": (stream) => stream.close(constants.NGHTTP2_REFUSED_STREAM),
  "a stream that closes with NO_ERROR": (stream) => stream.close(),
  "a TCP reset before the response": (_, socket) => socket.resetAndDestroy(),
  "a TCP reset after the response": (stream, socket) =>
    sendResponse(stream, () => socket.destroyed || socket.resetAndDestroy()),
  "a connection that ends inside the body": (stream, socket) => {
    stream.respond(HEADERS);
    stream.write(RESPONSE.subarray(0, 1), () => socket.destroy());
  },
};

for (const [name, injectFault] of Object.entries(FAULTS)) {
  test(`after ${name}, each request ends and a later one succeeds`, { timeout: 60_000 }, async (context) => {
    let faultCount = 0;
    const socketsByPort = new Map<number | undefined, Socket>();
    const server = createNodeServer((stream) => {
      if (faultCount++ < ROUND_COUNT) injectFault(stream, socketsByPort.get(stream.session!.socket.remotePort)!);
      else sendResponse(stream);
    }).on("connection", (socket: Socket) => socketsByPort.set(socket.remotePort, socket));
    const { node } = await connectToServer(context, server);
    // The delays put the next request at different points of the old session's shutdown.
    for (let round = 0; faultCount < ROUND_COUNT; round++) {
      await node.cluster.probe({}).catch(() => undefined);
      await sleep(round % 3);
      for (let turn = 0; turn < round % 4; turn++) await setImmediate();
    }
    await waitUntil(async () => assert.ok((await node.cluster.probe({})).isServing));
  });
}

for (const [name, interruptBody] of Object.entries<(stream: ServerHttp2Stream, socket: Socket) => void>({
  "a reset stream": (stream) => stream.destroy(new Error("reset")),
  "a destroyed session": (stream) => stream.session!.destroy(),
  "a closed socket": (_, socket) => socket.destroy(),
})) {
  test(`a body that ${name} interrupts is no response, although it decodes`, async (context) => {
    const server = createNodeServer((stream) => {
      stream.respond(HEADERS);
      stream.write(RESPONSE, () => setImmediate().then(() => interruptBody(stream, sockets[0]!)));
    });
    const { node, sockets } = await connectToServer(context, server);
    await assert.rejects(node.cluster.probe({}));
  });
}

test("a response above the size limit fails", async (context) => {
  const server = createNodeServer((stream) => {
    stream.respond(HEADERS);
    stream.end(Buffer.alloc((4 << 20) + RESPONSE.length, RESPONSE));
  });
  const { node } = await connectToServer(context, server);
  await assert.rejects(node.cluster.probe({}), /larger than the limit/);
});

test("an abort or a timeout cancels the stream", async (context) => {
  const server = createNodeServer(() => {});
  const { node } = await connectToServer(context, server);
  const controller = new AbortController();
  const refusal = assert.rejects(node.cluster.probe({}, { signal: controller.signal }), { name: "AbortError" });
  const [stream] = await once(server, "stream");
  controller.abort();
  await Promise.all([refusal, once(stream, "close")]);
  assert.equal(stream.rstCode, constants.NGHTTP2_CANCEL);
  await assert.rejects(node.cluster.probe({}, { timeoutMs: 1 }), /no response within 1 ms/);
});

test("an interceptor sets the headers of a request, and reads those of its response", async (context) => {
  const server = createSecureServer({ key: pem, cert: pem }, (request, response) => {
    response.setHeader("echo", `${request.headers["trace-id"]} ${request.headers["dilmun-direct"]}`);
    response.end(RESPONSE);
  });
  let echo;
  const traceRequest: Interceptor = (next) => async (request) => {
    request.header.set("Trace-ID", "4711");
    const response = await next(request);
    echo = response.header.get("Echo");
    return response;
  };
  const { node } = await connectToServer(context, server, [traceRequest]);
  assert.ok((await node.cluster.probe({})).isServing);
  assert.equal(echo, "4711 1");
});

test("a request to a server that never completes the handshake fails", async (context) => {
  const { node } = await connectToServer(context, createServer());
  await assert.rejects(node.cluster.probe({}), /no TLS handshake/);
});

test("a probe replaces a connection that has gone silent", async (context) => {
  let firstSession: unknown;
  const server = createNodeServer((stream) => {
    if (stream.session !== (firstSession ??= stream.session)) sendResponse(stream);
  });
  const { node, sockets } = await connectToServer(context, server);
  node.recordMiss(0);
  await waitUntil(async () => assert.equal(node.checkAvoided(), false));
  assert.equal(sockets.length, 2);
});

test("the acknowledgement of a ping counts as a response", async (context) => {
  const server = createNodeServer(() => {});
  const { node } = await connectToServer(context, server);
  node.sendPing(); // Without a session it has no effect.
  const startMs = performance.now();
  node.cluster.probe({}).catch(() => undefined);
  await once(server, "stream");
  assert.equal(node.hasRespondedSince(startMs), false);
  node.sendPing();
  await waitUntil(async () => assert.ok(node.hasRespondedSince(startMs)));
});

test("close ends the requests in flight, and no later request connects", async (context) => {
  const server = createNodeServer(() => {});
  const { node, sockets } = await connectToServer(context, server);
  const pending = node.cluster.probe({});
  await once(server, "stream");
  node.close();
  await assert.rejects(pending);
  await assert.rejects(node.cluster.probe({}), /closed/);
  assert.equal(sockets.length, 1);
});
