"""firm.py NAME REQUEST: asks release.treo for a container in a firm's name, and prints the reply."""

import json
import sys

import tidelock

name, request = sys.argv[1:]
with tidelock.connect() as cluster, cluster.caller("release/ask", "release/reply", name) as caller:
    reply = caller.call(json.loads(request)).parse()
print(reply["status"], json.dumps(reply["detail"]))
