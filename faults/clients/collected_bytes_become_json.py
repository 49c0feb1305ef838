#!/usr/bin/env python3
"""`collect` gets back the items that a client took (docs/cli.md), and values arrive as they were sent (docs/api.md).
A reader dies with opaque bytes and a JSON object. They are collected and put back, as `collect --help` shows.
The next reader must get the same two items, or else `collect` must refuse and keep them. With `--control` both are
JSON."""

from harness.cluster import QUEUE, Cluster, Json, Verdict, options, run, say


def item_in(answer: Json) -> Json:
    return {key: answer[key] for key in ("value", "valueBase64") if key in answer}


def case() -> Verdict:
    first = {"value": "AAEC/w=="} if options(control=False).control else {"valueBase64": "AAEC/w=="}
    sent: list[Json] = [first, {"value": {"base64": "AAEC/w=="}}]
    with Cluster() as cluster:
        cluster.deploy("q", QUEUE)
        for seq, item in enumerate(sent, 1):
            cluster.call("put", {"port": "q/in", "client": "writer", "seq": seq} | item).check()
            cluster.take("q/out", "gone", seq).check()
        collected = cluster.cli("collect", "q/out", "--client", "gone")
        say(collected)
        if collected.code == 0:
            cluster.cli("put", "q/in", feed=collected.out).check()
        reader = "next" if collected.code == 0 else "gone"
        got = [item_in(cluster.take("q/out", reader, seq, timeoutMs=2000).body) for seq in (1, 2)]
        say("sent", sent, "and got", got)
        changed = sum(one != other for one, other in zip(sent, got))
        return not changed, f"{changed} of 2 items came back as something else"


run(case)
