import { request } from "node:http";
import type { Socket } from "node:net";
import type { Connector } from "./channel.js";
import { DilmunError } from "./errors.js";
import { FRAMES_PROTOCOL, FrameStream } from "./frames.js";

type WriteCallback = (error?: NodeJS.ErrnoException | null) => void;

/** Node.js destroys a socket at a failed write, and with it the unread frames of an agent that has exited. */
function keepReadingAfterPeerClose(socket: Socket): void {
  const [write, writev] = [socket._write.bind(socket), socket._writev!.bind(socket)];
  // The end of the input then closes the socket.
  function ignorePeerClose(callback: WriteCallback): WriteCallback {
    return (error) => callback(error?.code === "EPIPE" || error?.code === "ECONNRESET" ? null : error);
  }
  socket._write = (chunk, encoding, callback) => write(chunk, encoding, ignorePeerClose(callback));
  socket._writev = (chunks, callback) => writev(chunks, ignorePeerClose(callback));
}

/** Reaches `dilmun agent` at a path, or at a gRPC target such as unix:///PATH. */
export class SocketAgent implements Connector {
  constructor(private readonly address: string) {}

  openStream(signal: AbortSignal): Promise<FrameStream> {
    const socketPath = this.address.replace(/^unix:/, "");
    const headers = { connection: "Upgrade", upgrade: FRAMES_PROTOCOL };
    return new Promise((resolve, reject) => {
      request({ socketPath, path: "/frames", headers, agent: false, signal })
        .on("socket", (socket) => socket.unref())
        .on("error", reject)
        .on("response", (response) => {
          response.destroy();
          reject(new DilmunError("unavailable", `it does not serve ${FRAMES_PROTOCOL}, so upgrade it to this release`));
        })
        .on("upgrade", (_, socket: Socket, head: Buffer) => {
          // A shutdown frame can arrive together with the answer. It must wait until the caller has set its handlers.
          socket.pause().unshift(head);
          setImmediate(() => socket.resume());
          keepReadingAfterPeerClose(socket);
          const stream = new FrameStream(socket, socket, () => socket.destroy());
          socket.on("close", () => stream.onClose(new Error("it closed the connection")));
          resolve(stream);
        })
        .end();
    });
  }

  describeFailure(problem: string): string {
    const remedy = "check that 'dilmun agent' runs, and that this user may open its socket";
    return `the agent at ${this.address} failed: ${problem}; ${remedy}`;
  }
}
