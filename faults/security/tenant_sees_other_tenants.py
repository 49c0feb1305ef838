#!/usr/bin/env python3
"""A token sees only what its grants cover (security.md).

Two firms read one connector, each through a buffer of its own. One has taken its seven items and the other has not.
The first firm's `why` and `/metrics` must not name the other's buffer, while the admin's do."""

from harness.cluster import Verdict, require, run, say, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    with ByHand(heap="256m") as c:
        secured = Secured(c, 1)
        secured.launch()
        secured.await_health()
        source = "import reo.fifo; t(in, msc, hapag) { fifo<99>(in, msc) fifo<99>(in, hapag) }"
        secured.cli("deploy", c.file("t.treo", source)).check()
        for item in range(7):
            secured.call(0, "put", {"port": "t/in", "client": "writer", "seq": item + 1, "value": item})
        secured.cli("take", "t/msc", "--count", 7).check()
        firm = secured.issue("--client", "msc-*", "--put", "t/in", "--take", "t/msc")["token"]

        def answers(token: str) -> list[str]:
            return [secured.cli("why", "t/msc", token=token).check().out, secured.request(0, "/metrics", None, token)]

        require(until(lambda: all("hapag" in text for text in answers(secured.admin)), 30), "the admin sees no backlog")
        seen = answers(firm)
        say(seen[0])
    leaks = sum("hapag" in text for text in seen)
    return not leaks, f"{leaks} of 2 answers name the other firm"


if __name__ == "__main__":
    run(case)
