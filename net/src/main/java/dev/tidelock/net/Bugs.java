package dev.tidelock.net;

import com.google.common.base.Ascii;
import dev.tidelock.net.environment.PerServer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where every throwable goes that this process did not expect, so that operators and tests see it. */
public final class Bugs {
    /** Ends the log's line about each. */
    public static final String MARK = "This is a bug; please report it.";

    private static final Logger LOG = LoggerFactory.getLogger(Bugs.class);
    private static final int MOST_CHARACTERS = 200;
    private static final PerServer<Bugs> OF_SERVER = new PerServer<>(Bugs::new);

    private final AtomicLong count = new AtomicLong();
    private volatile @Nullable String latest;

    private Bugs() {}

    /** {@code what} is a sentence without its full stop. Anyone who may ask for the status can read it. */
    public static void report(String what, Throwable thrown) {
        Bugs met = OF_SERVER.get();
        // The throwable's message may quote an item, so only the log has it.
        met.latest = Ascii.truncate(what, MOST_CHARACTERS, "...") + " ("
                + thrown.getClass().getSimpleName() + ")";
        met.count.incrementAndGet();
        LOG.error("{}. {}", what, MARK, thrown);
    }

    /** Runs a task whose failure nobody awaits, and must not end its thread. */
    public static void contain(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            report("A task failed", e);
        }
    }

    /** Has every thread of the process report what ends it. */
    public static void watchAllThreads() {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, thrown) -> report("Thread '" + thread.getName() + "' failed", thrown));
    }

    public static long count() {
        return OF_SERVER.get().count.get();
    }

    /** Null if there has been none. */
    public static @Nullable String latest() {
        return OF_SERVER.get().latest;
    }
}
