package dev.tidelock.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tidelock.bench.Workload.Deployment;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.HistoryChecker;
import dev.tidelock.verify.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The history of the connectors that have a lossy channel or a priority, in temporary files. Whether one of those chose
 * rightly depends on what else was waiting, which sums cannot show, so they get the search of {@code verify}.
 */
final class Transcript implements AutoCloseable {
    private static final long LIMIT_BYTES = 256L << 20;
    /** Less when it has to be carried between machines. */
    private static final long LIMIT_BYTES_OF_A_PART = 32L << 20;

    /** Allowed for where several machines drove a connector. */
    static final Duration CLOCK_ERROR = Duration.ofMillis(100);

    /** One process's transcript. Processes on one machine name the same {@code clock}. */
    @SuppressWarnings("ArrayRecordComponent") // It is only carried, and never compared.
    record Saved(String clock, Set<String> recorded, Set<String> startedEmpty, long endNs, byte[] lines) {
        static final Saved EMPTY = new Saved("", Set.of(), Set.of(), Long.MAX_VALUE, new byte[0]);
    }

    private final Map<String, Connector> connectors;
    private final long limitBytes;
    private final Set<String> startedEmpty = ConcurrentHashMap.newKeySet();
    /** By connector, the clocks on which its clients were recorded. */
    private final SetMultimap<String, String> clocks = HashMultimap.create();

    private final List<Path> files = new ArrayList<>();
    private @Nullable History own;
    private long endNs = Long.MAX_VALUE;

    Transcript(Workload workload, boolean partial) {
        connectors = Map.copyOf(Maps.filterValues(
                Maps.transformValues(workload.deployments(), Deployment::connector),
                connector -> has(
                        connector,
                        kind -> kind instanceof Primitive.Lossy || kind instanceof Primitive.PriorityMerger)));
        limitBytes = partial ? LIMIT_BYTES_OF_A_PART : LIMIT_BYTES;
    }

    /** Any thread may call it. */
    void noteNew(String connector) {
        startedEmpty.add(connector);
    }

    /** What an earlier run left in a cell or a log cannot be seen from here. */
    void noteFillsAtStart(Map<String, Map<String, Long>> fills) {
        fills.forEach((name, buffers) -> {
            Connector connector = connectors.get(PartitionNames.wholeOf(name));
            if (connector != null
                    && buffers.isEmpty()
                    && !has(
                            connector,
                            kind -> kind instanceof Primitive.Log
                                    || (kind instanceof Primitive.Rules rules
                                            && !rules.cells().isEmpty()))) {
                startedEmpty.add(name);
            }
        });
    }

    /** Where the clients of a port, written {@code CONNECTOR/PORT}, are to record their operations. */
    Optional<History> historyFor(String port) {
        if (!connectors.containsKey(PartitionNames.wholeOf(connectorOf(port)))) {
            return Optional.empty();
        }
        clocks.put(connectorOf(port), "own");
        if (own == null) {
            own = new History(newFile(new byte[0]), limitBytes);
        }
        return Optional.of(own);
    }

    Saved save() {
        finishOwn();
        try {
            return new Saved(
                    clockName(),
                    clocks.keySet(),
                    startedEmpty,
                    endNs,
                    files.isEmpty() ? new byte[0] : Files.readAllBytes(files.getFirst()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void merge(Saved saved) {
        saved.recorded().forEach(connector -> clocks.put(connector, saved.clock()));
        startedEmpty.addAll(saved.startedEmpty());
        endNs = Math.min(endNs, saved.endNs());
        if (!saved.recorded().isEmpty()) {
            var _ = newFile(saved.lines());
        }
    }

    /** Searches the connectors that are {@code wanted}, and gives the findings by name. */
    Map<String, Findings> check(Predicate<String> wanted) {
        finishOwn();
        Map<String, Findings> findings = new TreeMap<>();
        Map<String, Connector> searched = new TreeMap<>(Maps.toMap(
                Sets.filter(clocks.keySet(), wanted::test),
                name -> requireNonNull(connectors.get(PartitionNames.wholeOf(name)))));
        for (String name : List.copyOf(searched.keySet())) {
            if (!startedEmpty.contains(name)) {
                searched.remove(name);
                findings.put(name, undecided(name, "were not checked, since it may have held items of an earlier run"));
            }
        }
        if (searched.isEmpty()) {
            return findings;
        }
        HistoryChecker checker = new HistoryChecker(searched);
        if (Set.copyOf(clocks.values()).size() > 1) {
            checker.arrivalBound(HistoryChecker.DEFAULT_ARRIVAL_BOUND.plus(CLOCK_ERROR.multipliedBy(2)));
        }
        try {
            for (Path file : files) {
                checker.read(
                        file,
                        call -> Optional.of(call)
                                .filter(_ -> searched.containsKey(connectorOf(call.port())))
                                .flatMap(this::asKnownAtEnd));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        checker.checkEach()
                .forEach((name, found) -> findings.put(
                        name,
                        endNs == Long.MAX_VALUE || found.count() > 0
                                ? found
                                : Findings.of(List.of(
                                        found,
                                        undecided(
                                                name,
                                                "were checked in the run's first " + checker.calls()
                                                        + " operations only; --history and `verify` check all")))));
        return findings;
    }

    @Override
    public void close() {
        try {
            finishOwn();
        } finally {
            files.forEach(file -> file.toFile().delete());
        }
    }

    /** Cuts the history where the first process's ended, and allows for clocks that differ. */
    private Optional<Call> asKnownAtEnd(Call call) {
        long errorNs = clocks.get(connectorOf(call.port())).size() > 1 ? CLOCK_ERROR.toNanos() : 0;
        if (call.sentNs() > endNs) {
            return Optional.empty();
        }
        // Whatever shared a step with a call that counts as answered was sent before the end, on any clock.
        boolean answered = call.outcome() != Outcome.UNKNOWN && call.answeredNs() + 2 * errorNs < endNs;
        return Optional.of(new Call(
                call.op(),
                call.port(),
                call.client(),
                call.seq(),
                answered || call.op() == Operation.PUT ? call.value() : null,
                call.sentNs() - errorNs,
                answered ? call.answeredNs() + errorNs : Call.NEVER,
                answered ? call.outcome() : Outcome.UNKNOWN,
                answered ? call.step() : null));
    }

    private void finishOwn() {
        History history = own;
        if (history != null) {
            own = null;
            endNs = history.endNs();
            history.close();
        }
    }

    private Path newFile(byte[] lines) {
        try {
            Path file = Files.createTempFile("tidelock-bench-", ".jsonl");
            file.toFile().deleteOnExit();
            files.add(file);
            return Files.write(file, lines);
        } catch (IOException e) {
            throw new WorkloadException("cannot write a temporary history: " + e);
        }
    }

    private static String clockName() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
        } catch (IOException notLinux) {
            return UUID.randomUUID().toString();
        }
    }

    private static Findings undecided(String connector, String how) {
        return new Findings(List.of(), List.of(connector + ": losses and priorities " + how));
    }

    private static String connectorOf(String port) {
        return port.substring(0, port.indexOf('/'));
    }

    private static boolean has(Connector connector, Predicate<Primitive> kind) {
        return connector.channels().stream().map(Connector.Channel::primitive).anyMatch(kind);
    }
}
