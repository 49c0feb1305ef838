#!/usr/bin/env python3
"""A ticket from a history that was given up finishes no job of the one that goes on.

A worker leases a job. The cluster then goes back to before that job, and another is put and leased in its place.
The first worker reports late, as each library's does when it has reconnected. `--way adopt` puts the folders back,
and `--way restore` restores one backup for a second time.
"""

from harness.backups import copy
from harness.cluster import Cluster, Verdict, options, run

JOBS = '(in, work, result, out, failed) { jobs<"", "1h", 3, 10>(in, work, result, out, failed) }'


def lease(c: Cluster, job: str) -> str:
    c.put("j/in", job, 1, job).check()
    return str(c.take("j/work", job, 1).check().value["ticket"])


def report_both(c: Cluster, old_ticket: str) -> Verdict:
    new_ticket = lease(c, "new")
    for job, ticket in ("old", old_ticket), ("new", new_ticket):
        c.put("j/result", job, 1, {"ticket": ticket, "value": f"result of {job}"}).check()
    left = c.drain("j/out")[0]
    return left == [{"job": "new", "value": "result of new"}], f"the tickets {old_ticket} and {new_ticket} gave {left}"


def case() -> Verdict:
    way = options(way=("adopt", "restore")).way
    with Cluster(1, heap="256m") as c:
        c.deploy("j", JOBS)
        saved = c.root / "saved"
        if way == "adopt":
            c.down().check()
            copy(c.servers[0].data, saved)
            c.up().check()
            ticket = lease(c, "old")
            c.down().check()
            copy(saved, c.servers[0].data)
            c.up()
            c.cli("adopt", "--yes").check()
            c.await_health()
            return report_both(c, ticket)
        c.cli("backup", saved).check()
        c.kill_everything()
        with Cluster(1, heap="256m") as first:
            first.cli("restore", saved).check()
            ticket = lease(first, "old")
        with Cluster(1, heap="256m") as second:
            second.cli("restore", saved).check()
            return report_both(second, ticket)


run(case)
