#!/usr/bin/env python3
"""A bag gives its oldest item that can flow, also if its partner lies deep in a buffer (K7).

One server, no rules and no fault. Requests wait in a bag for a reader. The older ones also need a truck from a
buffer, which has held one for each since seconds ago. The younger need none. The reader then takes as many as there
are older requests, and must get just those. --way names the trucks' buffer. The control's trucks are small, and
stay in memory.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

ARGS = options(way=("fifo", "delay"), control=False, count=600, size=200000, restart=False)
TRUCKS = {
    "fifo": "fifo<100000>(gate, truck)",
    "delay": 'delay<"1ms", 100000>(gate, truck)',
}[ARGS.way]
BODY = f"""(request, gate, out) {{
  bag<100000>(request, ask) {TRUCKS}
  filter<"value == 'older'">(ask, needy) syncdrain(needy, truck) sync(ask, out)
}}"""


def case() -> Verdict:
    with Cluster(1, "400m") as c:
        c.deploy("quay", BODY)
        seqs: dict[str, int] = {}

        def put(port: str, values: list[object], batch: int) -> None:
            for at in range(0, len(values), batch):
                seq, some = seqs.get(port, 1), values[at : at + batch]
                c.call(
                    "put", {"port": f"quay/{port}", "client": "w", "seq": seq, "done": seq - 1, "values": some}
                ).check()
                seqs[port] = seq + len(some)

        put(
            "gate",
            [{"n": n, "pad": "x" * (10 if ARGS.control else ARGS.size)} for n in range(ARGS.count)],
            2_000_000 // (ARGS.size + 2000),
        )
        put("request", [age for age in ("older", "younger") for _ in range(ARGS.count)], 1000)
        if ARGS.restart:
            c.kill_everything()
            c.up().check()
            c._hang_up(0)
        time.sleep(3)
        got = c.cli("take", "quay/out", "--count", ARGS.count, "--timeout", "20s").check().out.split()
    passed = [at for at, item in enumerate(got) if "younger" in item]
    return not passed, f"younger requests got {len(passed)} of {ARGS.count} takes, from number {passed[:1]} on"


if __name__ == "__main__":
    run(case)
