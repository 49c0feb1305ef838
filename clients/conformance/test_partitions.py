"""Writers, readers, workers and the examples, at connectors with four partitions."""

import json
import re
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from typing import Any

import tidelock
from cluster import wait_until
from driver import CLIENTS, EXAMPLES, PATIENCE_SECONDS, WORKERS, Driver, Json, Session, as_json
from suite import Case, field, for_each_client, shared_cluster
from tidelock import _ports_pb2 as wire
from tidelock._routing import key_hash

COUNT = 4
ITEMS = 400
UNNAMED: Json = {}
NAMED: Json = {"client": "r"}


def _items(many: int, keys: int = 16) -> list[Json]:
    return [{"key": number % keys, "number": number} for number in range(many)]


def _home(item: Json) -> int:
    return key_hash(item["key"]) * COUNT >> 32


def _by_partition(items: list[Json]) -> dict[int, list[Json]]:
    divided = defaultdict(list)
    for item in items:
        divided[_home(item)].append(item)
    return divided


def _values(outcomes: list[Json]) -> list[Any]:
    return [json.loads(outcome["value"]["json"]) for outcome in outcomes]


def _fetch_all(reader: Session) -> list[Json]:
    taken = []
    while (outcome := reader.call("fetch", timeoutMs=0))["outcome"] == "completed":
        taken.append(outcome)
    return taken


class Partitions(Case):
    @classmethod
    def setUpClass(cls) -> None:
        shared_cluster().deploy_divided(24, COUNT)

    @for_each_client
    def test_the_hash_is_the_manuals(self, driver: Driver) -> None:
        def serve(requests: Iterator[wire.Request], _: object) -> Iterator[wire.Response]:
            yield wire.Response(opened=wire.Opened(is_put_port=True, next_seq=1))
            yield from (wire.Response() for _ in requests)

        manual = (CLIENTS.parent / "docs/routing.md").read_text()
        vectors = re.findall(r"^\| `(.+)` \| \d+ \| \d+ \| (\d+) \|$", manual, re.MULTILINE)
        self.assertGreater(len(vectors), 10)
        self._stand_in(driver, wire.Partitioning(count=1000, by=wire.Partitioning.FIELD, field="a.b"), serve)
        writer = driver.writer("wide/in", client="w", partitions=[0])
        for key, partition in vectors:
            item = f'{{"a": {{"b": 1}}, "a": {{"b": [], "\\u0062": {key}}}}}'
            self.assertEqual(writer.call("where", value={"json": item}), {"partition": int(partition)}, key)
        for keyless in '{"a": {"b": true}}', '{"a": ["b"]}', '{"a": {"b": 1}, "a": {}}', "{":
            with self.rejects("BAD_REQUEST: not sent to wide/in: the item needs"):
                writer.call("where", value={"json": keyless})

    @for_each_client
    def test_each_key_keeps_its_order_and_each_outcome_names_its_partition(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue("divided")
        items = _items(200)
        puts = driver.writer(source, client="w").put_all(list(map(as_json, items)))
        self.assertEqual([put.get("partition", 0) for put in puts], list(map(_home, items)))
        taken = driver.reader(sink, client="r", partitions=[0, 3]).call("consume", count=_count_in(items, 0, 3))
        taken += _fetch_all(driver.reader(sink, client="r", partitions=[1, 2]))
        self.assertEqual([each.get("partition", 0) for each in taken], list(map(_home, _values(taken))))
        self.assertEqual(_by_partition(_values(taken)), _by_partition(items))

    @for_each_client
    def test_a_reader_that_stops_strands_nothing(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue("divided")
        driver.writer(source).put_all(list(map(as_json, items := _items(40))))
        taken = []
        # What the named ones take ahead is there for the next of that name.
        for options in [UNNAMED] * 4 + [NAMED] * 3:
            reader = driver.reader(sink, **options)
            taken.append(reader.call("fetch"))
            reader.call("close")
        taken += _fetch_all(driver.reader(sink, client="r"))
        self.assertEqual(_by_partition(_values(taken)), _by_partition(items))

    @for_each_client
    def test_waiting_takes_get_later_items_or_are_cancelled(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting("divided")
        for options in UNNAMED, NAMED:
            reader = driver.reader(get, **options)
            reader.call("takes", count=2)
            self.assertEqual(driver.writer(give).put({"key": "a"})["outcome"], "completed")
            reader.call("cancel")
            self.assertEqual(sorted(field("outcome", driver.call("outcomes"))), ["completed", "refused"])
            self.assertEqual(reader.call("take", timeoutMs=50), {"outcome": "refused", "seq": 0, "reason": "timeout"})
            reader.call("close")

    @for_each_client
    def test_a_reader_takes_from_a_log_once_it_is_known_to_subscribe_at_every_partition(self, driver: Driver) -> None:
        noted: dict[str, set[int]] = defaultdict(set)
        early, up = [], threading.Event()
        self.addCleanup(up.set)

        def serve(requests: Iterator[wire.Request], opening: wire.Open) -> Iterator[wire.Response]:
            if "@0/" in opening.port:
                up.wait(PATIENCE_SECONDS)
            yield wire.Response(opened=wire.Opened(next_seq=1, subscribes=True, subscribed_at=noted[opening.port]))
            for request in requests:
                noted[opening.port].update(request.subscribe.partitions)
                answer = wire.Response(done_saved=request.done, subscribed=request.HasField("subscribe"))
                for takes in request.takes:
                    early.extend([opening.port] * (not noted["two@0/out"]))
                    for seq in range(takes.first_seq, takes.first_seq + takes.count):
                        answer.completed.add(first_seq=seq, steps=[seq], values=[b"1"])
                yield answer

        self._stand_in(driver, wire.Partitioning(count=2), serve)
        reader = driver.reader("two/out", client="r")
        waited = reader.call("fetch", timeoutMs=100)
        self.assertEqual((waited["outcome"], waited["reason"]), ("unknown", "partition 0 has not answered"))
        up.set()
        self.assertEqual(reader.call("fetch")["outcome"], "completed")
        wait_until("both have noted both", lambda: list(noted.values()) == [{0, 1}] * 2)
        self.assertEqual(early, [])
        reader.call("close")

        up.clear()
        self.assertEqual(driver.reader("two/out", client="r").call("fetch", timeoutMs=5000)["outcome"], "completed")

    @for_each_client
    def test_a_partition_that_is_down_holds_up_no_other(self, driver: Driver) -> None:
        returned = threading.Event()
        self.addCleanup(returned.set)

        def serve(requests: Iterator[wire.Request], opening: wire.Open) -> Iterator[wire.Response]:
            if "@0/" in opening.port and not returned.is_set():
                return
            yield wire.Response(opened=wire.Opened(is_put_port=opening.port.endswith("/in"), next_seq=5, done=4))
            for request in requests:
                answer = wire.Response(done_saved=request.done)
                for puts in request.puts:
                    answer.completed.add(first_seq=puts.first_seq, steps=[1] * len(puts.values))
                for takes in request.takes:
                    steps, values = [1] * takes.count, [b"1"] * takes.count
                    answer.completed.add(first_seq=takes.first_seq, steps=steps, values=values)
                yield answer

        self._stand_in(driver, wire.Partitioning(count=2, by=wire.Partitioning.ITEM), serve)
        down, up = (next(key for key in count() if key_hash(key) * 2 >> 32 == index) for index in (0, 1))
        writer = driver.writer("two/in", client="w")
        writer.call("submit", values=[as_json(down)] * 2)
        self.assertEqual(writer.put(up), {"outcome": "completed", "seq": 5, "partition": 1, "step": "1"})
        self.assertEqual(writer.put(down, timeoutMs=50)["reason"], "not sent: partition 0 is out of reach")
        self.assertEqual(driver.reader("two/out", client="r").call("fetch")["partition"], 1)
        returned.set()
        self.assertEqual(field("seq", driver.call("outcomes")), [5, 6])

    def test_the_examples_go_on_exactly_once_through_kills(self) -> None:
        with ThreadPoolExecutor() as threads:
            list(threads.map(self._run_examples, EXAMPLES))

    def test_workers_serve_all_partitions(self) -> None:
        cluster, jobs = self.cluster, _items(60)
        crews = "--name=crews", "--param=lease=2s", f"--partitions={COUNT}", "--key=key"
        self.cluster.deploy_lanes(len(WORKERS), "workers", *crews)
        given = cluster.environment
        with ExitStack() as ending:
            address, authority, token = (given[f"TIDELOCK_{name}"] for name in ("CLUSTER", "CA", "TOKEN"))
            connection = ending.enter_context(tidelock.connect(address, authority=authority, token=token))
            for lane, worker in enumerate(WORKERS.values(), 1):
                # Half of them have fewer handlers than there are partitions.
                command = [*worker, f"crews/work[{lane}]", f"crews/result[{lane}]", "2" if lane % 2 else "9"]
                started = subprocess.Popen(command, env=given, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
                ending.callback(ending.enter_context(started).kill)
                writer = connection.writer(f"crews/in[{lane}]")
                for put in [writer.submit(job) for job in jobs]:
                    put.result()
            for lane, language in enumerate(WORKERS, 1):
                reader = connection.reader(f"crews/out[{lane}]", "test")
                taken = [reader.take(PATIENCE_SECONDS) for _ in jobs]
                done = [each.item.parse()["job"] for each in taken if isinstance(each, tidelock.Completed)]
                self.assertCountEqual(done, jobs, language)

    def _run_examples(self, language: str) -> None:
        # With no buffer after it, the writer is still at work when it is killed.
        give, get = self.cluster.new_meeting("divided")
        items = _items(ITEMS)
        manifest, ledger = (self.cluster.folder / f"divided-{language}.{kind}" for kind in ("jsonl", "ledger"))
        manifest.write_text("".join(json.dumps(item) + "\n" for item in items))
        ledger.touch()
        writer, _, reader = EXAMPLES[language]
        for goal in 10, 40, ITEMS:
            with ExitStack() as ending:
                for command in [*writer, give, str(manifest)], [*reader, get, str(ledger)]:
                    ending.callback(ending.enter_context(subprocess.Popen(command, env=self.cluster.environment)).kill)
                wait_until(f"the ledger has {goal} lines", lambda: ledger.read_bytes().count(b"\n") >= goal)
                # A doubled item would come now.
                time.sleep(0.3 if goal == ITEMS else 0)
        saved = [json.loads(line.split("\t")[1]) for line in ledger.read_text().splitlines()]
        self.assertEqual(_by_partition(saved), _by_partition(items), language)

    def _stand_in(self, driver: Driver, partitioning: wire.Partitioning, serve_partition: Any) -> None:
        def serve(requests: Iterator[wire.Request], _: object) -> Iterator[wire.Response]:
            opening = next(requests).open
            if "@" in opening.port:
                assert opening.partition_epoch == 7
                yield from serve_partition(requests, opening)
            else:
                error = wire.Error(code=wire.Error.BAD_REQUEST, partitioning=partitioning)
                error.partitioning.epoch, error.partitioning.is_put_port = 7, opening.port.endswith("/in")
                yield wire.Response(error=error)

        self.connect_to_stand_in(driver, serve)


def _count_in(items: list[Json], *partitions: int) -> int:
    return sum(_home(item) in partitions for item in items)
