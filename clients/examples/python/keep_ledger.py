"""keep_ledger.py PORT LEDGER: appends each item to a file exactly once, however often it is killed and run."""

import os
import sys

import tidelock

port, path = sys.argv[1:]

with open(path, "a+b") as ledger, tidelock.connect() as cluster:
    # Each line is SEQ, a tab and the item. A crash may have torn the last one.
    ledger.seek(0)
    saved = ledger.read()
    saved = saved[:saved.rfind(b"\n") + 1]
    ledger.truncate(len(saved))
    last_seq = int(saved.split(b"\n")[-2].split(b"\t")[0]) if saved else 0

    reader = cluster.reader(port, "ledger")
    for taken in reader:
        # An item that was saved but not yet acknowledged comes again, with the same seq.
        if taken.seq > last_seq:
            # The seq and the item's effect are saved in one write. With a database, use one transaction.
            ledger.write(b"%d\t%s\n" % (taken.seq, taken.item.data.replace(b"\n", b" ")))
            ledger.flush()
            os.fsync(ledger.fileno())
        reader.acknowledge(taken.seq)
