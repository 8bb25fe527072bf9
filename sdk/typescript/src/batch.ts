import { getErrorCode } from "./errors.js";
import { runWithSharedSignal } from "./signal.js";

/** The largest number of inputs of signBatch. */
export const MAX_BATCH_SIZE = 256;

export interface BatchTask<Result> {
  group: number;
  run(signal: AbortSignal): Promise<Result>;
}

/**
 * Runs tasks, windowSize at a time per group, and returns their results in order. Once a group
 * is overloaded or has no quorum, its remaining tasks get that error and do not run.
 */
export async function runBatch<Result>(
  tasks: BatchTask<Result>[],
  windowSize: number,
  signal?: AbortSignal,
): Promise<PromiseSettledResult<Result>[]> {
  const results: PromiseSettledResult<Result>[] = [];
  const runGroup = async (group: number, shared: AbortSignal) => {
    const pending = [...tasks.entries()].filter(([, task]) => task.group === group);
    let refusal: PromiseRejectedResult | undefined;
    const runWorker = async () => {
      for (let next; (next = pending.shift());) {
        const [index, task] = next;
        const result = (results[index] = refusal ?? (await Promise.allSettled([task.run(shared)]))[0]);
        if (result.status === "fulfilled") continue;
        const code = getErrorCode(result.reason);
        if (code === "overloaded" || code === "no_quorum") refusal = result;
      }
    };
    await Promise.all(Array.from({ length: windowSize }, runWorker));
  };
  const groups = [...new Set(tasks.map(({ group }) => group))];
  await runWithSharedSignal(signal, (shared) => Promise.all(groups.map((group) => runGroup(group, shared))));
  signal?.throwIfAborted();
  return results;
}
