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
    saved_lines = {line + b"\n" for line in saved.split(b"\n")}
    last_seq = int(saved.split(b"\n")[-2].split(b"\t")[0]) if saved else 0

    reader = cluster.reader(port, "ledger")
    if last_seq >= reader.next_seq_at_open:
        sys.exit(f"{path} is ahead of the cluster, whose numbers have begun anew: start a new ledger")
    for taken in reader:
        line = b"%d\t%s\n" % (taken.seq, taken.item.data.replace(b"\n", b" "))
        # An item that was saved but not yet acknowledged comes again, with the same seq.
        if taken.seq > last_seq:
            # The seq and the item's effect are saved in one write. With a database, use one transaction.
            ledger.write(line)
            ledger.flush()
            os.fsync(ledger.fileno())
        elif line not in saved_lines:
            sys.exit(f"{path} does not have the item of seq {taken.seq}: start a new ledger")
        reader.acknowledge(taken.seq)
