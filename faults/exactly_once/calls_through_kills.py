#!/usr/bin/env python3
"""A call returns the reply to that very call, whatever is killed (docs/clients.md, Calls).

A caller in each language keeps 20 calls under way to slow workers. Each is killed three times and starts again under
its name, while the connector's leader is killed in every life but the first. No call may get another's reply or fail.
Replies to an earlier life must come as unawaited, and no others. Then each makes a call that nobody serves, which must
end by its timeout, and one that the connector refuses."""

import subprocess
import time

from harness.cluster import Cluster, Verdict, finish, options, require, run, say, until
from harness.services import command, python, start

BODY = """(ask, work, result, reply, unclaimed) {
  stamp(ask, stamped)
  expect<"value.value != 'bad'">(stamped, asked)
  jobs<"", "2s", 100, 100000>(asked, work, result, ended, ended)
  mailbox<"value.job.client", "1h", 1000>(ended, reply, unclaimed)
}"""
WORKER = """
import asyncio, tidelock.aio
async def echo(job):
    await asyncio.sleep(3600 if job.value["value"] == "never" else 0.05)
    return job.value["value"]
async def main():
    await (await tidelock.aio.connect().worker("c/work", "c/result", echo, concurrency=100)).wait()
asyncio.run(main())"""
# Each prints `SENT GOT` for a call, and `unawaited GOT` for another reply. The life `last` makes the two that fail.
CALLERS = {
    "python": """
import itertools, os, sys, threading, tidelock
def tell(*words):
    os.write(1, (" ".join(words) + "\\n").encode())
life = sys.argv[1]
caller = tidelock.connect().caller(
    "c/ask", "c/reply", "python", unawaited=lambda taken: tell("unawaited", taken.item.parse()["value"]))
def go_on(lane):
    for number in itertools.count():
        tell(sent := f"{life}-{lane}-{number}", caller.call(sent).parse()["value"])
for sent in ("never", "bad") if life == "last" else ():
    try:
        caller.call(sent, 1)
    except tidelock.NoReplyError as error:
        tell(sent, str(error.refused).lower())
for lane in range(0 if life == "last" else 20):
    threading.Thread(target=go_on, args=[lane]).start()
if life == "last":
    caller.close()""",
    "typescript": """
import { connect } from "tidelock";
const life = process.argv[2], cluster = connect();
const unawaited = (taken) => console.log("unawaited", taken.item.parse().value);
const caller = await cluster.caller("c/ask", "c/reply", "typescript", { unawaited });
for (const sent of life === "last" ? ["never", "bad"] : []) {
  await caller.call(sent, { timeoutMs: 1000 }).catch((error) => console.log(sent, String(error.refused)));
}
await Promise.all(Array.from({ length: life === "last" ? 0 : 20 }, async (_, lane) => {
  for (let number = 0; ; number++) {
    const sent = `${life}-${lane}-${number}`;
    console.log(sent, (await caller.call(sent)).parse().value);
  }
}));
await caller.close();
await cluster.close();""",
    "java": """
java.util.function.Function<Payload, String> value = reply -> reply.text().replaceAll(".*\\"(.*)\\"}$", "$1");
Caller caller = Tidelock.connect().caller(
    "c/ask", "c/reply", "java", taken -> System.out.println("unawaited " + value.apply(taken.item())));
for (String sent : args[0].equals("last") ? List.of("never", "bad") : List.<String>of()) {
  try { caller.call(Payload.json('"' + sent + '"'), Duration.ofSeconds(1)); }
  catch (NoReplyException e) { System.out.println(sent + " " + e.isRefused()); }
}
if (args[0].equals("last")) { caller.close(); System.exit(0); }
for (int lane = 0; lane < 20; lane++) {
  String start = args[0] + "-" + lane + "-";
  new Thread(() -> {
    for (int number = 0; ; number++) {
      System.out.println(start + number + " " + value.apply(caller.call(Payload.json('"' + start + number + '"'))));
    }
  }).start();
}""",
}


def case() -> Verdict:
    partitions = options(partitions=0).partitions
    problems: list[str] = []
    answered = unawaited = 0
    with Cluster(3, "512m", faults=True) as c:
        c.try_deploy("c", BODY, *["--partitions", partitions] * bool(partitions), parts="import reo.expect;").check()
        start(c, [python(), c.file("worker.py", WORKER)])
        programs = {language: command(c, language, source) for language, source in CALLERS.items()}
        for life in "a", "b", "c":
            outputs = {language: c.file(f"{language}.out", "") for language in CALLERS}
            callers: dict[str, subprocess.Popen[str]] = {
                language: start(c, program, life, stdout=outputs[language].open("w"))
                for language, program in programs.items()
            }

            def await_calls() -> None:
                before = {language: len(file.read_text().splitlines()) for language, file in outputs.items()}
                for language, file in outputs.items():
                    moves = until(lambda: len(file.read_text().splitlines()) > before[language] + 100, 60)
                    callers[language].kill() if not moves else None
                    require(moves, f"{language} makes no calls: {'' if moves else finish(callers[language]).text}")

            await_calls()
            if life != "a":
                until(lambda: c.call("status", {}).ok, 30)
                c.interrupt("kill", c.leader("c@0" if partitions else "c"), 1)
                await_calls()
            time.sleep(0.5)
            for language, caller in callers.items():
                caller.kill()
                errors = finish(caller).err.splitlines()
                problems += [f"{language}: {line}" for line in errors if line and "WARNING" not in line]
                for sent, got in (line.split() for line in outputs[language].read_text().splitlines()[:-1]):
                    answered, unawaited = answered + (sent == got), unawaited + (sent == "unawaited")
                    if sent != got and (sent != "unawaited" or got >= life):
                        problems.append(f"{language} in life {life}: {sent} got {got}")
        for language, program in programs.items():
            lines = finish(start(c, program, "last"), 60).check().out.splitlines()
            if [line for line in lines if not line.startswith("unawaited")] != ["never false", "bad true"]:
                problems.append(f"{language} ended its last calls with {lines}")
    say(*problems[:10])
    require(unawaited, "no reply outlived its caller")
    return not problems, f"{answered} calls answered, {unawaited} replies unawaited, {len(problems)} wrong"


if __name__ == "__main__":
    run(case)
