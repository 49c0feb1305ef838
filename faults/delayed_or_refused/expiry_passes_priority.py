#!/usr/bin/env python3
"""After a token's expiry, a low input waits up to 10 s for the repeat of saved high puts (docs/security.md).

A library's writer has 8 high puts of 1 MB saved when its token expires, and 8 low puts are saved too. It needs 1 s
for its next token. Meanwhile a reader asks for 16 items. The high ones must all come first. With `--bytes 100` they fit
one message. With `--control` the first token lasts.
"""

import time

from harness import services
from harness.cluster import Verdict, finish, options, require, run, spawn, until
from harness.servers_by_hand import ByHand

WRITER = """import sys, time, tidelock
authority, size, *tokens = sys.argv[1:]
def token():
    if saved:
        print("expired")
        time.sleep(1)
    return tokens[saved]
saved = False
writer = tidelock.connect(authority=authority, token=token).writer("m/high", "alarms")
for _ in range(8):
    writer.submit("H" * int(size))
saved = True
input("sent\\n")"""
OTHERS = """import sys, tidelock
cluster = tidelock.connect(authority=sys.argv[1], token=sys.argv[2])
writer, reader = cluster.writer("m/low"), cluster.reader("m/out")
for _ in range(8):
    writer.submit("l")
input("sent\\n")
print("".join(next(reader).item.parse()[0] for _ in range(16)))"""


def case() -> Verdict:
    args = options(bytes=1_000_000, control=False)
    with ByHand(heap="512m") as c:
        folder = c.root / "credentials"
        finish(spawn("credentials", "init", "s1=127.0.0.1", "--dir", folder)).check()
        c.launch(0, [], "--credentials", folder / "servers/s1")
        admin, authority = (folder / "admin.token").read_text().strip(), str(folder / "ca.pem")

        def issue(lifetime: str) -> str:
            grants = "--client", "alarms", "--put", "m/high", "--dir", folder, "--lifetime", lifetime
            return finish(spawn("credentials", "token", *grants)).check().out.strip()

        env = {"TIDELOCK_CLUSTER": c.servers[0].address, "TIDELOCK_CA": authority, "TIDELOCK_TOKEN": admin}
        source = c.file("m.treo", "import reo.prioritymerger; m(high, low, out) { prioritymerger(high, low, out) }")
        require(until(lambda: finish(spawn("deploy", source, env=env)).code == 0, 60), "the server did not start")
        services.hear(others := services.start(c, services.command(c, "python", OTHERS), authority, admin))
        latter, former = issue("1h"), issue("1h" if args.control else "6s")
        writer = services.start(c, services.command(c, "python", WRITER), authority, args.bytes, former, latter)
        services.hear(writer)
        if args.control:
            time.sleep(6)
        else:
            services.hear(writer)
            time.sleep(0.5)
        services.tell(others)
        order = services.hear(others)
    return order == "H" * 8 + "l" * 8, f"the items came as {order}"


run(case)
