#!/usr/bin/env python3
"""Running servers take up renewed certificates on all three ports, under load, and ignore bad files.

The authority is renewed too. Clients with its old file and with its new one are served.
"""

import json
import shutil
import socket
import ssl
from pathlib import Path

from harness.backups import SEEDS
from harness.cluster import Result, Verdict, finish, require, run, spawn, until
from harness.servers_by_hand import ByHand


def shown(port: int, authority: Path) -> bytes | None:
    context = ssl.create_default_context(cafile=authority)
    context.set_alpn_protocols(["h2", "http/1.1"])
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 10), server_hostname="localhost") as link:
        return link.getpeercert(binary_form=True)


def case() -> Verdict:
    with ByHand(heap="256m") as c:
        own, other, old_authority = c.root / "own", c.root / "other", c.root / "old.pem"

        def issue(folder: Path, *more: str) -> None:
            servers = [f"s{server + 1}=127.0.0.1" for server in SEEDS]
            finish(spawn("credentials", "init", *servers, "--dir", folder, *more)).check()

        def in_files() -> list[bytes]:
            files = [own / f"servers/s{server + 1}/server.pem" for server in SEEDS for _ in range(3)]
            return [ssl.PEM_cert_to_DER_cert(file.read_text()) for file in files]

        def on_ports() -> list[bytes | None]:
            return [shown(c.port + offset, old_authority) for offset in range(3 * len(SEEDS))]

        def check(**more: str) -> Result:
            return finish(spawn("status", "--check", env=env | more))

        issue(own)
        issue(other)
        shutil.copy(own / "ca.pem", old_authority)
        for server in SEEDS:
            c.launch(server, SEEDS, "--credentials", own / f"servers/s{server + 1}")
        env = {
            "TIDELOCK_CLUSTER": c.servers[0].address,
            "TIDELOCK_CA": str(old_authority),
            "TIDELOCK_TOKEN": (own / "admin.token").read_text().strip(),
        }
        require(until(lambda: check().code == 0, 90), "the servers did not come up")
        load = ["examples/hard/handoff-cut.yaml", "--rate", 200, "--warmup", "0s", "--duration", "30s"]
        with spawn("bench", *load, env=env) as bench:
            require(until(lambda: "handoff-cut" in check().out, 60), "the load did not begin")
            first = in_files()
            shutil.copytree(other / "servers/s2", own / "servers/s2", dirs_exist_ok=True)
            facts = {"status names bad files": until(lambda: "s2 keeps its earlier" in check().out, 10)}
            facts["they fail the check and are not used"] = check().code == 1 and on_ports() == first

            issue(own, "--renew-authority")
            facts["all ports show the new certificates"] = until(lambda: on_ports() == in_files() != first, 10)
            facts["the authority is renewed"] = old_authority.read_text() != (own / "ca.pem").read_text()
            require(bench.poll() is None, "the load ended before the renewal")
            report = json.loads(finish(bench).out.splitlines()[-1])
        harm = [report.get(key) for key in ("violations", "refused", "unknown", "errors")]
        facts["the load is unharmed"] = report["drained"] and not any(harm)
        c.stop(2, "kill")
        c.launch(2, SEEDS, "--credentials", own / "servers/s3")
        facts["a restarted server rejoins"] = until(lambda: check(TIDELOCK_CA=str(own / "ca.pem")).code == 0, 60)
    return all(facts.values()), str(facts)


if __name__ == "__main__":
    run(case)
