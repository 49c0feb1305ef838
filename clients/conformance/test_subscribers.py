"""Readers, seeks and filters at a log."""

import json
from typing import Any

from driver import CLIENTS, Driver, Json, as_json
from suite import Case, field, for_each_client

_TOPIC = str(CLIENTS.parent / "examples/topic/topic.treo")


def _items(outcomes: list[Json]) -> list[tuple[int, Any]]:
    items = [json.loads(outcome["value"]["json"]) for outcome in outcomes]
    return [(item["offset"], item["value"]) for item in items]


class Subscribers(Case):
    def test_a_subscriber_seeks_filters_and_is_forgotten(self) -> None:
        self.cluster.run("deploy", _TOPIC, "--param=time=1h")
        self.drivers[0].writer("topic/in").put_all([as_json(value) for value in (1, "two", 3, 4)])
        for driver in self.drivers:
            with self.subTest(driver.language):
                self._seek_and_filter(driver, {"port": "topic/out", "client": driver.language})
                driver.reader("topic/out").call("take")
                driver.call("forget", port="topic/out", client=driver.language)
                log = json.loads(self.cluster.run("inspect", "topic", "--json"))["buffers"][0]["log"]
                self.assertEqual([each for each in log["slowest"] if not each["throwaway"]], [])

    def _seek_and_filter(self, driver: Driver, name: Json) -> None:
        self.assertEqual(_items([driver.reader(**name).call("take")]), [(0, 1)])
        self.assertEqual(driver.call("seek", to=2, **name), [{"offset": 2}])
        self.assertEqual(_items(driver.reader(**name).call("consume", count=2)), [(2, 3), (3, 4)])
        with self.rejects("BAD_REQUEST"):
            driver.call("seek", to="oldest", where="value >", **name)

        driver.call("seek", to="oldest", where="value + 1 > 4", **name)
        reader = driver.reader(**name)
        if driver.language == "java":
            self.assertRegex(reader.call("take")["reason"], "^the filter failed at offset 1")
            self.assertEqual(_items([reader.call("take")]), [(3, 4)])
        else:
            with self.rejects("BAD_REQUEST.*the filter failed at offset 1"):
                reader.call("consume", count=1)
            self.assertEqual(_items(reader.call("consume", count=1)), [(3, 4)])

    @for_each_client
    def test_only_a_log_can_be_sought(self, driver: Driver) -> None:
        with self.rejects("WRONG_DIRECTION.*not the output of a log"):
            driver.call("seek", port=self.cluster.new_queue()[1], client="a", to="oldest")

    def test_a_seek_reaches_each_partition(self) -> None:
        self.cluster.run("deploy", _TOPIC, "--param=time=1h", "--name=topics", "--partitions=3", "--key=key")
        self.drivers[0].writer("topics/in").put_all([as_json({"key": key}) for key in range(20)])
        for driver in self.drivers:
            with self.subTest(driver.language):
                name: Json = {"port": "topics/out", "client": driver.language}
                offsets = field("offset", driver.call("seek", to="newest", **name))
                self.assertEqual((len(offsets), sum(offsets)), (3, 20))
                driver.call("seek", to="oldest", where="value.key >= 18", **name)
                taken = _items(driver.reader(**name).call("consume", count=2))
                self.assertCountEqual([value["key"] for _, value in taken], [18, 19])
                self.assertEqual(driver.call("forget", **name), {"known": True})
                self.assertEqual(driver.call("forget", **name), {"known": False})
                # A subscriber that has taken nothing.
                driver.call("seek", to="newest", **name)
                self.assertEqual(driver.call("forget", **name), {"known": True})
        with self.assertRaisesRegex(ChildProcessError, "nothing to forget"):
            self.cluster.run("forget", "topics/out", "--client=misspelt")
