"""Each kind of session, with one partition down, stalled, undeployed or divided anew."""

import json
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from cluster import LAUNCHER, wait_until
from driver import DRIVERS, PATIENCE_SECONDS, WORKERS, Driver, Json, Rejected, Session, as_json
from halves import Halves, key_of
from suite import Case, field, for_each_client
from tidelock import _ports_pb2 as wire

_Start = Callable[..., subprocess.Popen[str]]


def for_each_worker(test: Callable[["Outages", Halves, _Start], None]) -> Callable[["Outages"], None]:
    """All at once, each with a stand-in of its own."""

    def run_one(case: "Outages", language: str) -> None:
        halves = Halves()
        environment = case.environment_at(halves)
        with ExitStack() as ending:

            def start(**settings: str) -> subprocess.Popen[str]:
                command, pipe = [*WORKERS[language], "two/work", "two/result", "1"], subprocess.PIPE
                worker = subprocess.Popen(command, env=environment | settings, stdin=pipe, stdout=pipe, text=True)
                ending.callback(ending.enter_context(worker).kill)
                return worker

            test(case, halves, start)

    def run(case: "Outages") -> None:
        with ThreadPoolExecutor() as threads:
            for language, ended in [(each, threads.submit(run_one, case, each)) for each in WORKERS]:
                with case.subTest(language):
                    ended.result()

    return run


class Outages(Case):
    def environment_at(self, halves: Halves) -> dict[str, str]:
        address = f"127.0.0.1:{self.start_stand_in(halves.serve)}"
        return self.cluster.environment | {"TIDELOCK_CLUSTER": address, "TIDELOCK_CA": "", "TIDELOCK_TOKEN": ""}

    @for_each_client
    def test_a_take_gives_what_the_reader_holds_before_an_error_unless_another_gets_it(self, driver: Driver) -> None:
        for code, gives in (wire.Error.REPARTITIONED, True), (wire.Error.SUPERSEDED, False):
            halves = self._halves(driver)
            ports, reader = [halves.port(each, "out") for each in (0, 1)], driver.reader("two/out", client="r")
            reader.call("takes", count=1)
            wait_until("a take waits at both", lambda: all(port.takes for port in ports))
            halves.give(0, "out", "a")
            taken = driver.call("outcomes")
            halves.give(1, "out", "b")
            wait_until("the other has given too", lambda: not ports[1].items)
            self._end_readers(halves, reader, code)
            if gives:
                taken.append(reader.call("fetch"))
                self.assertCountEqual(field("value", taken), [as_json("a"), as_json("b")])
            with self.rejects(wire.Error.Code.Name(code)):
                reader.call("fetch")

    @for_each_client
    def test_a_loop_gives_what_it_has_taken_ahead_before_an_error(self, driver: Driver) -> None:
        for partitions in [0, 1], [1]:
            halves = self._halves(driver)
            halves.give(1, "out", *range(10))
            reader = driver.reader("two/out", partitions=partitions)
            taken = reader.call("consume", count=1)
            self._end_readers(halves, reader, wire.Error.REPARTITIONED)
            taken += reader.call("consume", count=9)
            self.assertEqual(field("value", taken), list(map(as_json, range(10))))
            with self.rejects("REPARTITIONED"):
                reader.call("consume", count=1)

    def test_closing_names_a_throwaway_name_that_keeps_an_item(self) -> None:
        for language in DRIVERS:
            with self.subTest(language):
                driver = Driver(language, stderr=subprocess.PIPE)
                halves = self._halves(driver)
                halves.give(0, "out", 1, 2)
                tidy, untidy = driver.reader("two/out"), driver.reader("two/out")
                tidy.call("fetch")
                untidy.call("take")
                said = driver.stop()
                self.assertIn(f"tidelock collect two@0/out --client {untidy.opened['client']}", said)
                self.assertNotIn(tidy.opened["client"], said)

    def test_the_command_does_not_call_a_partition_empty_that_is_down(self) -> None:
        halves = Halves()
        halves.port(1, "out").stalled = True
        for more in "--count=1", "--follow":
            take = self._take(self.environment_at(halves), "--timeout=100ms", more)
            self.assertEqual(take.wait(PATIENCE_SECONDS), 3)
            self.assertIn("partition 1 has not answered", take.communicate()[1])

    def test_the_commands_standing_takes_end_though_one_verdict_is_slower(self) -> None:
        for more, exit_code in ("--client=r", 1), ("--follow", 0):
            halves = Halves()
            halves.saves_requests, halves.port(1, "out").refusal_seconds = True, 0.05
            take = self._take(self.environment_at(halves), "--timeout=3s", more)
            take.communicate(timeout=PATIENCE_SECONDS)
            self.assertEqual(take.returncode, exit_code)

    def test_the_command_names_the_takes_that_it_leaves_at_a_stalled_partition(self) -> None:
        halves = Halves()
        take, stalling = self._take(self.environment_at(halves)), halves.port(0, "out")
        wait_until("it has asked", lambda: stalling.takes)
        stalling.stalled = True
        wait_until("it has asked in vain", lambda: stalling.holds_take)
        halves.give(1, "out", "late")
        printed, said = take.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual((take.returncode, printed), (3, '"late"\n'))
        self.assertIn(f"collect two/out --client {stalling.openings[0].client}", said)

    def test_the_command_puts_to_the_others_for_as_long_as_a_partition_is_down(self) -> None:
        halves = Halves()
        down, up, pipe = halves.port(0, "in"), halves.port(1, "in"), subprocess.PIPE
        down.stalled = True
        command, environment = [LAUNCHER, "put", "two/in"], self.environment_at(halves)
        with subprocess.Popen(command, env=environment, stdin=pipe, stderr=pipe, text=True) as put, ExitStack() as end:
            end.callback(put.kill)
            assert put.stderr is not None
            print(key_of(0), file=put.stdin, flush=True)
            self.assertIn("Waiting for partition 0", put.stderr.readline())
            print(key_of(1), file=put.stdin, flush=True)
            wait_until("the other has its line", lambda: up.puts)
            down.stalled = False
            put.communicate(timeout=PATIENCE_SECONDS)
            self.assertEqual((put.returncode, down.puts), (0, {1: key_of(0)}))

    @for_each_worker
    def test_reports_that_one_partition_does_not_answer_stop_only_its_jobs(self, halves: Halves, start: _Start) -> None:
        halves.port(0, "result").stalls_puts = True
        for serial in range(5):
            halves.give_job(0, serial, {})
        start()
        wait_until("two reports wait", lambda: len(halves.reports(0, "value")) == 2)
        for serial in range(10):
            halves.give_job(1, serial, {})
        wait_until("the other's jobs are done", lambda: len(halves.reports(1, "value")) == 10)
        self.assertEqual(len(halves.port(0, "work").items), 3)
        halves.port(0, "result").stalls_puts = False
        wait_until("all are done", lambda: len(halves.reports(0, "value")) == 5)

    @for_each_worker
    def test_a_lapsed_job_that_awaits_its_partition_stops_no_other(self, halves: Halves, start: _Start) -> None:
        halves.port(0, "result").stalls_puts = True
        halves.give_job(0, 1, {}, lapsed=True)
        start()
        wait_until("it asks to confirm", lambda: halves.reports(0, "extend"))
        halves.give_job(1, 1, {})
        wait_until("the other's job is done", lambda: halves.reports(1, "value"))
        self.assertEqual(halves.reports(0, "value"), [])
        halves.port(0, "result").stalls_puts = False
        wait_until("the lapsed job is done", lambda: halves.reports(0, "value"))

    @for_each_worker
    def test_a_job_that_a_stalled_take_brings_late_is_renewed(self, halves: Halves, start: _Start) -> None:
        gate, stalling = self.cluster.folder / f"gate-{id(halves)}", halves.port(0, "work")
        worker = start()
        wait_until("it has asked", lambda: stalling.takes)
        stalling.stalled = True
        wait_until("it has asked in vain", lambda: stalling.holds_take)
        halves.give_job(1, 1, {"awaits": str(gate)})
        assert worker.stdout is not None
        self.assertEqual(worker.stdout.readline(), "started\n")
        halves.give_job(0, 1, {}, lease_ms=300)
        stalling.stalled = False
        wait_until("the late job is renewed", lambda: len(halves.reports(0, "extend")) > 1)
        self.assertEqual(halves.reports(0, "value"), [])
        gate.touch()
        wait_until("both are done", lambda: halves.reports(0, "value") and halves.reports(1, "value"))

    @for_each_worker
    def test_a_busy_program_with_a_token_function_keeps_its_lease(self, halves: Halves, start: _Start) -> None:
        halves.give_job(0, 1, {"hogsMs": 3 * PATIENCE_SECONDS * 1000}, lease_ms=300)
        start(TOKEN_BY_FUNCTION="abc")
        wait_until("it is renewed", lambda: halves.reports(0, "extend"))
        results = halves.port(0, "result")
        results.redirects, streams = True, len(results.openings)
        wait_until("it has another stream", lambda: len(results.openings) > streams)
        renewals = len(halves.reports(0, "extend"))
        wait_until("it is renewed there", lambda: len(halves.reports(0, "extend")) > renewals + 1)

    @for_each_worker
    def test_an_error_that_cannot_be_printed_is_reported(self, halves: Halves, start: _Start) -> None:
        halves.give_job(0, 1, {"unprintable": True})
        start()
        wait_until("it is reported", lambda: halves.reports(0, "error"))

    @for_each_client
    def test_a_call_waits_for_its_partition_and_holds_up_no_other(self, driver: Driver) -> None:
        halves = self._halves(driver)
        down, up = halves.port(0, "ask"), halves.port(1, "ask")
        down.stalled = True
        caller = driver.caller("two/ask", "two/reply", "c")
        caller.call("ask", value=as_json(key_of(0)))
        caller.call("ask", value=as_json(key_of(1)))
        wait_until("the second is put", lambda: up.puts)
        halves.give(1, "reply", {"seq": min(up.puts)})
        wait_until("its reply is acknowledged", lambda: halves.port(1, "reply").done)
        down.stalled = False
        wait_until("the first is put", lambda: down.puts)
        halves.give(0, "reply", {"seq": min(down.puts), "late": True})
        self.assertEqual(driver.call("outcomes"), [{"reply": '{"seq": 1, "late": true}'}, {"reply": '{"seq": 1}'}])

    @for_each_client
    def test_a_call_that_has_timed_out_does_not_keep_done_back(self, driver: Driver) -> None:
        asked = self._halves(driver).port(0, "ask")
        asked.stalls_puts = True
        driver.caller("two/ask", "two/reply", "c").call("ask", value=as_json(key_of(0)), timeoutMs=500)
        self.assertEqual(field("error", driver.call("outcomes")), ["NO_REPLY"])
        asked.stalls_puts = False
        wait_until("done has passed it", lambda: asked.done == 1)

    @for_each_client
    def test_a_stray_reply_is_acknowledged_beside_a_call_that_is_blocked(self, driver: Driver) -> None:
        halves = self._halves(driver)
        halves.port(0, "ask").stalls_puts = True
        driver.caller("two/ask", "two/reply", "c").call("ask", value=as_json(key_of(0)))
        wait_until("it is put", lambda: halves.port(0, "ask").puts)
        halves.give(1, "reply", {"seq": 99})
        wait_until("done has passed the stray", lambda: halves.port(1, "reply").done == 1)
        deep = '{"a\\\\n": ' + "[" * 2000 + "]" * 2000 + ', "seq": 1}'
        halves.port(0, "ask").stalls_puts = False
        halves.port(0, "reply").items.append(deep.encode())
        self.assertEqual(driver.call("outcomes"), [{"reply": deep}])

    @for_each_client
    def test_puts_that_were_never_sent_give_their_room_back(self, driver: Driver) -> None:
        self._halves(driver).port(0, "in").stalled = True
        writer, large = driver.writer("two/in"), {"json": str(key_of(0)) + " " * 2_000_000}
        for _ in range(17):
            self.assertEqual(writer.call("put", value=large, timeoutMs=0)["outcome"], "refused")
        writer.call("submit", values=[large])
        writer.call("cancel")
        self.assertEqual(field("reason", driver.call("outcomes")), ["cancelled"])

    @for_each_client
    def test_openings_of_one_name_at_other_partitions_do_not_end_each_other(self, driver: Driver) -> None:
        self._halves(driver)
        self.assertEqual(driver.call("openEach", port="two/out", client="r", partitions=[0, 1]), [[0], [1]])

    @for_each_client
    def test_a_new_stream_names_the_last_step_that_its_session_has_heard(self, driver: Driver) -> None:
        halves = self._halves(driver)
        halves.give(0, "out", 1, 2)
        port, reader = halves.port(0, "out"), driver.reader("two/out", partitions=[0])
        self.assertEqual(field("seq", [reader.call("take"), reader.call("take")]), [1, 2])
        port.redirects = True
        wait_until("it has another stream", lambda: len(port.openings) > 1)
        self.assertEqual([each.settled_through for each in port.openings[:2]], [0, 2])
        self.assertEqual(reader.call("take", timeoutMs=5000)["outcome"], "refused")
        port.redirects = True
        wait_until("one names the refusal", lambda: port.openings[-1].settled_through == 3)
        # A server of 0.6.0 would let a dead reader's takes get items.
        self.assertFalse(any(each.stay for each in port.openings))
        for seq in 1, 2:
            reader.call("acknowledge", seq=seq)

    @for_each_client
    def test_forgetting_goes_on_past_a_partition_that_is_down(self, driver: Driver) -> None:
        halves = self._halves(driver, connectTimeoutMs=3000)
        halves.port(0, "out").stalled = True
        with self.rejects("UNREACHABLE"):
            driver.call("forget", port="two/out", client="r")
        self.assertTrue(halves.port(1, "out").forgotten)

    @for_each_client
    def test_a_receipt_leaves_out_a_partition_that_is_down(self, driver: Driver) -> None:
        halves = self._halves(driver, connectTimeoutMs=2000)
        halves.saves_requests = halves.port(0, "in").stalled = halves.port(0, "out").stalled = True
        writer, reader = driver.writer("two/in", client="w"), driver.reader("two/out", client="r")
        writer.put(key_of(1))
        reader.call("takes", count=1)
        self.assertEqual([writer.call("receipt"), reader.call("receipt")], [{"saved": True}] * 2)
        self.assertEqual(halves.port(1, "out").takes, 1)
        reader.call("cancel")
        driver.call("outcomes")

    @for_each_client
    def test_a_partition_that_opens_late_waits_for_a_late_token(self, driver: Driver) -> None:
        (token := self.cluster.folder / "late.token").write_text("abc")
        port = self._halves(driver, tokenFile=str(token)).port(0, "in")
        port.error = wire.Error(code=wire.Error.UNAUTHENTICATED)
        driver.writer("two/in").call("submit", values=[as_json(key_of(0))])
        wait_until("it has been turned away", lambda: port.openings)
        time.sleep(0.1)
        port.error = None
        self.assertEqual(field("outcome", driver.call("outcomes")), ["completed"])

    def test_a_partition_that_is_undeployed_counts_as_down(self) -> None:
        (self.cluster.folder / "gap.treo").write_text(
            "import reo.fifo; gap(in[1..4], out[1..4]) { for i = 1..4 { fifo<10>(in[i], out[i]) } }"
        )
        deploy = "deploy", "gap.treo", "--partitions=2", "--key=key"
        self.cluster.run(*deploy)
        lanes = list(enumerate(self.drivers, 1))
        early = [driver.reader(f"gap/out[{lane}]", client="r") for lane, driver in lanes]
        self.cluster.run("undeploy", "gap@1")
        items: list[Json] = [{"key": key_of(0)}, {"key": key_of(1)}]
        writers = [driver.writer(f"gap/in[{lane}]", client="w") for lane, driver in lanes]
        for (lane, driver), writer, reader in zip(lanes, writers, early):
            with self.subTest(driver.language):
                self.assertEqual(writer.put(items[0])["outcome"], "completed")
                self.assertEqual(driver.reader(f"gap/out[{lane}]").call("fetch")["value"], as_json(items[0]))
                self.assertEqual(reader.call("fetch", timeoutMs=0)["reason"], "partition 1 has not answered")
        self.cluster.run(*deploy, "--yes")
        for writer, reader in zip(writers, early):
            with self.subTest(reader.driver.language):
                self.assertEqual(writer.put(items[1])["outcome"], "completed")
                self.assertEqual(json.loads(reader.call("fetch")["value"]["json"]), items[1])

    def test_a_numbered_put_does_not_fire_again_in_another_division(self) -> None:
        (self.cluster.folder / "anew.treo").write_text("import reo.lossy; anew(in, out) { lossy(in, out) }")
        repeat, item = {"client": "w", "startingAt": 1, "keepOutcomes": True}, {"key": key_of(1)}
        self.cluster.run("deploy", "anew.treo", "--partitions=2", "--key=key")
        first = self.drivers[0].writer("anew/in", **repeat).put(item)
        self.cluster.run("deploy", "anew.treo", "--partitions=4", "--key=key", "--yes")
        with self.assertRaisesRegex(ChildProcessError, "another count of partitions"):
            self.cluster.run("put", "anew/in", json.dumps(item), "--client=w", "--seq=1")
        for driver in self.drivers:
            with self.subTest(driver.language):
                with self.rejects("REPARTITIONED"):
                    driver.writer("anew/in", **repeat)
                self.assertEqual(driver.writer("anew@1/in", **repeat).put(item), first)

    def _halves(self, driver: Driver, **settings: object) -> Halves:
        halves = Halves()
        address = self.environment_at(halves)["TIDELOCK_CLUSTER"]
        self.cluster.connect(driver, cluster=address, authority="", token="", **settings)
        return halves

    def _end_readers(self, halves: Halves, reader: Session, code: Any) -> None:
        def has_heard() -> bool:
            try:
                return not reader.call("receipt")
            except Rejected:
                return True

        for partition in 0, 1:
            halves.port(partition, "out").error = wire.Error(code=code)
        wait_until("the reader has heard of it", has_heard)
        # It tells its other partitions a moment later.
        time.sleep(0.3)

    def _take(self, environment: dict[str, str], *arguments: str) -> subprocess.Popen[str]:
        command, pipe = [LAUNCHER, "take", "two/out", *arguments], subprocess.PIPE
        take = subprocess.Popen(command, env=environment, stdout=pipe, stderr=pipe, text=True)
        self.addCleanup(take.kill)
        return take
