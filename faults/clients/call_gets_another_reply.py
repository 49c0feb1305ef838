#!/usr/bin/env python3
"""A call returns the reply to that very call, or none.

With --way ports, a connector has two ports to ask at, and one mailbox. A call at the first runs out of time, and a
later caller of that name asks at the second. With --way partitions, the connector is keyed by `id`, and the service
gives each reply an id of its own, so that it goes to another partition than its request.

The service copies only the stamp's `client` and `seq`, and every call that is answered in time must get its reply."""

from harness.cluster import Cluster, Verdict, background, options, run
from harness.services import execute

MAILBOX = 'mailbox<"value.client", "1h", 1000>(answer, reply, unclaimed)'
PORTS = f"""(quote, book, request, answer, reply, unclaimed) {{
  stamp(quote, asked) stamp(book, asked) fifo<100>(asked, request) {MAILBOX}
}}"""
PARTITIONS = f"""(ask, request, answer, reply, unclaimed) {{
  stamp(ask, asked) fifo<100>(asked, request) {MAILBOX}
}}"""
IDS = "crane-7", "1"  # In partitions 1 and 0 of two.
CALL = """
java.util.function.BiFunction<Caller, String, CompletableFuture<?>> call = (caller, id) -> caller
    .callAsync(Payload.json("{\\"id\\": \\"" + id + "\\"}"), Duration.ofSeconds(5))
    .handle((reply, error) -> {
      if (reply != null) System.out.println(id + " " + reply.text().replaceAll(".*\\"(.*)\\"}$", "$1"));
      return null;
    });
var cluster = Tidelock.connect();
"""
CALLERS = {
    "ports": """
for (String port : List.of("quote", "book")) {
  try (Caller caller = cluster.caller("c/" + port, "c/reply", "firm")) { call.apply(caller, port).join(); }
}""",
    "partitions": """
try (Caller caller = cluster.caller("c/ask", "c/reply", "firm")) {
  CompletableFuture.allOf(call.apply(caller, args[0]), call.apply(caller, args[1])).join();
}""",
}


def case() -> Verdict:
    way = options(way=tuple(CALLERS)).way
    with Cluster(1) as c:
        if way == "ports":
            c.deploy("c", PORTS)
            routes = [("c", "c", "", 1), ("c", "c", "", 2)]
        else:
            c.try_deploy("c", PARTITIONS, "--partitions", 2, "--key", "id").check()
            routes = [("c@0", "c@1", IDS[0], 1), ("c@1", "c@0", IDS[1], 1)]

        def serve() -> None:
            asked = [c.take(f"{source}/request", "service", seq).check().value for source, _, _, seq in routes]
            for request, (_, target, own_id, seq) in zip(asked, routes):
                reply = {"id": own_id, "client": request["client"], "seq": request["seq"], "to": request["value"]["id"]}
                c.put(f"{target}/answer", "service", seq, reply).check()

        background(serve)
        lines = execute(c, "java", f"{CALL}{CALLERS[way]} System.exit(0);", *IDS).check().out.splitlines()
    wrong = [f"{sent} got the reply to {got}" for sent, got in map(str.split, lines) if sent != got]
    if len(lines) < (1 if way == "ports" else 2):
        wrong.append(f"only {len(lines)} calls got a reply")
    return not wrong, "; ".join(wrong) or f"{len(lines)} calls got their own replies, and none another's"


if __name__ == "__main__":
    run(case)
