import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForTurn } from "node:timers/promises";
import { crc32 } from "node:zlib";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { base32nopad } from "@scure/base";
import { Channel } from "../src/channel.js";
import type { FrameStream } from "../src/frames.js";
import { KeyService, SignBatchRequestSchema, SignBatchResponseSchema } from "../src/generated/dilmun/v1/keys_pb.js";
import { SignSender } from "../src/signing.js";
import { assertRefusal } from "./cluster.js";

/** Returns a channel to a mock agent, which answers a call if buildResponse returns a body. */
async function openChannel(
  timeoutMs: number,
  buildResponse: (path: string, body: Uint8Array) => Uint8Array | undefined,
) {
  const streams: FrameStream[] = [];
  const openStream = async () => {
    const writeFrame = (id: number, path?: string, body?: Uint8Array) => {
      const response = path && buildResponse(path, body!);
      if (response) setImmediate(() => stream.onResponse({ id, status: 200, body: Buffer.from(response) }));
    };
    const stream = { writeFrame, close() {} } as FrameStream;
    streams.push(stream);
    return stream;
  };
  const channel = new Channel({ openStream, describeFailure: String }, timeoutMs);
  await channel.connect();
  return { channel, streams };
}

function signInGroup(sender: SignSender, group: number) {
  const data = Buffer.alloc(30);
  data.set([1, 3, 0, group]);
  data.writeUInt32BE(crc32(data.subarray(0, 26)), 26);
  const fields = { keyId: `key_${base32nopad.encode(data).toLowerCase()}`, message: Buffer.alloc(32, group) };
  return sender.signMessage({ scheme: "ecdsa-secp256k1", fields, options: {} });
}

test("a call is repeated after each death of the agent", async (context) => {
  let nowMs = 0;
  let attemptCount = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { channel, streams } = await openChannel(1900, () => (++attemptCount === 3 ? new Uint8Array() : undefined));
  const call = channel.callMethod(KeyService.method.createKeys, {}, { timeoutMs: 60_000 });
  for (const index of [0, 1]) {
    nowMs += 3000;
    streams[index]!.onClose(new Error("the agent died"));
    await waitForTurn();
  }
  assert.deepEqual((await call).keys, []);
});

test("a silent group does not delay a burst of another group", async () => {
  const { channel } = await openChannel(10_000, (path, body) => {
    if (!path.endsWith("SignBatch")) return new Uint8Array();
    const { requests } = fromBinary(SignBatchRequestSchema, body);
    if (requests.some(({ message }) => message[0] === 1)) return undefined;
    const results = requests.map(() => ({ error: { code: "key_disabled" }, errorMessage: "disabled" }));
    return toBinary(SignBatchResponseSchema, create(SignBatchResponseSchema, { results }));
  });
  const sender = new SignSender(channel);
  const silentCall = assertRefusal(signInGroup(sender, 1), "invalid_argument", /closed/);
  await Promise.all(Array.from({ length: 39 }, () => assertRefusal(signInGroup(sender, 0), "key_disabled")));
  channel.close();
  await silentCall;
});

test("a burst ends when the agent is silent for timeoutMs", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const sender = new SignSender((await openChannel(1900, () => undefined)).channel);
  const codes: string[] = [];
  for (let index = 0; index < 256; index++) signInGroup(sender, 0).catch(({ code }) => codes.push(code));
  await waitForTurn();
  context.mock.timers.tick(1900);
  await waitForTurn();
  assert.deepEqual(codes, Array(256).fill("unavailable"));
});
