#!/usr/bin/env python3
"""A grant of `tmp-*` shows a token nothing of another service's throwaway name, even if it knows that name.

One firm takes an item under a throwaway name. The other tries to peek, to repeat the take and to collect at each
server, also after a change. The first firm's next token must still get the item."""

from harness.cluster import Json, Verdict, require, run
from harness.secured import Secured
from harness.servers_by_hand import ByHand

SECRET = "the-price-of-firm-a"
NAME = "--client", "tmp-7"


def case() -> Verdict:
    with ByHand(heap="384m") as c:
        secured = Secured(c, 3)
        secured.launch()
        secured.await_health()

        def deploy(places: int) -> None:
            source = c.file("bids.treo", f"import reo.fifo; bids(in, out) {{ fifo<{places}>(in, out) }}")
            secured.cli("deploy", source, "--yes").check()

        def token(firm: str) -> str:
            return str(secured.issue("--client", f"{firm}-*", "--client", "tmp-*", "--take", "bids/out")["token"])

        def seen_by(firm: str) -> list[bool]:
            bearer = token(firm)
            name: Json = {"port": "bids/out", "client": NAME[1]}
            calls: dict[str, Json] = {"take": {"seq": 1}, "resume": {"peek": True}}
            answers = [
                secured.call(server, method, name | fields, token=bearer)
                for server in range(3)
                for method, fields in calls.items()
            ]
            collected = secured.cli("collect", "bids/out", *NAME, "--keep", token=bearer).text
            return [SECRET in str(each) for each in (*answers, collected)]

        deploy(10)
        secured.cli("put", "bids/in", f'"{SECRET}"').check()
        require(all(seen_by("a")), "the first firm did not get its item")
        leaks = sum(seen_by("b"))
        deploy(20)
        leaks += sum(seen_by("b"))
        kept = all(seen_by("a"))
    return kept and not leaks, f"{leaks} calls showed the item to the other firm; its own still gets it: {kept}"


if __name__ == "__main__":
    run(case)
