"""A ring ends with one token, also if the upgrade comes while an earlier release has installed half of a change.

Release 0.2.0, whose bin/tidelock is `--old`, starts these rings afresh at a change. One server has just crashed, so the
new part that needs a new shard waits, while the other runs. Then all servers are killed, and upgraded.
"""

import time
from collections import Counter

from harness.cluster import Verdict, background, options, require, run, until
from harness.upgrading import Upgrading

PARTS = "import reo.sequencer; import reo.xrouter;"
LANES = """(in, out) {
  sync(in, a) xrouter(a, dealt[1..3]) sequencer(dealt[1..3])
  { fifo<4>(dealt[i], ready[i]) sync(ready[i], b) | i : <1..3> }
  sequencer(ready[1..3]) sync(b, out)
}"""


def case() -> Verdict:
    with Upgrading(options(old="").old, sites="aaa") as cluster:
        cluster.start_all()
        cluster.deploy("lanes", LANES, parts=PARTS)
        cluster.put("lanes/in", "writer", 1, 1).check()
        cluster.take("lanes/out", "reader", 1).check()
        cluster.stop(2, "kill")
        time.sleep(5)
        changed = LANES.replace("sync(b,", 'filter<"true">(b,')
        rules = '[{nodes: "ready[2]", site: a, durability: site}, {nodes: in, site: a}, {nodes: out, site: a}]'
        change = background(lambda: cluster.try_deploy("lanes", changed, "--yes", rules=rules, parts=PARTS))
        require(until(lambda: change.done() or cluster.states() == {"changing"}, 30), "the change did not begin")
        time.sleep(5)
        require(not change.done(), change.done() and change.result().text)
        cluster.crash_and_upgrade()
        cluster.start_all()
        if not cluster.settles():
            return False, "the change did not end"
        tokens: Counter[str] = Counter()
        for buffer in cluster.call("inspect", {"connector": "lanes"}).check().body["buffers"]:
            tokens[buffer["name"].partition("/")[0]] += buffer["fill"]
    return dict(+tokens) == {"sequencer#1": 1, "sequencer#2": 1}, f"the rings hold {dict(+tokens)}"


run(case)
