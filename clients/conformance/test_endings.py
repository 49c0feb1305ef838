"""A writer or a command that ends early uses up no number, and does not claim to have finished."""

import json
import subprocess
import time
from collections.abc import Iterator

import grpc
from cluster import LAUNCHER
from driver import PATIENCE_SECONDS, Driver, as_json
from suite import Case, for_each_client
from tidelock import _ports_pb2 as wire

_FULL = wire.Error(code=wire.Error.TOO_MANY)


class Stalled:
    """Has no room for puts, so they are sent again and again. It completes a take well past its timeout."""

    def __init__(self, puts: bool) -> None:
        self.cancelled = False
        self.openings: list[wire.Open] = []
        self._opened = wire.Opened(is_put_port=puts, next_seq=1, generation=7, withdrawn=True)

    def session(self, requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
        due = time.monotonic() + 3
        for request in requests:
            self.cancelled |= request.cancel or any(run.cancelled for run in request.puts)
            self.openings += [request.open] if request.HasField("open") else []
            late = time.monotonic() > due and not self._opened.is_put_port
            seqs = [run.first_seq for run in request.puts]
            yield wire.Response(
                opened=self._opened if request.HasField("open") else None,
                completed=[wire.Completed(first_seq=1, steps=[1], values=[b"7"])] if late else [],
                not_completed=[wire.NotCompleted(seq=seq, rejected=_FULL) for seq in seqs],
                done_saved=request.done,
            )


class Endings(Case):
    @for_each_client
    def test_closing_a_named_writer_cancels_no_overdue_put(self, driver: Driver) -> None:
        self.connect_to_stand_in(driver, (server := Stalled(puts=True)).session)
        writer = driver.writer("a/in", client="import")
        self.assertEqual(writer.put(1, timeoutMs=0)["outcome"], "unknown")
        writer.call("close")
        self.assertFalse(server.cancelled)
        first, last = server.openings[0], server.openings[-1]
        self.assertTrue(last.withdraw and last.session, "only a new stream ends puts that are still on their way")
        self.assertEqual((last.session, last.generation), (first.session, 7))

    @for_each_client
    def test_closing_a_writer_ends_its_own_puts_and_no_session_that_shares_its_name(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        first = driver.writer(give, client="import")
        first.call("submit", values=[as_json(1), as_json(2)])
        second = driver.writer(give, client="import", keepOutcomes=True, startingAt=1)
        second.call("submit", values=[as_json(1)])
        first.call("close")
        reader = driver.reader(get)
        self.assertEqual(reader.call("take", timeoutMs=5000).get("value"), as_json(1))
        self.assertEqual(reader.call("take", timeoutMs=0)["outcome"], "refused")
        driver.call("outcomes")

    def test_a_numbered_import_that_gives_up_cancels_no_line(self) -> None:
        ended = self._command(server := Stalled(puts=True), "put", "a/in", "--seq=1")
        self.assertEqual((ended.returncode, server.cancelled), (3, False), ended.stderr)

    def test_a_take_that_gives_up_does_not_claim_that_nothing_is_left(self) -> None:
        ended = self._command(Stalled(puts=False), "take", "a/out", "--follow")
        self.assertIn(ended.returncode, (1, 3), ended.stderr)

    def test_collect_gives_opaque_bytes_only_as_such(self) -> None:
        source, sink = self.cluster.new_queue()
        self.cluster.call("put", port=source, client="w", seq=1, valueBase64="AAEC/w==")
        self.cluster.call("take", port=sink, client="gone", seq=1)
        with self.assertRaisesRegex(ChildProcessError, "--json"):
            self.cluster.run("collect", sink, "--client=gone")
        collected = json.loads(self.cluster.run("collect", sink, "--client=gone", "--json"))
        self.assertEqual(collected["valueBase64"], "AAEC/w==")

    def _command(self, server: Stalled, *words: str) -> subprocess.CompletedProcess[str]:
        address = f"127.0.0.1:{self.start_stand_in(server.session)}"
        given = {**self.cluster.environment, "TIDELOCK_CLUSTER": address, "TIDELOCK_CA": "", "TIDELOCK_TOKEN": ""}
        given["XDG_STATE_HOME"] = str(self.cluster.folder / "state")
        command = [LAUNCHER, *words, "--client=batch", "--timeout=100ms"]
        return subprocess.run(command, env=given, input="1\n", capture_output=True, text=True, timeout=PATIENCE_SECONDS)
