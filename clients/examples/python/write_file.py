"""write_file.py PORT FILE: puts each line of a JSON Lines file exactly once, however often it is killed and run."""

import sys
from pathlib import Path

import tidelock

port, path = sys.argv[1:]
lines = [line for line in Path(path).read_text("utf-8-sig").split("\n") if line.strip()]

cluster = tidelock.connect()
writer = cluster.writer(port, "file-writer")
# Line n is always seq n, so the cluster knows where to go on. A timeout, or closing while puts wait, would use up
# numbers without putting their lines.
puts = [writer.submit(tidelock.Payload.json(line)) for line in lines[writer.next_seq - 1:]]
for put in puts:
    if isinstance(outcome := put.result(), tidelock.Refused):
        print(f"line {outcome.seq} was refused: {outcome.reason}", file=sys.stderr)
cluster.close()
