"""Jobs that have failed once with large errors, on a disk that then runs short. Needs root."""

import shutil
import time
from itertools import count

from harness import volumes
from harness.cluster import Answer, Verdict, say

JOBS = '(in, work, result, out, failed) { jobs<"", "1h", 5, 1000>(in, work, result, out, failed) }'


def all_jobs_leave(last_error: str | None, result: object) -> Verdict:
    with volumes.lone_server(300) as (c, volume):
        c.deploy("j", JOBS)
        seqs = {port: count(1) for port in ("in", "work", "result", "out")}

        def ask(port: str, **value: object) -> Answer:
            seq = next(seqs[port])
            body = {"port": f"j/{port}", "client": "me", "seq": seq, "done": seq - 1, "timeoutMs": 20_000}
            return c.call("put" if value else "take", body | value)

        for job in range(150):
            ask("in", value=job).check()
        tickets = [ask("work").check().value["ticket"] for _ in range(150)]
        for _ in range(120):
            ask("result", value={"ticket": tickets.pop(), "error": "x" * 500_000}).check()
        time.sleep(2)
        volumes.system("fallocate", "-l", shutil.disk_usage(volume).free - (75 << 20), volume / "ballast")
        time.sleep(4)
        if last_error is not None:
            ask("result", value={"ticket": tickets.pop(), "error": last_error}).check()
        for left in range(150):
            report = {"ticket": tickets.pop() if tickets else ask("work").check().value["ticket"], "value": result}
            if not (answer := ask("result", value=report)).ok or not (answer := ask("out")).ok:
                say(c.cli("why", "j/out").text)
                return False, f"{left} of 150 jobs left, with {shutil.disk_usage(volume).free >> 20} MiB free: {answer}"
    return True, "all 150 jobs left"
