#!/usr/bin/env python3
"""Histories are whole while servers of two releases run, and a seek that is left half done says so.

Servers of 0.6.0 try no seek before they make it, so one partition's refusal leaves it half done there. The command and
each library must then name the partitions that moved. Once all servers are new, the same seek is refused as a whole."""

import json
from pathlib import Path

from harness import services
from harness.cluster import Verdict, options, require, run, say, until
from harness.mixed import THIS, Mixed

SEEKS = {
    "python": """
import datetime, tidelock
tidelock.connect().seek("gate/out", "billing", datetime.datetime(2001, 1, 1))
""",
    "typescript": """
import { connect } from "tidelock";
await connect().seek("gate/out", "billing", new Date(0));
""",
}


def case() -> Verdict:
    old = Path(options(old="").old)
    with Mixed(heap="384m") as c:

        def deploy(keep: str) -> None:
            more = "--partitions", 3, "--key", "id", "--history", "1h", "--yes"
            c.try_deploy("gate", f'(in, out) {{ log<"{keep}", 1000>(in, out) }}', *more).check()

        def seek() -> list[str]:
            command = c.cli("seek", "gate/out", "--client", "billing", "--to", "1h")
            return [f"{command.code} {command.text}", *(services.execute(c, *each).text for each in SEEKS.items())]

        def steps(via: int) -> int:
            request, count = {"connector": "gate", "since": "1h", "until": "0s", "limit": 4}, 0
            while request.get("after", "") is not None:
                page = c.call("history", request, via).check().body
                request, count = request | {"after": page["next"]}, count + len(page["steps"])
            return count

        c.start_all(old)
        deploy("1s")
        c.cli("put", "gate/in", '{"id": 0}').check()
        require(until(lambda: sum(c.metric("oldest_offset", via) for via in range(3)) == 1, 20), "the item stays")
        deploy("1d")
        c.cli("put", "gate/in", feed="".join(json.dumps({"id": each}) + "\n" for each in range(12))).check()
        before, counts = seek(), []
        for server in range(3):
            c.switch(server, THIS, "terminate")
            counts += [steps(via) for via in range(3)]
        after = seek()
    say(*(text[-300:] for text in before + after), sep="\n")
    told = before[0].startswith("3") and all("half done: the partitions [1, 2]" in text for text in before)
    refused = after[0].startswith("1") and all("no partition has moved" in text for text in after)
    return told and refused and set(counts) == {13}, f"half done is told: {told}; then refused: {refused}; {counts}"


if __name__ == "__main__":
    run(case)
