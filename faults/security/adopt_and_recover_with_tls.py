#!/usr/bin/env python3
"""`adopt` and `recover --all` work with TLS and tokens, do nothing without consent, and `status` asks for each.

All folders of a cluster with credentials are put back, and adopted. Then two of its three servers are lost.
"""

from harness.backups import SEEDS, copy
from harness.cluster import QUEUE, Result, Verdict, finish, require, run, say, spawn, until
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    with ByHand(heap="256m") as c:
        finish(spawn("credentials", "init", *[f"s{n + 1}=127.0.0.1" for n in SEEDS], cwd=c.root)).check()
        folder = c.root / "tidelock-credentials"
        env = {"TIDELOCK_CA": str(folder / "ca.pem"), "TIDELOCK_TOKEN": (folder / "admin.token").read_text().strip()}

        def launch() -> None:
            for server in SEEDS:
                c.launch(server, SEEDS, "--credentials", folder / f"servers/s{server + 1}")

        def cli(*words: object) -> Result:
            return finish(spawn(*words, "--cluster", c.servers[0].address, env=env))

        def obey(*command: str) -> list[int]:
            require(until(lambda: f"`{' '.join(command)}`" in cli("status").out, 60), "status did not ask for it")
            results = [cli(*command), cli(*command, "--yes", "--json")]
            say(*[result.text for result in results])
            return [result.code for result in results]

        launch()
        require(until(lambda: cli("status", "--check").code == 0, 90), "the servers did not come up")
        cli("deploy", c.file("q.treo", f"import reo.fifo;\nq{QUEUE}")).check()
        cli("put", "q/in", 7).check()
        for server in SEEDS:
            c.stop(server)
        copy(c.dir, c.root / "backup")
        copy(c.root / "backup", c.dir)
        launch()
        codes = obey("adopt")
        for server in 1, 2:
            c.stop(server, "kill")
        codes += obey("recover", "--all")
        item = cli("take", "q/out", "--timeout", "10s").out.strip()
    return codes == [1, 0, 1, 0] and item == "7", f"the commands exit with {codes}, and the queue gives {item!r}"


run(case)
