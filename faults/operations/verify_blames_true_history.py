#!/usr/bin/env python3
"""`verify` exits with 0 for the true history of a healthy server, and with 1 only for a violation.

Three items pass a buffer and a transformer. The middle one is, by `--item`:
  limit     a list of 12,000, on which the expression passes the documented limit, so that it goes to `dead-letter`
  exponent  12345678.0 as Java writes that double, 1.2345678E7
  deep      nested 1,000 levels, which is allowed
With `--control` it is a list with a text in it, or the same number as 12345678.0, or 900 levels."""

import json
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Cluster, Verdict, options, require, run, say

CASES = {  # The expression; the first, middle and last items; the control's middle item.
    "limit": ("value.map(x, x + 1)", "[1]", json.dumps([7] * 12_000), "[3]", '["seven"]'),
    "exponent": ("value * 1.25", "1.5", "1.2345678E7", "2.5", "12345678.0"),
    "deep": ("size(value)", "[1, 2]", "[" * 1000 + "]" * 1000, "[]", "[" * 900 + "]" * 900),
}


def case() -> Verdict:
    args = options(item=("limit", "exponent", "deep"), control=False)
    expression, first, middle, last, plain = CASES[args.item]
    lines: list[str] = []
    with Cluster(1) as c:
        c.deploy("q", f'(in, out) {{ fifo<10>(in, x) transformer<"{expression}">(x, out) }}')
        link = HTTPConnection(urlsplit(c.servers[0].http).netloc, timeout=30)

        def call(op: str, port: str, seq: int, more: str) -> bool:
            """The record has the request's and the answer's fields as they were written."""
            fields = f'"port": "q/{port}", "client": "c", "seq": {seq}, {more}'
            sent = time.monotonic_ns()
            link.request("POST", f"/v1/{op}", f"{{{fields}}}")
            reply = link.getresponse()
            answer = reply.read().decode().strip()
            require(reply.status in (200, 409), answer)
            times = f'"sentNs": {sent}, "answeredNs": {time.monotonic_ns()}'
            lines.append(f'{{"op": "{op}", {times}, {fields}, {answer[1:]}')
            say(op, port, answer[:100])
            return reply.status == 200

        for number, item in enumerate((first, plain if args.control else middle, last), 1):
            require(call("put", "in", number, f'"value": {item}'), "a put was refused")
        for port in "out", "dead-letter":
            seq = 1
            while call("take", port, seq, '"timeoutMs": 1000'):
                seq += 1
        load = "{deploy: [{name: q, connector: q.treo}], load: [{put: q/in, share: 1.0}, {take: q/out}], rate: 1}"
        verdict = c.cli("verify", c.file("load.yaml", load), c.file("run.jsonl", "\n".join(lines) + "\n"))
    say(verdict.text[:400])
    return verdict.code in (0, 3), f"verify exits with {verdict.code} for a true history"


if __name__ == "__main__":
    run(case)
