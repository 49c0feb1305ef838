"""Each put to a connector with partitions fires only in its key's, and a repeat gets its outcome whatever has changed.

It tries what the manual promises of 421, 400 and 412, over HTTP and on a stream, of results, and of a change that
one partition refuses.
"""

import json
import zlib

from harness import port_stream
from harness.cluster import QUEUE, Cluster, Verdict, options, run

JOBS = '(in, work, result, out, failed) { jobs<"value.k", "60s", 2, 99>(in, work, result, out, failed) }'
wrong: list[str] = []


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        wrong.append(f"{what}: {found!r}, not {wanted!r}")


def key_in(partition: int, count: int, other: int | None = None) -> str:
    """A key of that partition. With `other`, that is its partition among one more."""

    def place(key: str, among: int) -> int:
        return (zlib.crc32(key.encode()) * 0x9E3779B1 % 2**32) * among >> 32

    keys = (f"key-{number}" for number in range(1000))
    return next(key for key in keys if place(key, count) == partition and other in (None, place(key, count + 1)))


def divide(cluster: Cluster, count: int, body: str = QUEUE) -> int:
    return cluster.try_deploy("q", body, "--partitions", count, "--key", "k", "--yes").code


def routes(cluster: Cluster) -> None:
    here, there = {"k": key_in(0, 3)}, {"k": key_in(2, 3)}
    expect("deploy", divide(cluster, 3), 0)
    expect("servers", len({cluster.leader(f"q@{index}") for index in range(3)}), 3)
    for port in "q/in", "q@0/in", "q@7/in":
        answer = cluster.put(port, "w", 1, there, via=1)
        expect(f"a put at {port}", (answer.status, answer.body.get("port")), (421, "q@2/in"))
        expect(f"no key at {port}", cluster.put(port, "w", 1, {"k": [1]}).status, 400)
    expect("a take that names no partition", cluster.take("q/out", "r", 1).status, 400)

    batch = cluster.call("put", {"port": "q@0/in", "client": "w", "seq": 1, "values": [here, there, here]})
    words = [entry.get("port", entry.get("outcome")) for entry in batch.body["outcomes"]]
    expect("a batch", (batch.status, words), (207, ["completed", "q@2/in", "unknown"]))
    expect("the seq that was rejected", cluster.put("q@0/in", "w", 2, here).status, 200)
    expect("a used seq with a misrouted value", cluster.put("q@0/in", "w", 2, there).status, 422)

    with port_stream.connect(cluster.servers[cluster.leader("q@0")].address) as channel:
        stream = port_stream.Stream(channel, "q@0/in", "w")
        values = [json.dumps(value).encode() for value in (there, here)]
        stream.send(port_stream.puts(3, values, 200) + port_stream.puts(2, values[1:]))
        stream.await_answers(3, 30)
        expect("a stream", dict(stream.outcomes), {"rejected": 1, "unknown": 1, "completed": 1})
        stream.close()


def changes(cluster: Cluster) -> None:
    small = "(in, out) { fifo<1>(in, out) }"
    expect("a change that partition 0 has too many items for", divide(cluster, 3, small), 1)
    versions = [each["partition"]["version"] for each in cluster.call("status", {"connector": "q"}).body["connectors"]]
    expect("the versions", [version == versions[1] for version in versions], [False, True, True])
    expect("status --check", cluster.cli("status", "--check").code, 1)
    expect("another count while items are held", divide(cluster, 4), 1)
    expect("purge", cluster.call("purge", {"connector": "q", "buffer": "in->out"}).body.get("dropped"), 2)
    expect("the same change again", divide(cluster, 3, small), 0)
    expect("status --check afterwards", cluster.cli("status", "--check").code, 0)

    leaving = {"k": key_in(0, 3, other=1)}
    step = cluster.put("q@0/in", "w", 3, leaving).body.get("step")
    expect("the item", cluster.take("q@0/out", "r", 1).value, leaving)
    expect("another count", divide(cluster, 4), 0)
    expect("a repeat whose key has left", cluster.put("q@0/in", "w", 3, leaving).body.get("step"), step)
    expect("a put of the old generation", cluster.put("q@0/in", "w", 4, {"k": key_in(0, 4)}).status, 412)
    expect("resume", cluster.call("resume", {"port": "q@0/in", "client": "w"}).body.get("nextSeq"), 4)
    expect("a new put whose key has left", cluster.put("q@0/in", "w", 4, leaving).status, 421)
    cluster.call("resume", {"port": "q@3/out", "client": "ahead"})
    cluster.put("q@3/in", "w", 1, {"k": key_in(3, 4)})
    cluster.take("q@3/out", "ahead", 1).check()
    expect("fewer partitions while a resumed reader keeps an item", divide(cluster, 2), 1)
    cluster.call("done", {"port": "q@3/out", "client": "ahead", "done": 1}).check()
    expect("no partitions", cluster.try_deploy("q", QUEUE, "--yes").code, 0)
    expect("a repeat at a partition that is gone", cluster.put("q@0/in", "w", 3, leaving).body.get("step"), step)
    expect("a new put there", cluster.put("q@0/in", "w", 4, leaving).status, 412)
    expect("a put to the whole", cluster.put("q/in", "w", 1, "no key").status, 200)


def results(cluster: Cluster) -> None:
    expect("jobs of another key", cluster.try_deploy("j", JOBS, "--partitions", 5, "--key", "id").code, 1)
    expect("jobs of the key", cluster.try_deploy("j", JOBS, "--partitions", 5, "--key", "k").code, 0)
    for index in 1, 4:
        cluster.put(f"j@{index}/in", "w", 1, {"k": key_in(index, 5)})
        result = {"ticket": cluster.take(f"j@{index}/work", "r", 1).check().value["ticket"], "value": index}
        expect("a result's port", cluster.put("j/result", "r", 1, result).body.get("port"), f"j@{index}/result")
        expect("a result", cluster.put(f"j@{index}/result", "r", 1, result).status, 200)
        expect("its job", cluster.take(f"j@{index}/out", "r", 1).check().value["value"], index)


def logs(cluster: Cluster) -> None:
    source = cluster.file("l.treo", 'import reo.log; l(in, out) { log<"1h", 9>(in, out) }')
    for count in 2, 3:
        expect("a log that is not in use", cluster.cli("deploy", source, "--partitions", count, "--yes").code, 0)
    expect("a subscriber", cluster.take("l@1/out", "s", 1, timeoutMs=0).status, 409)
    expect("a log with a subscriber", cluster.cli("deploy", source, "--partitions", 4, "--yes").code, 1)


def case() -> Verdict:
    options()
    with Cluster() as cluster:
        routes(cluster)
        changes(cluster)
        results(cluster)
        logs(cluster)
    return not wrong, "; ".join(wrong) or "every answer was right"


run(case)
