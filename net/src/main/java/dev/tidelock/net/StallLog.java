package dev.tidelock.net;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Tells the operator when one thing on which failure detection depends has stood still, and what may be why. */
public final class StallLog {
    /** Half of what makes a follower give up its leader. */
    private static final long WORTH_TELLING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Pattern RECENT_WAITS = Pattern.compile("some avg10=([0-9]+)");

    private final String subject;
    private final LongSupplier clockNanos;
    private final Consumer<String> log;

    // Guarded by this.
    private long quietUntilNanos;
    private long toldNanos;

    /** Loaded on first use, which a server with no copies never pays for. */
    private static final class Collectors {
        static final List<GarbageCollectorMXBean> ALL = ManagementFactory.getGarbageCollectorMXBeans();
    }

    /** The subject begins the sentence. */
    public StallLog(String subject) {
        // On the side, since the caller is late already.
        this(
                subject,
                System::nanoTime,
                line -> Thread.startVirtualThread(
                        () -> LoggerFactory.getLogger(StallLog.class).warn("{}; {}", line, surroundings())));
    }

    StallLog(String subject, LongSupplier clockNanos, Consumer<String> log) {
        this.subject = subject;
        this.clockNanos = clockNanos;
        this.log = log;
        quietUntilNanos = clockNanos.getAsLong();
    }

    /** How long the collector has stopped this process since it started. */
    public static long collectingMillis() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : Collectors.ALL) {
            millis += collector.getCollectionTime();
        }
        return millis;
    }

    /** Logs a stall that is long enough, unless one as long has just been logged. Any thread. */
    public void note(long stalledNanos) {
        note(stalledNanos, -1);
    }

    /** As {@link #note(long)}, for a caller that knows the collector's share. */
    public void note(long stalledNanos, long collectingMillis) {
        if (stalledNanos >= WORTH_TELLING_NANOS && isNews(stalledNanos)) {
            log.accept(subject + " stood still for " + TimeUnit.NANOSECONDS.toMillis(stalledNanos) + " ms"
                    + (collectingMillis < 0 ? "" : ", with " + collectingMillis + " ms of garbage collection"));
        }
    }

    private synchronized boolean isNews(long stalledNanos) {
        long now = clockNanos.getAsLong();
        if (now - quietUntilNanos < 0 && stalledNanos < 2 * toldNanos) {
            return false;
        }
        quietUntilNanos = now + QUIET_NANOS;
        toldNanos = stalledNanos;
        return true;
    }

    private static String surroundings() {
        Runtime runtime = Runtime.getRuntime();
        var text = new StringBuilder("heap %d of %d MB"
                .formatted((runtime.totalMemory() - runtime.freeMemory()) >> 20, runtime.maxMemory() >> 20));
        for (String resource : List.of("cpu", "memory", "io")) {
            try {
                Matcher waits = RECENT_WAITS.matcher(Files.readString(Path.of("/proc/pressure", resource)));
                if (waits.find()) {
                    text.append(", %s pressure %s%%".formatted(resource, waits.group(1)));
                }
            } catch (IOException notOnThisSystem) {
                break;
            }
        }
        return text.toString();
    }
}
