#!/usr/bin/env python3
"""`dead retry` says what it did, also if the catalog's leader fails meanwhile: exit code 1 means a refusal, after which
nothing has changed, and 3 an unknown outcome (docs/cli.md; docs/api.md, Administration).

Five letters are retried by their ids, or with --all. The catalog's leader is killed as soon as the change has begun. If
the letters went back, the command must say so or end with 3. With --control no server is killed.
"""

import json

from harness.cluster import Verdict, finish, options, require, run, say, until
from harness.sites import Sites

LETTERS = 5
BODY = '(in, out) { fifo<100>(in, x) filter<"%s">(x, out) }'


def case() -> Verdict:
    chosen = options(control=False, all=False)
    with Sites("--rtt", "a-b=40ms,a-c=40ms,b-c=40ms") as c:
        c.await_health()
        victim = c.index(c.call("status", {}).check().body["catalog"]["leader"])
        via = c.others(victim)[0]

        def letters() -> list[str]:
            return [each["id"] for each in c.call("dead-list", {"connector": "d"}, via).body.get("letters", [])]

        def state() -> str:
            return str(c.call("status", {"connector": "d"}, via).check().body["connectors"][0]["state"])

        c.deploy("d", BODY % "value.ok", c.site_of(via))
        for seq in range(1, LETTERS + 1):
            c.put("d/in", "writer", seq, {"n": seq}, via).check()
        require(until(lambda: len(letters()) == LETTERS, 30), "the items did not become letters")
        c.try_deploy("d", BODY % "value.n > 0", "--yes", rules=c.site_of(via)).check()
        which = ["--all"] if chosen.all else letters()
        command = c.start("dead", "retry", "d", *which, "--json", "--cluster", c.servers[via].address)
        if not chosen.control:
            require(until(lambda: state() != "running", 30, 0.01), "the change was not seen")
            c.fail("kill", victim)
        result = finish(command, 90)
        say(f"dead retry: exit {result.code}: {result.text}")
        items, _ = c.drain("d/out", via)
    done = (
        None if result.code == 3 else json.loads(result.out.splitlines()[0]).get("done", 0) if result.out.strip() else 0
    )
    right = done is None or (done == len(items) and result.code == (done < LETTERS))
    return right, f"{len(items)} letters went back; the command said {done}, and ended with {result.code}"


if __name__ == "__main__":
    run(case)
