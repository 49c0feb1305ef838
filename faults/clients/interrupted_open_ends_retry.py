#!/usr/bin/env python3
"""A client never gives up an open session. Only a later opening of its name ends it.

The server is down. A service gives up opening its readers after a moment (in Java by an interrupt, in Python by an
alarm, in TypeScript by a race), and opens them again. The server returns. Each reader that was returned must get its
item. `--form future` gives up by `orTimeout` in Java. With `--fault pause` the server stands still instead.
With `--control` the first opening is left out."""

from harness.cluster import QUEUE, Cluster, Verdict, finish, options, run, say
from harness.services import LANGUAGES, command, hear, start

JAVA = """
    Tidelock cluster = Tidelock.connect(ClusterOptions.fromEnvironment().withConnectTimeout(Duration.ofSeconds(60)));
    ExecutorService pool = Executors.newCachedThreadPool();
    List<Future<PortReader>> readers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
        String name = "customs-" + i;
        if (args[0].equals("False") && args[1].equals("future")) {
            cluster.readerAsync("q/out", SessionOptions.named(name))
                    .orTimeout(130, TimeUnit.MILLISECONDS).exceptionally(late -> null).join();
        } else if (args[0].equals("False")) {
            Future<PortReader> first = pool.submit(() -> cluster.reader("q/out", name));
            Thread.sleep(130);
            first.cancel(true);
            Thread.sleep(30);
        }
        readers.add(pool.submit(() -> cluster.reader("q/out", name)));
    }
    System.out.println("asked");
    for (Future<PortReader> opening : readers) {
        try {
            PortReader reader = opening.get();
            Thread.sleep(300);
            System.out.println(reader.take(Duration.ofSeconds(5)).getClass().getSimpleName());
        } catch (TidelockException | ExecutionException e) {
            System.out.println(e);
        }
    }
    System.exit(0);"""

PYTHON = """
import signal, sys, time, tidelock
from concurrent.futures import ThreadPoolExecutor
def give_up(*_):
    raise TimeoutError
signal.signal(signal.SIGALRM, give_up)
cluster, pool, readers = tidelock.connect(connect_timeout=60), ThreadPoolExecutor(10), []
for i in range(10):
    if sys.argv[1] == "False":
        signal.setitimer(signal.ITIMER_REAL, 0.13)
        try:
            cluster.reader("q/out", f"customs-{i}")
        except TimeoutError:
            pass
    readers.append(pool.submit(cluster.reader, "q/out", f"customs-{i}"))
print("asked")
for opening in readers:
    try:
        reader = opening.result()
        time.sleep(0.3)
        print(type(reader.take(5)).__name__)
    except tidelock.TidelockError as error:
        print(error.code, error)
"""

TYPESCRIPT = """
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "tidelock";
const cluster = connect({ connectTimeoutMs: 60_000 });
const readers = [];
for (let i = 0; i < 10; i++) {
  const open = () => cluster.reader("q/out", { client: `customs-${i}` });
  if (process.argv[2] === "False") await Promise.race([open(), sleep(130)]);
  readers.push(open().catch((error) => error));
}
console.log("asked");
for (const opening of readers) {
  const reader = await opening;
  await sleep(300);
  const outcome = reader instanceof Error ? reader : await reader.take({ timeoutMs: 5000 }).catch((error) => error);
  console.log(outcome.item ? "Completed" : String(outcome));
}
process.exit(0);
"""


def case() -> Verdict:
    args = options(language=LANGUAGES, form=("blocking", "future"), fault=("stop", "pause"), control=False)
    with Cluster(1, faults=args.fault == "pause") as c:
        c.deploy("q", QUEUE)
        for number in range(1, 11):
            c.put("q/in", "w", number, number).check()
        words = command(c, args.language, dict(zip(LANGUAGES, (JAVA, PYTHON, TYPESCRIPT)))[args.language])
        if args.fault == "stop":
            c.stop(0)
        else:
            c.fail("pause", 0)
        service = start(c, words, args.control, args.form)
        hear(service)
        if args.fault == "stop":
            c.up().check()
        else:
            c.heal()
        heard = finish(service, 60).check().out.splitlines()
    say(sorted(set(heard)))
    failed = 10 - heard.count("Completed")
    return not failed, f"{failed} of 10 readers were ended by an opening that had been given up before theirs"


if __name__ == "__main__":
    run(case)
