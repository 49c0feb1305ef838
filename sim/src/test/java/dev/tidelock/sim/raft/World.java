package dev.tidelock.sim.raft;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.sim.cluster.Clock;
import dev.tidelock.sim.machine.Dice;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** What all parts of one run share. */
final class World extends Dice {
    final Clock clock = new Clock();
    final Mix mix;
    final Network network = new Network(this);
    final Map<String, Server> servers = new TreeMap<>();
    final Map<String, Operator> groups = new TreeMap<>();
    final Map<String, Long> counters = new TreeMap<>();

    /** Hears of each moment at which a fault would be awkward, and of the server that has reached it. */
    BiConsumer<String, Server> onMoment = (_, _) -> {};

    /** Whether messages and tasks may be lost or held up. */
    boolean stormy = true;

    private final boolean tracing;

    World(long seed, boolean tracing) {
        super(seed);
        this.tracing = tracing;
        mix = new Mix(this);
    }

    /** Repeats the action, with pauses of up to so many milliseconds. */
    void every(long maxMillis, Runnable action) {
        clock.after(random.nextLong(maxMillis * MILLISECOND), () -> {
            action.run();
            every(maxMillis, action);
        });
    }

    /** Counts an event. */
    void note(String event, Object subject) {
        counters.merge(event, 1L, Long::sum);
        trace(() -> event + ": " + subject);
    }

    void moment(String name, Server server) {
        note(name, server);
        onMoment.accept(name, server);
    }

    void trace(Supplier<String> line) {
        if (tracing) {
            System.out.printf("%10.3f %s%n", (double) clock.nanos() / MILLISECOND, line.get());
        }
    }
}
