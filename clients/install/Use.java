import dev.tidelock.client.*;

/** Puts three orders, works them off, and prints the partition at which each arrives in the log. */
void main() {
    try (Tidelock cluster = Tidelock.connect()) {
        cluster.seek("shop/topic", "audit", Seek.newest());
        cluster.worker("shop/work", "shop/result", 6, Job::value);
        PortWriter writer = cluster.writer("shop/in");
        PortReader reader = cluster.reader("shop/topic", "audit");
        for (String id : List.of("a", "b", "f")) {
            writer.put(Payload.json("{\"id\":\"" + id + "\"}"));
            var taken = (Outcome.Completed) reader.take();
            IO.println(taken.partition() + " " + new String(taken.item().toByteArray()));
            reader.acknowledge(taken);
        }
    }
}
