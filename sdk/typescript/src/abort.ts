/** Node.js warns about an AbortSignal with more than 10 listeners, so all calls with one signal share a listener. @module */

type AbortHandler = (reason: unknown) => void;

const subscriptions = new WeakMap<AbortSignal, { handlers: Set<AbortHandler>; listener(): void }>();

/** Calls handler with the reason of signal when that is aborted. Returns the function that removes handler. */
export function addAbortHandler(signal: AbortSignal | undefined, handler: AbortHandler): () => void {
  if (!signal) return () => {};
  if (!subscriptions.has(signal)) {
    const handlers = new Set<AbortHandler>();
    const listener = () => handlers.forEach((handleAbort) => handleAbort(signal.reason));
    subscriptions.set(signal, { handlers, listener });
    signal.addEventListener("abort", listener);
  }
  const { handlers, listener } = subscriptions.get(signal)!;
  handlers.add(handler);
  return () => {
    if (!handlers.delete(handler) || handlers.size > 0) return;
    subscriptions.delete(signal);
    signal.removeEventListener("abort", listener);
  };
}
