import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Code, ConnectError } from "@connectrpc/connect";
import { runCall } from "../src/call.js";
import { getErrorCode } from "../src/errors.js";
import { ErrorDetailSchema } from "../src/generated/dilmun/v1/keys_pb.js";
import { Pacer } from "../src/pacing.js";
import type { Router } from "../src/router.js";
import { SEAT_COUNT, THRESHOLD } from "../src/topology.js";
import { PACKAGE_DIRECTORY } from "./cluster.js";

/** A row of the table that the Go SDK runs too. The file describes its fields. */
interface Scenario {
  name: string;
  call: "sign" | "read" | "write";
  attempts: string[];
  later_attempts?: string;
  result: string;
}

const tablePath = join(PACKAGE_DIRECTORY, "../../test/testdata/retry-scenarios.json");
const { scenarios } = JSON.parse(await readFile(tablePath, "utf8")) as { scenarios: Scenario[] };
assert.ok(scenarios.length > 0);

/** Returns a router without connections. */
function createRouter(): Router {
  const members = Array.from({ length: SEAT_COUNT }, (_, seat) => ({ seat, recordMiss() {}, recordSuccess() {} }));
  const router = {
    pacer: new Pacer(),
    timeoutMs: 1900,
    listMembers: () => members,
    checkOpen() {},
    startTopologyPoll() {},
  };
  return router as unknown as Router;
}

for (const scenario of scenarios) {
  test(scenario.name, async (context) => {
    let nowMs = 0;
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => nowMs);
    let attemptCount = 0;
    let result: string | undefined;
    const responders = new Set<number>();
    runCall(createRouter(), {
      group: 0,
      callClass: scenario.call === "sign" ? "schnorr" : scenario.call,
      async send() {
        const code = scenario.attempts[attemptCount++] ?? scenario.later_attempts ?? "silent";
        await new Promise((resolve) => code === "silent" || setTimeout(resolve, attemptCount));
        if (code !== "ok")
          throw new ConnectError("scripted", Code.Unknown, {}, [{ desc: ErrorDetailSchema, value: { code } }]);
      },
      collect: scenario.call === "sign" ? undefined : ({ seat }) => THRESHOLD - responders.add(seat).size,
    }).then(
      () => (result = "ok"),
      (error) => (result = getErrorCode(error) ?? String(error)),
    );
    while (result === undefined) {
      nowMs++;
      context.mock.timers.tick(1);
      await setImmediate();
    }
    assert.equal(result, scenario.result);
    if (!scenario.later_attempts) assert.equal(attemptCount, scenario.attempts.length);
  });
}
