import { setMaxListeners } from "node:events";

/**
 * Runs action with a signal that follows the caller's, and is aborted when action ends.
 * Any number of calls may listen to it, without Node.js's warning of a leak.
 */
export async function runWithSharedSignal<Result>(
  signal: AbortSignal | undefined,
  action: (shared: AbortSignal) => Promise<Result>,
): Promise<Result> {
  signal?.throwIfAborted();
  const controller = new AbortController();
  setMaxListeners(0, controller.signal);
  const abortCalls = () => controller.abort(signal?.reason);
  signal?.addEventListener("abort", abortCalls);
  try {
    return await action(controller.signal);
  } finally {
    signal?.removeEventListener("abort", abortCalls);
    abortCalls();
  }
}
