"""A cluster with two histories: it is put back to Monday and goes on, and later s3 gets a backup from Tuesday."""

import os
from collections.abc import Sequence
from pathlib import Path

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, now, require, say

ITEMS = [1, 2, 3, 7, 8, 9]


def wrong_clock(error: str) -> dict[str, str]:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    require(library, "libfaketime is not installed")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME": error,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


class Histories(BackedUp):
    def begin(self, clock_error: str = "", wrong: Sequence[int] = SEEDS) -> float:
        """Starts all servers, those `wrong` with that clock error, such as `+1d`. Returns when they were up."""
        clock = wrong_clock(clock_error) if clock_error else {}
        self.launch_all([server for server in SEEDS if server not in wrong])
        os.environ.update(clock)
        self.launch_all(list(wrong))
        for name in clock:
            del os.environ[name]
        require(self.becomes_healthy(3), self.waits())
        return now()

    def put_all(self, *items: int) -> None:
        for seq, item in enumerate(items, 1):
            self.put("q/in", f"w{items[0]}", seq, item).check()

    def live_monday(self) -> None:
        self.deploy("q", QUEUE, self.site_of(2))
        self.put_all(1, 2, 3)
        self.stop_all()
        self.back_up("monday")

    def abandon_tuesday(self) -> None:
        self.stop_all()
        self.back_up("tuesday")
        for server in SEEDS:
            self.put_back("monday", server)

    def revive(self, backup: str, together: bool) -> None:
        """Puts the last three items, and gives s3 that backup. The others restart with it, or run on."""
        self.put_all(7, 8, 9)
        restarted = SEEDS if together else [2]
        for server in restarted:
            self.stop(server)
        self.put_back(backup, 2)
        self.launch_all(restarted)

    def verdict(self, patience: float) -> Verdict:
        say("healthy:", self.becomes_healthy(3, patience), self.waits())
        got, last = self.drain("q/out", patience=5)
        say("the last take:", last)
        return got == ITEMS, f"{ITEMS} were acknowledged, and {got} taken"
