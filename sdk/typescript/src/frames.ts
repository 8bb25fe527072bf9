/** The frames that carry calls to an agent. internal/server/agent/frames.go has their layout. @module */
import type { Socket } from "node:net";

export const FRAMES_PROTOCOL = "dilmun-frames/1";
export const STATUS_OK = 200;
const STATUS_SHUTDOWN = 503;
const HEADER_SIZE = 10;

export interface Frame {
  id: number;
  status: number;
  body: Buffer;
}

/** One connection to an agent. It does not keep the process alive. */
export class FrameStream {
  /** Receives the other frames with the ID 0. */
  onNotice = (_: Frame) => {};
  /** Receives the index of the first frame that the agent will never read. It still answers the earlier ones. */
  onShutdown = (_: number) => {};
  onResponse = (_: Frame) => {};
  onClose = (_: Error) => {};
  #frameCount = 0;
  #chunks: Buffer[] = [];
  #bufferedSize = 0;
  /** The size that #chunks must reach before the next frame can be complete. */
  #requiredSize = HEADER_SIZE;
  /** The start time of each write that the kernel has not taken in full, oldest first. */
  readonly #writeTimesMs: number[] = [];

  constructor(
    input: Socket,
    private readonly output: Socket,
    readonly close: () => void,
  ) {
    input.on("data", (chunk: Buffer) => this.#readFrames(chunk));
    // The connector calls onClose, which follows each error.
    for (const socket of [input, output]) socket.on("error", () => {}).unref();
  }

  get unsentSize(): number {
    return this.output.writableLength;
  }

  /** The time for which the oldest unsent frame has waited for the agent to read. */
  get unsentAgeMs(): number {
    return this.#writeTimesMs.length > 0 ? performance.now() - this.#writeTimesMs[0]! : 0;
  }

  /** Returns the frame's index. The frames of one turn of the event loop share a system call. One without a path cancels a call. */
  writeFrame(id: number, path = "", body: Uint8Array = new Uint8Array()): number {
    const frame = Buffer.allocUnsafe(HEADER_SIZE + path.length + body.length);
    frame.writeUInt32BE(body.length, 0);
    frame.writeUInt32BE(id, 4);
    frame.writeUInt16BE(path.length, 8);
    frame.write(path, HEADER_SIZE, "latin1");
    frame.set(body, HEADER_SIZE + path.length);
    if (this.output.writableCorked) this.output.write(frame);
    else {
      this.output.cork();
      this.output.write(frame, () => this.#writeTimesMs.shift());
      process.nextTick(() => {
        this.#writeTimesMs.push(performance.now());
        this.output.uncork();
      });
    }
    return this.#frameCount++;
  }

  #readFrames(chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#bufferedSize += chunk.length;
    if (this.#bufferedSize < this.#requiredSize) return;
    let data = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    for (;;) {
      const size = (this.#requiredSize = HEADER_SIZE + (data.length < HEADER_SIZE ? 0 : data.readUInt32BE(0)));
      if (data.length < size) break;
      const frame = { id: data.readUInt32BE(4), status: data.readUInt16BE(8), body: data.subarray(HEADER_SIZE, size) };
      if (frame.id !== 0) this.onResponse(frame);
      else if (frame.status === STATUS_SHUTDOWN) this.onShutdown(Number(frame.body.readBigUInt64BE()));
      else this.onNotice(frame);
      data = data.subarray(size);
    }
    this.#chunks = data.length > 0 ? [data] : [];
    this.#bufferedSize = data.length;
  }
}
