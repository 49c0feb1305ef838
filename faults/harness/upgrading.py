"""Three servers that begin on an earlier release, and are then started on this one."""

import os
from pathlib import Path

from harness import cluster as library
from harness.cluster import Cluster, require, until
from harness.servers_by_hand import ByHand


class EarlierRelease:
    """Has the clusters that are started from now on run the release that is built in that folder."""

    _THIS = library.TIDELOCK

    def __init__(self, folder: str) -> None:
        library.TIDELOCK = Path(folder, "bin/tidelock").absolute()
        os.environ["TIDELOCK_NO_BUILD"] = "1"

    def crash_and_upgrade(self, cluster: Cluster) -> None:
        """The earlier release's logs are emptied, so its bugs do not count."""
        cluster.kill_everything()
        for server in cluster.servers:
            server.log.write_text("")
        library.TIDELOCK = self._THIS
        cluster.up().check()


class Upgrading(ByHand):
    def __init__(self, old: str, sites: str = "abc") -> None:
        """`old` is the earlier release's bin/tidelock."""
        require(old, "give --old")
        super().__init__(heap="512m")
        self._sites = sites
        self._new, library.TIDELOCK = library.TIDELOCK, Path(old).absolute()

    def launch_all(self) -> None:
        for server, site in enumerate(self._sites):
            self.launch(server, [0, 1, 2], "--expect", 3, "--machine", f"m{server}", site=site)

    def start_all(self) -> None:
        self.launch_all()
        require(self.becomes_healthy(3), self.waits())

    def crash_and_upgrade(self) -> None:
        self.kill_everything()
        library.TIDELOCK = self._new

    def crash_only_servers_and_upgrade(self) -> None:
        for server in range(len(self._sites)):
            self.stop(server, "kill")
        library.TIDELOCK = self._new

    def states(self) -> set[str]:
        return {connector["state"] for connector in self.status().get("connectors", [])}

    def settles(self) -> bool:
        return until(lambda: self.states() == {"running"}, 60)
