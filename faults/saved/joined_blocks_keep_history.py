#!/usr/bin/env python3
"""A history's small blocks are joined, and it stays whole at every copy and through a move.

Each trim ends the open block, so 200 puts with a trim after each make 200 blocks."""

from harness.cluster import QUEUE, Cluster, Verdict, run, say, until

STEPS = 200


def case() -> Verdict:
    with Cluster(3, "384m") as c:
        c.try_deploy("q", QUEUE, "--history", "1d", "--history-key", "id").check()
        for seq in range(1, STEPS + 1):
            c.put("q/in", "writer", seq, {"id": seq}).check()
            c.call("history-trim", {"connector": "q", "before": "1h"}).check()
        leader = c.leader("q")
        via = c.others(leader)[0]
        joined = until(lambda: c.metric("chunks_sealed_total", leader) > STEPS + STEPS // 8, 10)

        def is_whole() -> bool:
            steps = c.call("history", {"connector": "q"}, via).check().body["steps"]
            found = c.call("history", {"connector": "q", "key": 7}, via).check().body["steps"]
            return [step["operations"][0]["seq"] for step in steps] == list(range(1, STEPS + 1)) and len(found) == 1

        whole = [is_whole()]
        c.call("move", {"connector": "q", "to": c.servers[c.others(leader)[1]].id}).check()
        whole.append(is_whole())
        c.fail("kill", c.others(leader)[1])
        whole.append(is_whole())
        say("chunks written:", c.metric("chunks_sealed_total", leader))
    return all(whole) and joined, f"joined: {joined}; whole at first, after the move and after a kill: {whole}"


if __name__ == "__main__":
    run(case)
