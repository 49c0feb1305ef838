package dev.tidelock.sim.servers.world;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.sim.cluster.Clock;
import dev.tidelock.sim.machine.Dice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What all parts of one run share. The thread that makes it carries all the run's threads, one at a time. */
public final class World extends Dice {
    private static final Duration LONGEST_RUN = Duration.ofHours(1);

    public final Clock clock = new Clock();
    public final Mix mix;
    public final Map<String, Long> counters = new TreeMap<>();

    /** Where operators, clients and faults live. It never fails. */
    public final Program outside;

    /** Whether messages and threads may be held up for long. */
    public boolean stormy;

    final Thread carrier = Thread.currentThread();
    Program.@Nullable Fibre running;

    private final boolean tracing;

    private volatile @Nullable String strayWake;
    private @Nullable Throwable failure;
    private boolean over;
    private long digest;

    public World(long seed, boolean tracing) {
        super(seed);
        this.tracing = tracing;
        mix = new Mix(this);
        outside = new Program(this, "outside");
    }

    /** Makes this JVM behave as every other does. Call it first of all. */
    public static void prepareJvm() {
        Jdk.prepare();
    }

    /** Runs the script, and all that it sets going, until it ends or anything fails. Returns the failure. */
    public @Nullable Throwable run(Runnable script) {
        outside.start("script", () -> {
            script.run();
            over = true;
        });
        try {
            while (!over && failure == null && strayWake == null) {
                clock.runFor(10 * MILLISECOND);
                require(clock.nanos() < LONGEST_RUN.toNanos(), "the run does not end");
            }
        } catch (AssertionError | RuntimeException e) {
            fail(e);
        }
        return failure;
    }

    /** A thread of this run that something outside it woke, which spoils the run. Null if there was none. */
    public @Nullable String strayWake() {
        return strayWake;
    }

    /** The thread still goes on, since it may hold or be next for a lock that all runs share. */
    void noteStrayWake(Thread thread, Runnable stretch) {
        if (strayWake == null) {
            strayWake = thread.getName();
            // Taking its stack wakes it once more. That also needs a lock of the JDK's, which it may hold if runs meet
            // there.
            if (tracing) {
                strayWake = thread.getName() + " at " + List.of(thread.getStackTrace());
            }
        }
        Thread.ofPlatform().daemon().start(stretch);
    }

    void fail(Throwable thrown) {
        if (failure == null) {
            failure = thrown;
            trace("FAILED: " + thrown);
        }
    }

    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }

    /** Of every message and event, and its time. */
    public long digest() {
        return digest;
    }

    void digest(int hash) {
        digest = (31 * digest + clock.nanos()) * 31 + hash;
    }

    /** Counts an event. */
    public void note(String event, Object subject) {
        counters.merge(event, 1L, Long::sum);
        digest(event.hashCode());
        if (tracing) {
            trace(event + ": " + subject);
        }
    }

    public void trace(String line) {
        if (tracing) {
            System.out.println("* " + line);
        }
    }

    /** From a thread of the run. */
    public void sleep(long nanos) {
        Waiting.sleep(Duration.ofNanos(nanos));
    }

    /** For any time up to so many milliseconds. */
    public void rest(long maxMillis) {
        sleep(random.nextLong(maxMillis * MILLISECOND));
    }
}
