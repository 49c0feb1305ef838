#!/usr/bin/env python3
"""In a ring that negotiates as a mesh, each item reaches both of its stores once and in order, whatever fails.

Six servers each run one quay and one store. Under load, one server is killed, one is paused, and one is cut off.
Afterwards a put that lacks a reader is refused, and `why` names just the stores beside it.
"""

import threading
import time
from functools import partial

from harness.cluster import Verdict, background, require, run
from harness.sites import Client, Sites

SIZE = 6
RING = """(quay[0..5], store[0..5]) { { sync(quay[i], store[i]) sync(quay[i], store[(i + 1) % 6]) | i : <0..5> } }"""
RULES = '- {nodes: "quay[*]", spread: true}\n- {nodes: "store[*]", spread: true}\n'


def case() -> Verdict:
    with Sites(size=SIZE, heap="384m") as cluster:
        cluster.deploy("ring", RING, RULES)
        cluster.await_health()
        writing, reading = threading.Event(), threading.Event()

        def write(quay: int) -> list[list[int]]:
            client = Client(cluster, f"ring/quay[{quay}]", "writer", quay % 2)
            sent: list[list[int]] = []
            while not writing.is_set():
                if client.put([quay, len(sent)], 3).ok:
                    sent.append([quay, len(sent)])
            return sent

        def read(store: int) -> list[list[int]]:
            client = Client(cluster, f"ring/store[{store}]", "reader", store % 2)
            taken = []
            while not reading.is_set():
                answer = client.take(1)
                if answer.ok:
                    taken.append(answer.value)
            return taken

        writers = [background(partial(write, quay)) for quay in range(SIZE)]
        readers = [background(partial(read, store)) for store in range(SIZE)]
        for fault, server in (("kill", 2), ("pause", 3), ("cut", 4)):
            time.sleep(2)
            cluster.interrupt(fault, server, 4)
            cluster.await_health()
        writing.set()
        puts = [writer.result() for writer in writers]
        reading.set()
        takes = [reader.result() for reader in readers]
        require(all(puts), "a quay had no step")
        require(sum(cluster.metric("bids", via) for via in range(SIZE)) > 0, "it is no mesh")

        wrong = [
            f"store {store} from quay {quay}"
            for store in range(SIZE)
            for quay in (store, (store - 1) % SIZE)
            if [item for item in takes[store] if item[0] == quay] != puts[quay]
        ]
        refusal = Client(cluster, "ring/quay[0]", "late", 0).put(0, 0.1).outcome
        causes = [cause["text"] for cause in cluster.call("why", {"port": "ring/quay[0]"}).body["causes"]]
        stores = {store for store in range(SIZE) if any(f"store[{store}]" in text for text in causes)}
    right = not wrong and refusal == "refused" and bool(stores) and stores <= {0, 1}
    return right, f"{[len(sent) for sent in puts]} puts; wrong: {wrong}; the last put was {refusal}, since {causes}"


run(case)
