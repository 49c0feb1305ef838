#!/usr/bin/env python3
"""A request that reached a server before a `resume` or `forget` of its client does nothing after it.

A follower is paused with a put in its socket. The client repeats the put at the leader, and erases its name. Then
`--names` other clients resume at the port, and the leader has a `--fault`. When the follower wakes, the put must not
fire again. With `--control` no other client comes."""

from harness.cluster import Cluster, Verdict, options, run
from harness.crowded_port import PORT, CrowdedPort


def case() -> Verdict:
    args = options(control=False, names=4500, fault=("kill", "none", "move"), others=("resume", "forget"))
    with Cluster(heap="512m") as c:
        port = CrowdedPort(c)
        held = port.hold_put()
        c.put(PORT, "crane", 1, "item", port.leader).check()
        c.call("forget", {"port": PORT, "client": "crane"}, port.leader).check()
        port.crowd(0 if args.control else args.names, erased=args.others == "forget")
        if args.fault == "kill":
            c.stop(port.leader, "kill")
        elif args.fault == "move":
            port.move()
        return port.release(held)


if __name__ == "__main__":
    run(case)
