"""write_file.py PORT FILE: puts each line of a JSON Lines file exactly once, however often it is killed and run."""

import hashlib
import sys
from pathlib import Path

import tidelock

port, path = sys.argv[1:]
content = Path(path).read_bytes()
lines = [line for line in content.decode("utf-8-sig").split("\n") if line.strip()]

cluster = tidelock.connect()
# The name stands for this very content, so the lines that it has put cannot be those of another file.
writer = cluster.writer(port, f"file-{hashlib.sha256(content).hexdigest()}")
# A partition's nth line is always its seq n, so the cluster knows where to go on. A port without partitions has one.
sent = {index: writer.partition(index).next_seq - 1 for index in writer.partition_indexes}
print(f"earlier runs sent {sum(sent.values())} of {len(lines)} lines", file=sys.stderr)
puts, failure = {}, None
try:
    for number, value in enumerate(map(tidelock.Payload.json, lines), 1):
        if sent[index := writer.partition_of(value)] > 0:
            sent[index] -= 1
        else:
            puts[number] = writer.submit(value)  # A timeout would use up a number without its line.
except tidelock.TidelockError as error:
    failure = str(error)  # The lines before a bad one are still put.
for number, put in puts.items():
    if isinstance(outcome := put.result(), tidelock.Refused):
        print(f"line {number} was refused: {outcome.reason}", file=sys.stderr)
cluster.close()
sys.exit(failure)
