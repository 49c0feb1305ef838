"""Behind a `lossy` with partitions, a reader or worker waits at all of them, or is rejected."""

import json
import subprocess
import time
from contextlib import ExitStack
from itertools import count

from cluster import LAUNCHER, wait_until
from driver import WORKERS, Driver, Json, as_json
from suite import Case, field, for_each_client, shared_cluster
from tidelock._routing import key_hash

COUNT = 4
# One for each partition.
ITEMS: list[Json] = [
    {"key": next(key for key in count() if key_hash(key) * COUNT >> 32 == partition)} for partition in range(COUNT)
]
_TAPS = """import reo.jobs; import reo.lossy;
taps(in[1..n], out[1..n], job[1..4], work[1..4], result[1..4], done[1..4], failed[1..4]) {
  for i = 1..n { lossy(in[i], out[i]) }
  for i = 1..4 { jobs<"", "1m", 1, 99>(job[i], given[i], result[i], done[i], failed[i]) lossy(given[i], work[i]) }
}""".replace("..n", "..16")


class Standing(Case):
    @classmethod
    def setUpClass(cls) -> None:
        (shared_cluster().folder / "taps.treo").write_text(_TAPS)
        shared_cluster().run("deploy", "taps.treo", f"--partitions={COUNT}", "--key=key")

    @for_each_client
    def test_a_take_without_a_name_is_rejected(self, driver: Driver) -> None:
        _, tap = self.cluster.new_queue("taps")
        with self.rejects("BAD_REQUEST.*give the reader a name"):
            driver.reader(tap).call("take", timeoutMs=5000)
        self.assertEqual(driver.reader(tap, partitions=[2]).call("take", timeoutMs=0)["reason"], "timeout")

    @for_each_client
    def test_a_named_take_stands_while_another_times_out(self, driver: Driver) -> None:
        source, tap = self.cluster.new_queue("taps")
        reader, writer = driver.reader(tap, client="r"), driver.writer(source)
        reader.call("takes", count=1)
        self.assertEqual(reader.call("receipt"), {"saved": True})
        # It is unknown while a server is slow to answer a ping.
        wait_until("a timed take is refused", lambda: reader.call("take", timeoutMs=100)["reason"] == "timeout")
        writer.put(ITEMS[3])
        # No take has been refused meanwhile, which would have left a gap.
        self.assertEqual([(each["seq"], each["value"]) for each in driver.call("outcomes")], [(1, as_json(ITEMS[3]))])
        reader.call("close")

    def test_the_command_follows_all_partitions_or_asks_for_a_name(self) -> None:
        source, tap = self.cluster.new_queue("taps")
        with self.assertRaisesRegex(ChildProcessError, "give the reader a name"):
            self.cluster.run("take", tap, "--timeout=5s")
        command, writer = [LAUNCHER, "take", tap, "--follow"], self.drivers[0].writer(source)
        with ExitStack() as ending:
            take = subprocess.Popen(command, env=self.cluster.environment, stdout=subprocess.PIPE, text=True)
            ending.callback(ending.enter_context(take).kill)
            for item in ITEMS:
                self._await_takes(tap)
                writer.put(item)
            self._await_takes(tap)
            take.terminate()
            self.assertEqual(list(map(json.loads, take.communicate()[0].splitlines())), ITEMS)

    def test_a_worker_with_one_handler_gets_the_jobs_of_each_partition(self) -> None:
        driver = self.drivers[0]
        with ExitStack() as ending:
            for lane, worker in enumerate(WORKERS.values(), 1):
                command, given = [*worker, f"taps/work[{lane}]", f"taps/result[{lane}]", "1"], self.cluster.environment
                started = subprocess.Popen(command, env=given, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
                ending.callback(ending.enter_context(started).kill)
            for lane, language in enumerate(WORKERS, 1):
                writer, reader = driver.writer(f"taps/job[{lane}]"), driver.reader(f"taps/done[{lane}]", client="r")
                done = []
                for job in ITEMS:
                    self._await_takes(f"taps/work[{lane}]")
                    writer.put(job)
                    done.append(reader.call("fetch"))
                self.assertEqual([json.loads(each["json"])["job"] for each in field("value", done)], ITEMS, language)

    def _await_takes(self, port: str) -> None:
        """Until one has waited at every partition at once, for long enough that it is not about to be withdrawn."""
        name = port.partition("/")[2]

        def waits_at(partition: int) -> bool:
            ports = self.cluster.call("inspect", connector=f"taps@{partition}")["ports"]
            return any(client["waiting"] for each in ports if each["name"] == name for client in each["clients"])

        deadline, streak = time.monotonic() + 60, 0
        while streak < 2:
            self.assertLess(time.monotonic(), deadline, f"no take waits at every partition of {port}")
            streak = streak + 1 if all(map(waits_at, range(COUNT))) else 0
            time.sleep(0.25)
