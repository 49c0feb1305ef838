"""An operator who finds out what blocks the connector `c`, and does as `why` says."""

import json
import re
import shlex

from harness.cluster import Cluster, say, until

ADVICE = re.compile(r" offers (.*) to that step; .*`tidelock (dead add .*)`")


def set_aside(c: Cluster, port: str, bad: object) -> bool:
    """Returns whether `status --check` failed, and `why` gave a command for that item which may be run twice."""
    if not until(lambda: c.cli("status", "--check").code == 1, 5):
        say("`status --check` passes")
        return False
    causes = json.loads(c.cli("why", port, "--json").out)["causes"]
    for advice in filter(None, (ADVICE.search(cause["text"]) for cause in causes)):
        if json.dumps(bad, separators=(",", ":")) in advice[1].replace(" ", ""):
            return all(c.cli(*shlex.split(advice[2])).code == 0 for _ in range(2))
    say("`why` does not name", bad, "in", causes)
    return False


def letters(c: Cluster) -> list[object]:
    return [letter["value"] for letter in c.call("dead-list", {"connector": "c"}).check().body["letters"]]


def is_cleared(c: Cluster) -> bool:
    return until(lambda: c.cli("status", "--check").code == 0, 5)
