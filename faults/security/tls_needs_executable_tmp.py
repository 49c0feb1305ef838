#!/usr/bin/env python3
"""A server with credentials starts although its temporary folder is mounted noexec, as on a hardened host, or is
read-only, as in a container with a read-only root. Its data folder is writable. It needs root, for a private mount.

`--mount exec` and `--plain` (no credentials) are the controls."""

import os
import socket
import subprocess
from contextlib import suppress

from harness.cluster import TIDELOCK, Verdict, options, require, run, until
from harness.servers_by_hand import ByHand


def listens(port: int) -> bool:
    with suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
        return True
    return False


def case() -> Verdict:
    args = options(mount=("noexec", "ro", "exec"), plain=False)
    with ByHand() as c:
        c.cli("credentials", "init", "s1=127.0.0.1", cwd=c.root).check()
        (temporary := c.root / "tmp").mkdir()
        mount = f'mount -t tmpfs -o {args.mount} none "$0" || exit 99; exec "$@"'
        private = ["unshare", "-m", "sh", "-c", mount, temporary]
        words = [TIDELOCK, "server", "--id", "s1", "--data", c.dir / "s1", "--listen", f"127.0.0.1:{c.port}"]
        words += [] if args.plain else ["--credentials", c.root / "tidelock-credentials/servers/s1"]
        env = os.environ | {"TIDELOCK_JAVA_OPTS": f"-Xmx256m -Djava.io.tmpdir={temporary}"}
        with open(log := c.root / "log", "w") as sink:
            command = [str(word) for word in (*private, *words)]
            c._children.append(server := subprocess.Popen(command, env=env, stdout=sink, stderr=sink, text=True))
        ended = until(lambda: server.poll() is not None or listens(c.port) and listens(c.port + 1), 60)
        require(ended and server.poll() != 99, log.read_text())
        if server.poll() is None:
            return True, "the server listens"
        lines = log.read_text().splitlines()
    return False, f"the server exited with {server.returncode}, saying first: {lines[0]}"


if __name__ == "__main__":
    run(case)
