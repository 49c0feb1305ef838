#!/usr/bin/env python3
"""nginx passes gRPC to one server, with its default limit of 1 MB on a request's body. A put of 1.2 MB can never get
through. Within 15 s the command says that its stream keeps being reset. It needs nginx.

`--body-limit 0`, which is no limit, is the control."""

import re
import subprocess
import time
from contextlib import suppress

from harness.cluster import QUEUE, Verdict, options, require, run
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    limit = options(body_limit="1m").body_limit
    with ByHand() as c:
        c.launch(0, [], "--advertise", "127.0.0.2", "--peer", f"127.0.0.2:{c.port + 2}")
        require(c.becomes_healthy(1), "the server did not start")
        c.deploy("files", QUEUE)
        front, log = f"127.0.0.2:{c.port}", c.root / "nginx.log"
        paths = "".join(f"{kind}_temp_path {c.root}/{kind};" for kind in "client_body proxy fastcgi uwsgi scgi".split())
        site = f"listen {front} http2; client_max_body_size {limit}; location / {{ grpc_pass {c.servers[0].address}; }}"
        text = f"daemon off; master_process off; pid {c.root}/pid; error_log {log}; events {{}}"
        text += f"http {{ access_log off; {paths} server {{ {site} }} }}"
        nginx = subprocess.Popen(["/usr/sbin/nginx", "-e", log, "-c", c.file("nginx.conf", text)], text=True)
        c._children.append(nginx)
        time.sleep(1)
        require(nginx.poll() is None, "nginx did not start")
        put = c.start("put", "files/in", "--cluster", front, feed=f'"{"x" * 1_200_000}"\n')
        with suppress(subprocess.TimeoutExpired):
            put.wait(15)
        ended = put.poll() == 0
        put.kill()
        said, resets = put.communicate()[1].strip(), log.read_text().count("too large")
    return ended or bool(re.search("(?i)reset|RST_", said)), f"after {resets} resets the command has said: {said!r}"


if __name__ == "__main__":
    run(case)
