"""keep_ledger.py PORT LEDGER: appends each item to a file exactly once, however often it is killed and run."""

import os
import sys
from contextlib import suppress

import tidelock

port, path = sys.argv[1:]

with open(path, "a+b") as ledger, tidelock.connect() as cluster:
    # Each line is SEQ, with @PARTITION unless that is 0, a tab and the item. A crash may have torn the last one.
    ledger.seek(0)
    saved = ledger.read()
    saved = saved[:saved.rfind(b"\n") + 1]
    ledger.truncate(len(saved))
    saved_lines = {line + b"\n" for line in saved.split(b"\n")}
    numbers = [line.split(b"\t")[0].partition(b"@") for line in saved.split(b"\n")[:-1]]
    last_seqs = {int(index or 0): int(seq) for seq, _, index in numbers}

    reader = cluster.reader(port, "ledger")
    for index, seq in last_seqs.items():
        with suppress(tidelock.TidelockError):  # That partition is down. The check of each item below will do.
            if seq >= reader.partition(index).next_seq_at_open:
                sys.exit(f"{path} is ahead of the cluster, whose numbers have begun anew: start a new ledger")
    while True:
        if not isinstance(taken := reader.take(), tidelock.Completed):
            print(taken.reason, file=sys.stderr)  # A subscriber's filter has failed on an item, say.
            continue
        number = f"{taken.seq}@{taken.partition}".removesuffix("@0")
        line = b"%s\t%s\n" % (number.encode(), taken.item.data.replace(b"\n", b" "))
        # An item that was saved but not yet acknowledged comes again, with the same seq.
        if taken.seq > last_seqs.get(taken.partition, 0):
            # The seq and the item's effect are saved in one write. With a database, use one transaction.
            ledger.write(line)
            ledger.flush()
            os.fsync(ledger.fileno())
        elif line not in saved_lines:
            sys.exit(f"{path} does not have the item of seq {number}: start a new ledger")
        reader.acknowledge(taken)
