import assert from "node:assert/strict";
import { on, once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:http";
import type { Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { Channel } from "../src/channel.js";
import { FRAMES_PROTOCOL } from "../src/frames.js";
import { KeyService } from "../src/generated/dilmun/v1/keys_pb.js";
import { SocketAgent } from "../src/socket-agent.js";

function encodeResponse(id: number, status: number, body: number[] = []): Buffer {
  return Buffer.from([0, 0, 0, body.length, 0, 0, 0, id, status >> 8, status & 255, ...body]);
}

async function startMockAgent(context: TestContext) {
  const directory = await mkdtemp(join(tmpdir(), "dilmun-sdk-"));
  const server = createServer().listen(join(directory, "agent.sock"));
  const channel = new Channel(new SocketAgent(join(directory, "agent.sock")), 60_000);
  context.after(async () => {
    channel.close();
    server.close();
    await rm(directory, { recursive: true });
  });
  return { server, channel };
}

test("a write after the agent's exit loses neither its last answer nor its shutdown frame", async (context) => {
  const { server, channel } = await startMockAgent(context);
  const upgrades = on(server, "upgrade");
  async function receiveRequest(): Promise<Socket> {
    const socket: Socket = (await upgrades.next()).value[1];
    context.after(() => void socket.destroy());
    socket.write(`HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: ${FRAMES_PROTOCOL}\r\n\r\n`);
    await once(socket, "data");
    return socket;
  }
  const createKey = () => channel.callMethod(KeyService.method.createKeys, {}, { isIdempotent: false });

  const answeredCall = createKey();
  const socket = await receiveRequest();
  socket.write(Buffer.concat([encodeResponse(0, 503, [0, 0, 0, 0, 0, 0, 0, 1]), encodeResponse(1, 200)]));
  socket.destroy();
  // The channel writes this call before the event loop reads those frames.
  const unreadCall = createKey();
  void receiveRequest().then((successor) => successor.write(encodeResponse(2, 200)));
  for (const { keys } of await Promise.all([answeredCall, unreadCall])) assert.deepEqual(keys, []);
});

test("a shutdown frame that arrives with the upgrade sends the call to the successor", async (context) => {
  const { server, channel } = await startMockAgent(context);
  const answer = Buffer.from(
    `HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: ${FRAMES_PROTOCOL}\r\n\r\n`,
  );
  let connectionCount = 0;
  server.on("upgrade", (_, socket: Socket) => {
    context.after(() => void socket.destroy());
    socket.on("error", () => {});
    if (connectionCount++ === 0) socket.end(Buffer.concat([answer, encodeResponse(0, 503, Array(8).fill(0))]));
    else socket.on("data", (frame: Buffer) => socket.write(encodeResponse(frame.readUInt32BE(4), 200))).write(answer);
  });
  const { keys } = await channel.callMethod(KeyService.method.createKeys, {}, { isIdempotent: false });
  assert.deepEqual(keys, []);
});
