package dev.tidelock.cluster.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Reads how much processor time this process gets, and how much it is denied. */
final class Processor {
    /** As Linux shortens "C2 CompilerThread0". */
    private static final String COMPILER_NAME = "CompilerThre";

    private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    /** Columns of the machine's ticks: user, nice, system, interrupts and soft interrupts; and steal. */
    private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);

    private static final int STEAL_COLUMN = 8;

    /** With and without a disk at work. */
    private static final List<Integer> IDLE_COLUMNS = List.of(4, 5);

    /** A nearly idle machine's steal says little, so it is taken as a share of this many ticks a second more. */
    private static final double IDLE_TICKS = 10;

    private static final long NAP_NANOS = Duration.ofMillis(25).toNanos();
    private static final long STALL_NANOS = Duration.ofMillis(10).toNanos();
    private static final Duration WATCH_FOR = Duration.ofSeconds(5);

    /** Running totals. */
    record Totals(
            long cpuNanos,
            long compilingNanos,
            long engineNanos,
            long waitingNanos,
            long busyTicks,
            long stealTicks,
            long idleTicks,
            long stallNanos) {
        Usage since(Totals before, double seconds) {
            double nanos = seconds * 1e9;
            double steal = stealTicks - before.stealTicks;
            double asked = steal + busyTicks - before.busyTicks;
            return new Usage(
                    Environment.current().machineCores(),
                    (cpuNanos - before.cpuNanos) / nanos,
                    (compilingNanos - before.compilingNanos) / nanos,
                    (engineNanos - before.engineNanos) / nanos,
                    (waitingNanos - before.waitingNanos) / nanos,
                    steal / (asked + IDLE_TICKS * seconds),
                    Math.min(1, (stallNanos - before.stallNanos) / nanos),
                    asked / Math.max(1, asked + idleTicks - before.idleTicks));
        }
    }

    private record Times(boolean compiler, long ranNanos, long waitedNanos) {}

    private final AtomicLong stallNanos = new AtomicLong();

    // Guarded by this.
    private Map<Path, Times> threadTimes = Map.of();
    private long compilingNanos;
    private long waitingNanos;
    private Deadline watchUntil = Deadline.after(Duration.ZERO);
    private boolean watching;

    synchronized Totals read(long engineNanos) {
        Optional<Path> proc = Environment.current().procFolder();
        proc.ifPresent(folder -> addThreads(folder.resolve("self/task")));
        List<String> ticks = proc.map(folder -> words(folder.resolve("stat"))).orElse(List.of());
        return new Totals(
                Environment.current().processNanos(),
                compilingNanos,
                engineNanos,
                waitingNanos,
                BUSY_COLUMNS.stream().mapToLong(column -> number(ticks, column)).sum(),
                number(ticks, STEAL_COLUMN),
                IDLE_COLUMNS.stream().mapToLong(column -> number(ticks, column)).sum(),
                stallNanos.get());
    }

    /** Looks out for stalls for the next few seconds. That takes wake-ups, which an idle server is spared. */
    synchronized void watchForStalls() {
        watchUntil = Deadline.after(WATCH_FOR);
        if (!watching) {
            watching = true;
            Threads.startPlatform("stall-watch", this::watch);
        }
    }

    private void watch() {
        while (stillWatching()) {
            long dueNanos = Time.nanos() + NAP_NANOS;
            long collectedMillis = Environment.current().collectingMillis();
            Time.sleepUninterruptibly(Duration.ofNanos(NAP_NANOS));
            // Collections would follow the work to any other machine.
            long lateNanos = Time.nanos()
                    - dueNanos
                    - TimeUnit.MILLISECONDS.toNanos(Environment.current().collectingMillis() - collectedMillis);
            if (lateNanos > STALL_NANOS) {
                // On average, the stall began halfway through the nap.
                stallNanos.addAndGet(lateNanos + NAP_NANOS / 2);
            }
        }
    }

    private synchronized boolean stillWatching() {
        watching = !watchUntil.passed();
        return watching;
    }

    /** Linux counts for each thread, and forgets those that end. */
    private void addThreads(Path folder) {
        Map<Path, Times> latest = new HashMap<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(folder)) {
            threads.forEach(thread -> latest.put(thread, add(thread)));
        } catch (IOException notLinux) {
            return;
        }
        threadTimes = latest;
    }

    private Times add(Path thread) {
        Times before = Objects.requireNonNullElseGet(
                threadTimes.get(thread),
                () -> new Times(words(thread.resolve("comm")).contains(COMPILER_NAME), 0, 0));
        List<String> figures = words(thread.resolve("schedstat"));
        Times now = new Times(before.compiler(), number(figures, 0), number(figures, 1));
        if (now.compiler()) {
            compilingNanos += Math.max(0, now.ranNanos() - before.ranNanos());
        } else {
            waitingNanos += Math.max(0, now.waitedNanos() - before.waitedNanos());
        }
        return now;
    }

    /** Of a file's first line; none if it cannot be read. */
    private static List<String> words(Path file) {
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            return WORDS.splitToList(Objects.requireNonNullElse(lines.readLine(), ""));
        } catch (IOException e) {
            return List.of();
        }
    }

    private static long number(List<String> words, int index) {
        return index < words.size() ? Long.parseLong(words.get(index)) : 0;
    }
}
