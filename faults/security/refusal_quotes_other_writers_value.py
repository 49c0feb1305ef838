#!/usr/bin/env python3
"""A token sees only its grants: the refusal of its put quotes nothing that another service has put at another port.

A `binop` looks a buyer's order up in a seller's price list. The seller's token may only put at `offer`. Its list
lacks the product, so its put is refused. The reason must not have the buyer's value.
With --control the order waits in a fifo, and so is a stored item."""

import time

from harness.cluster import Verdict, background, options, require, run
from harness.secured import Secured
from harness.servers_by_hand import ByHand

SECRET = "what-the-buyer-wants"
SOURCE = """import reo.binop; import reo.fifo; import reo.sync;
market(offer, order, deal) {
  %s(order, wanted)
  binop<"a.prices[b.product]">(offer, wanted, agreed)
  fifo<10>(agreed, deal)
}"""


def case() -> Verdict:
    control = options(control=False).control
    with ByHand(heap="512m") as c:
        secured = Secured(c, 1)
        secured.launch()
        secured.await_health()
        secured.cli("deploy", c.file("market.treo", SOURCE % ("fifo<10>" if control else "sync"))).check()
        seller = secured.issue("--client", "seller-*", "--put", "market/offer")["token"]
        buyer = secured.issue("--client", "buyer-*", "--put", "market/order")["token"]

        def put(port: str, client: str, value: object, token: str) -> str:
            body = {"port": f"market/{port}", "client": client, "seq": 1, "value": value, "timeoutMs": 5000}
            return str(secured.call(0, "put", body, token).get("reason"))

        offer = background(lambda: put("offer", "seller-1", {"prices": {"steel": 5}}, seller))
        time.sleep(1)
        put("order", "buyer-1", {"product": SECRET}, buyer)
        reason = offer.result()
        require("failed" in reason, reason)
    return SECRET not in reason, f"the seller was told: {reason}"


if __name__ == "__main__":
    run(case)
