package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.judge.KeyedLedger.WORK;

import dev.tidelock.sim.servers.judge.KeyedLedger;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** The clients of the keyed buffers in a connector's partitions: a writer, a worker and a reader. */
record KeyedServices(Stage stage, Family family) {
    private static final Pattern TICKET = Pattern.compile("\"ticket\":\"[^\"]+\"");
    private static final List<String> EXITS =
            KeyedLedger.EXITS.values().stream().distinct().toList();
    private static final Duration GLANCE = Duration.ofMillis(50);

    void start() {
        World world = stage.world;
        RoutingClient writer = family.newClient();
        RoutingClient worker = family.newClient();
        RoutingClient reader = family.newClient();
        writer.start(world.pick(List.of(200, 800)), () -> {
            if (!family.writersRest()) {
                String port = world.chance(0.4)
                        ? KeyedLedger.JOB
                        : world.pick(KeyedLedger.EXITS.keySet().asList());
                var _ = writer.put(port, Duration.ofNanos(world.span(1000)));
            }
        });
        worker.start(100, () -> work(worker, family.likelyIndex()));
        reader.start(50, () -> reader.take(family.likelyIndex(), world.pick(EXITS), GLANCE));
    }

    /** Finishes the jobs of one partition, and takes whatever is ready to leave it. */
    void drain(RoutingClient client, int index) {
        boolean busy = true;
        while (busy) {
            busy = work(client, index);
            for (String port : EXITS) {
                busy |= client.take(index, port, GLANCE).isPresent();
            }
        }
    }

    /** Returns whether it got a job. In a storm it may fail that, or walk away from it. */
    private boolean work(RoutingClient worker, int index) {
        World world = stage.world;
        String job = worker.take(index, WORK, GLANCE).orElse(null);
        if (job == null) {
            return false;
        }
        String ticket = TICKET.matcher(job).results().findFirst().orElseThrow().group();
        if (world.chance(0.3)) {
            worker.answer(index, "{" + ticket + ",\"extend\":true}");
        }
        if (world.stormy && world.chance(0.25)) {
            world.note("attempt fails in a partition", job);
            if (world.chance(0.5)) {
                worker.answer(index, "{" + ticket + ",\"error\":\"no\"}");
            }
        } else {
            world.note("job is done in a partition", job);
            worker.answer(index, "{" + ticket + ",\"value\":" + KeyedLedger.itemIn(job) + "}");
        }
        return true;
    }
}
