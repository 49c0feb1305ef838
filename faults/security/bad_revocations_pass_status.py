#!/usr/bin/env python3
"""security.md: "change one server's file first, and check it with `status`". That check must notice a faulty file.

s1's `revoked.txt` gets a line without an id, so s1 answers every token with 503. `status --check`, with all servers in
TIDELOCK_CLUSTER as three-sites.md sets it, must not call the cluster healthy while a put fails for that reason.
With `--control` the line is a token's id.
"""

import time
import uuid

from harness.cluster import QUEUE, Result, Verdict, finish, options, require, run, say, spawn, until
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    args = options(control=False)
    with ByHand(heap="256m") as c:
        finish(spawn("credentials", "init", *[f"s{n}=127.0.0.1" for n in (1, 2, 3)], cwd=c.root)).check()
        folder = c.root / "tidelock-credentials"
        for server in range(3):
            c.launch(server, [0, 1, 2], "--credentials", folder / f"servers/s{server + 1}", "--machine", server)
        env = {
            "TIDELOCK_CLUSTER": ",".join(server.address for server in c.servers),
            "TIDELOCK_CA": str(folder / "ca.pem"),
            "TIDELOCK_TOKEN": (folder / "admin.token").read_text().strip(),
        }

        def cli(*words: object) -> Result:
            return finish(spawn(*words, env=env), 40)

        require(until(lambda: cli("status", "--check").code == 0, 45), "the servers did not come up")
        cli("deploy", c.file("q.treo", f"import reo.fifo;\nq{QUEUE}")).check()
        cli("move", "q", "--to", "s1").check()
        (folder / "servers/s1/revoked.txt").write_text(f"{uuid.uuid4() if args.control else 'crane-7'}\n")
        time.sleep(2)
        status, put = cli("status", "--check"), cli("put", "q/in", "1", "--timeout", "5s")
        say("status:", status.text.partition("\n")[0])
        say("put:", put.text.partition("\n")[0])
    return status.code != 0 or put.code == 0, f"`status --check` exits with {status.code}, and a put with {put.code}"


if __name__ == "__main__":
    run(case)
