#!/usr/bin/env python3
"""A token sees only the history that its grants cover: a whole connector's, or its own clients' at its own ports."""

import json

from harness.cluster import Verdict, require, run, say
from harness.secured import Secured
from harness.servers_by_hand import ByHand

SHOP = """import reo.fifo; import reo.transformer;
    shop(in, out) { transformer<"{'id': value.id + 100}">(in, m) fifo<9>(m, out) }"""


def case() -> Verdict:
    with ByHand() as cluster:
        secured = Secured(cluster, 1)
        secured.launch()
        secured.await_health()
        source = cluster.file("shop.treo", SHOP)
        for name in "shop", "other":
            secured.cli("deploy", source, "--name", name, "--history", "1h", "--history-key", "id").check()
        for number, client in enumerate(["ann", "bob"], 1):
            put = secured.call(0, "put", {"port": "shop/in", "client": client, "seq": 1, "value": {"id": number}})
            take = secured.call(0, "take", {"port": "shop/out", "client": client, "seq": 1})
            require(put["outcome"] == take["outcome"] == "completed", (put, take))

        def seen(token: str, *words: str) -> list[str] | int:
            result = secured.cli("history", *words, "--json", token=token)
            if result.code != 0:
                return result.code
            steps = json.loads(result.out)["steps"]
            return [f"{each['op']} {each['client']}" for step in steps for each in step["operations"]]

        writer = secured.issue("--client", "ann", "--put", "shop/in")["token"]
        owner = secured.issue("--admin", "shop/*")["token"]
        absent, foreign = (secured.call(0, "history", {"connector": name}, writer) for name in ("none", "other"))
        checks = {
            "an admin sees all": seen(owner, "shop") == ["put ann", "take ann", "put bob", "take bob"],
            "but no other connector": seen(owner, "other") == 1,
            "a writer sees its own puts": seen(writer, "shop") == ["put ann"],
            "and finds them": seen(writer, "shop", "--key", "1") == ["put ann"],
            "but no key of another client": seen(writer, "shop", "--key", "2") == [],
            "nor of another port": seen(writer, "shop", "--key", "101") == [],
            "nor which connectors there are": absent["error"].replace("none", "other") == foreign["error"],
            "and cannot trim": seen(writer, "shop", "--trim", "0s") == 1 and seen(owner, "shop") != [],
        }
    wrong = [claim for claim, holds in checks.items() if not holds]
    say(checks)
    return not wrong, f"wrong: {wrong}"


run(case)
