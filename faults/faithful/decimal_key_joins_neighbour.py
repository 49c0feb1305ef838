#!/usr/bin/env python3
"""One party writes a 64-bit id as N.0. It joins the group of N, or is refused, but never joins another id's group
(1 and 1.0 are one key). `--control` writes it as N."""

import json
from urllib.request import urlopen
from urllib.error import HTTPError

from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(control=False, id=2**53 + 1)
    with Cluster(1, "512m") as c:
        c.deploy("j", '(in[1..2], out, late) { join<"value.id", "1h", 100>(in[1..2], out, late) }')
        c.put("j/in[1]", "a", 1, {"id": args.id - 1, "order": "other"}).check()
        c.put("j/in[1]", "a", 2, {"id": args.id, "order": "own"}).check()
        value = f'{{"id": {args.id}{"" if args.control else ".0"}}}'
        try:
            urlopen(
                f"{c.servers[0].http}/v1/put", f'{{"port":"j/in[2]","client":"b","seq":1,"value":{value}}}'.encode()
            )
        except HTTPError as error:
            return error.code == 409, f"the put got {error.code}"
        group = c.take("j/out", "r", 1, timeoutMs=3000).value
    return (
        bool(group) and group["items"][0]["order"] == "own",
        f"{value} was paired with {json.dumps(group and group['items'][0])}",
    )


if __name__ == "__main__":
    run(case)
