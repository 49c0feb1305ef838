"""Each client's worker, all at once, on buffers with a lease of 2 s or 30 s, and three tries.

The programs print a line when a handler starts or finds its job cancelled, and the error if the worker fails. At the
end of their input they close the connection.
A job tells its handler what to do: wait for the file `awaits`, or in attempt 3 for `lastAwaits`; keep
the language's one thread or lock for `hogsMs`; end the process if it `kills`; throw in its first `failures` attempts,
with `retryMs` if it has that; and return a string of so many `letters`, or the JSON `text`, or else the attempt.
If it is `unprintable`, so is what the handler throws. With TOKEN_BY_FUNCTION set, a function gives that as the token.
"""

import itertools
import json
import select
import signal
import subprocess
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

import tidelock
from driver import CLIENTS, PATIENCE_SECONDS, PYTHON, WORKERS
from suite import shared_cluster

LEASE_SECONDS = 2
_lanes = {"workers": itertools.count(1), "patient": itertools.count(1)}


def _deploy(name: str, lanes: int, lease_seconds: int = LEASE_SECONDS) -> None:
    shared_cluster().deploy_lanes(lanes, "workers", f"--name={name}", f"--param=lease={lease_seconds}s")


class Queue:
    """One `jobs` buffer, and one language's workers on it."""

    def __init__(self, language: str, connector: str, lane: int, ending: ExitStack) -> None:
        self._language, self._ending = language, ending
        self.port = f"{connector}/{{}}[{lane}]".format
        self.gate = shared_cluster().folder / f"gate-{connector}-{lane}"
        given = shared_cluster().environment
        cluster = tidelock.connect(
            given["TIDELOCK_CLUSTER"], authority=given["TIDELOCK_CA"], token=given["TIDELOCK_TOKEN"]
        )
        self.cluster = ending.enter_context(cluster)

    def put(self, *jobs: object) -> None:
        with self.cluster.writer(self.port("in")) as writer:
            [writer.submit(job) for job in jobs][-1].result()

    def put_gated(self, count: int) -> None:
        self.put(*[{"awaits": str(self.gate)}] * count)

    def take(self, port: str, field: str, count: int = 1) -> list[Any]:
        with self.cluster.reader(self.port(port), "test") as reader:
            return [self._take_one(reader)[field] for _ in range(count)]

    def start(self, concurrency: int, work: str = "", starts: int = 0) -> subprocess.Popen[str]:
        """Returns once so many handlers have started."""
        command = [*WORKERS[self._language], work or self.port("work"), self.port("result"), str(concurrency)]
        environment, pipe = shared_cluster().environment, subprocess.PIPE
        worker = subprocess.Popen(command, env=environment, stdin=pipe, stdout=pipe, text=True)
        self._ending.enter_context(worker)
        self._ending.callback(worker.kill)
        watchdog = threading.Timer(PATIENCE_SECONDS, worker.kill)
        watchdog.start()
        self._ending.callback(watchdog.cancel)
        assert worker.stdout is not None
        assert (said := [worker.stdout.readline() for _ in range(starts)]) == ["started\n"] * starts, said
        return worker

    def names_at(self, port: str) -> list[str]:
        connector, name = self.port(port).split("/")
        ports = shared_cluster().call("inspect", connector=connector)["ports"]
        return [client["client"] for each in ports if each["name"] == name for client in each["clients"]]

    def _take_one(self, reader: tidelock.Reader) -> Any:
        taken = reader.take(PATIENCE_SECONDS)
        assert isinstance(taken, tidelock.Completed), taken
        reader.acknowledge(taken.seq)
        return taken.item.parse()


def _close(worker: subprocess.Popen[str]) -> None:
    assert worker.stdin is not None
    worker.stdin.close()


def _rest_of_output(worker: subprocess.Popen[str]) -> str:
    assert worker.stdout is not None
    said = worker.stdout.read()
    assert worker.wait() == 0, said
    return said


def for_each_worker(
    test: Callable[["Workers", Queue], None], connector: str = "workers"
) -> Callable[["Workers"], None]:
    def run_one(case: "Workers", language: str) -> None:
        with ExitStack() as ending:
            test(case, Queue(language, connector, next(_lanes[connector]), ending))

    def run(case: "Workers") -> None:
        with ThreadPoolExecutor() as threads:
            for language, ended in [(each, threads.submit(run_one, case, each)) for each in WORKERS]:
                with case.subTest(language):
                    ended.result()

    return run


def with_long_leases(test: Callable[["Workers", Queue], None]) -> Callable[["Workers"], None]:
    """For tests that count attempts and are not about leases, so that a slow machine costs no job a try."""
    return for_each_worker(test, "patient")


class Workers(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        _deploy("workers", 50)
        _deploy("patient", 3 * len(WORKERS), lease_seconds=30)

    @with_long_leases
    def test_reports_results_and_errors(self, queue: Queue) -> None:
        queue.put(*({"text": json.dumps({"n": n, "å": None})} for n in range(100)))
        queue.start(8)
        self.assertCountEqual(queue.take("out", "value", 100), [{"n": n, "å": None} for n in range(100)])

        began = time.monotonic()
        queue.put({"failures": 2, "retryMs": 250})
        self.assertEqual(queue.take("out", "value"), [3])
        self.assertGreaterEqual(time.monotonic() - began, 0.5)

        hopeless: list[tuple[object, str]] = [
            ({"failures": 3}, 'attempt "[123]" på kaj'),
            ({"letters": tidelock.MAX_VALUE_BYTES}, "the limit is 2097152"),
            ({"text": '1, "value": 2'}, "JSON"),
            ({"text": "[" * 1000 + "]" * 1000}, "depth|deep"),
            ({"text": '"unwanted"'}, "the report was refused: .*absent"),
        ]
        for job, cause in hopeless:
            queue.put(job)
            (errors,) = queue.take("failed", "errors")
            self.assertEqual(len(errors), 3)
            for error in errors:
                self.assertRegex(error, cause)

    @with_long_leases
    def test_a_delay_past_the_longest_still_postpones(self, queue: Queue) -> None:
        queue.put({"failures": 1, "retryMs": 2**29 * 1000}, *[{}] * 20)
        queue.start(1)

        self.assertEqual(queue.take("out", "value", 20), [1] * 20)
        with queue.cluster.reader(queue.port("out")) as out:
            self.assertNotIsInstance(out.take(1), tidelock.Completed)

    @with_long_leases
    def test_a_rejected_result_costs_no_other_job_a_try(self, queue: Queue) -> None:
        good = {"awaits": str(queue.gate)}
        queue.put(*[{**good, "text": "NaN"}, {**good, "text": "[" * 1000 + "]" * 1000}, good, good] * 4)
        queue.start(16, starts=16)
        queue.gate.touch()

        self.assertEqual(queue.take("out", "value", 8), [1] * 8)

    @for_each_worker
    def test_takes_only_for_idle_handlers_and_renews_until_they_end(self, queue: Queue) -> None:
        queue.put_gated(4)
        worker = queue.start(3, starts=3)
        time.sleep(LEASE_SECONDS / 2)
        _close(worker)
        time.sleep(LEASE_SECONDS * 1.25)
        queue.gate.touch()

        self.assertEqual(_rest_of_output(worker), "")
        self.assertEqual(queue.names_at("work") + queue.names_at("result"), [])
        self.assertEqual(queue.take("out", "value", 3), [1, 1, 1])
        self.assertEqual(queue.take("work", "attempt"), [1])

    @for_each_worker
    def test_another_gets_the_jobs_of_one_that_is_killed(self, queue: Queue) -> None:
        queue.put_gated(2)
        worker = queue.start(2, starts=2)
        worker.kill()
        worker.wait()
        queue.gate.touch()
        queue.start(1)

        self.assertEqual(queue.take("out", "value", 2), [2, 2])

    @for_each_worker
    def test_one_that_is_frozen_costs_a_job_one_try_and_works_on_later(self, queue: Queue) -> None:
        queue.put_gated(1)
        worker = queue.start(8, starts=1)
        worker.send_signal(signal.SIGSTOP)
        queue.put({})
        time.sleep(LEASE_SECONDS * 3.5)
        queue.gate.touch()
        worker.send_signal(signal.SIGCONT)

        with queue.cluster.reader(queue.port("failed")) as failed:
            self.assertNotIsInstance(failed.take(0), tidelock.Completed)
        self.assertEqual(max(queue.take("out", "value", 2)), 2)

    @for_each_worker
    def test_a_job_that_kills_its_worker_fails_no_other(self, queue: Queue) -> None:
        """One of the others is at its last try when the first worker dies."""
        gated = {"awaits": str(queue.gate)}
        queue.put({"failures": 2, "lastAwaits": str(queue.gate)})
        worker = queue.start(8, starts=3)
        queue.put({"kills": True, "awaits": f"{queue.gate}-kill"}, gated, gated)
        assert worker.stdout is not None
        [worker.stdout.readline() for _ in range(3)]
        queue.gate.with_name(f"{queue.gate.name}-kill").touch()
        worker.wait()
        queue.gate.touch()
        for _ in range(2):
            queue.start(8).wait()
        queue.start(8)

        self.assertCountEqual(queue.take("out", "value", 3), [3, 2, 2])
        self.assertEqual(queue.take("failed", "errors"), [["lease expired"] * 3])

    @for_each_worker
    def test_runs_a_job_whose_lease_ran_out_by_itself(self, queue: Queue) -> None:
        queue.put_gated(3)
        queue.start(3, starts=3).kill()
        worker = queue.start(8, starts=1)
        queue.put({})
        time.sleep(LEASE_SECONDS * 1.5)
        assert worker.stdout is not None
        self.assertFalse(select.select([worker.stdout], [], [], 0)[0])
        with queue.cluster.reader(queue.port("out")) as out:
            self.assertNotIsInstance(out.take(0), tidelock.Completed)
        queue.gate.touch()

        self.assertCountEqual(queue.take("out", "value", 4), [2, 2, 2, 1])
        _close(worker)
        self.assertEqual(_rest_of_output(worker), "started\n" * 3)

    @for_each_worker
    def test_renews_while_a_handler_keeps_the_process_busy(self, queue: Queue) -> None:
        queue.put({"hogsMs": LEASE_SECONDS * 2000})
        queue.start(2, starts=1)
        queue.put({})

        self.assertEqual(queue.take("out", "value", 2), [1, 1])

    @for_each_worker
    def test_replaces_sessions_that_end(self, queue: Queue) -> None:
        queue.put_gated(1)
        queue.start(2, starts=1)
        (reader,), (writer,) = queue.names_at("work"), queue.names_at("result")
        queue.cluster.reader(queue.port("work"), reader).close()
        queue.cluster.writer(queue.port("result"), writer).close()
        queue.gate.touch()
        queue.put({})

        self.assertEqual(queue.take("out", "value", 2), [1, 1])

    @for_each_worker
    def test_loses_no_item_that_is_not_a_job(self, queue: Queue) -> None:
        source, sink = shared_cluster().new_queue()
        queue.cluster.writer(source).put({"job": 7})

        said = _rest_of_output(queue.start(2, work=sink))

        self.assertIn(f"BAD_REQUEST: {sink} is not the work of a jobs buffer", said)
        self.assertEqual(next(queue.cluster.reader(sink, said.split()[-1])).item.parse(), {"job": 7})

    def test_a_python_worker_outlives_the_main_thread(self) -> None:
        with ExitStack() as ending:
            queue = Queue("python", "workers", next(_lanes["workers"]), ending)
            program = str(CLIENTS / "conformance/drivers/outlive_main.py")
            command = [PYTHON, program, queue.port("work"), queue.port("result")]
            worker = subprocess.Popen(command, env=shared_cluster().environment, stdout=subprocess.PIPE)
            ending.callback(ending.enter_context(worker).kill)
            assert worker.stdout is not None and worker.stdout.readline()
            queue.put({})

            self.assertEqual(queue.take("out", "value"), [1])

    def test_a_handler_learns_that_its_job_is_cancelled(self) -> None:
        shared_cluster().deploy_lanes(len(WORKERS), "cancelling")
        with ExitStack() as ending:
            queues = [Queue(language, "cancelling", lane, ending) for lane, language in enumerate(WORKERS, 1)]
            for queue in queues:
                queue.put({"id": 1, "awaits": str(queue.gate)}, {"id": 1}, {"id": 2})
            for queue, worker in [(queue, queue.start(1, starts=1)) for queue in queues]:
                with queue.cluster.writer(queue.port("cancel")) as writer:
                    writer.put(1.0)

                self.assertEqual(queue.take("cancelled", "items"), [[{"id": 1, "awaits": str(queue.gate)}, {"id": 1}]])
                self.assertEqual(queue.take("out", "job"), [{"id": 2}])
                _close(worker)
                self.assertEqual(_rest_of_output(worker), "cancelled\nstarted\n")

    def test_fails_once_its_connector_is_undeployed(self) -> None:
        _deploy("brief", len(WORKERS))
        with ExitStack() as ending:
            queues = [Queue(language, "brief", lane, ending) for lane, language in enumerate(WORKERS, 1)]
            workers = [queue.start(2) for queue in queues]
            for queue in queues:
                queue.put({})
                queue.take("out", "value")
            shared_cluster().run("undeploy", "brief", "--force")

            for worker in workers:
                self.assertRegex(_rest_of_output(worker), "^started\nNOT_FOUND: ")
