"""Puts three orders, works them off, and prints the partition at which each arrives in the log."""

import tidelock

with tidelock.connect() as cluster:
    cluster.seek("shop/topic", "audit", "newest")
    cluster.worker("shop/work", "shop/result", lambda job: job.value, concurrency=6)
    writer = cluster.writer("shop/in")
    reader = cluster.reader("shop/topic", "audit")
    for key in ("a", "b", "f"):
        writer.put({"id": key})
        taken = reader.take()
        assert isinstance(taken, tidelock.Completed)
        print(taken.partition, taken.item.text())
        reader.acknowledge(taken)
