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
print(f"earlier runs sent {writer.next_seq - 1} of {len(lines)} lines", file=sys.stderr)
# Line n is always seq n, so the cluster knows where to go on. A timeout would use up a number without its line.
puts, failure = [], None
try:
    for line in lines[writer.next_seq - 1:]:
        puts.append(writer.submit(tidelock.Payload.json(line)))
except tidelock.TidelockError as error:
    failure = str(error)  # The lines before a bad one are still put.
for put in puts:
    if isinstance(outcome := put.result(), tidelock.Refused):
        print(f"line {outcome.seq} was refused: {outcome.reason}", file=sys.stderr)
cluster.close()
sys.exit(failure)
