package dev.tidelock.verify;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.search.Client;
import dev.tidelock.verify.search.Firing;
import dev.tidelock.verify.search.Op;
import dev.tidelock.verify.search.Search;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks complete records of what clients sent and got against the promises. Add every call, in any order and with all
 * times on one clock, then {@link #check} once. Not thread-safe.
 */
public final class HistoryChecker {
    /** As long as a failover may take. */
    public static final Duration DEFAULT_ARRIVAL_BOUND = Duration.ofSeconds(2);

    /** The search nests once for each lossy channel or router that flows in a step. */
    private static final long STACK_BYTES = 64 << 20;

    public static final long DEFAULT_SPARE_WORK = 2_000_000;

    private static final String UNLESS_OUT_OF_REACH =
            ", though its readers went on until they were refused; that is a loss"
                    + " unless a part of the cluster was still out of reach";

    private record Reader(String port, String client) {
        static Reader of(Call call) {
            return new Reader(call.port(), call.client());
        }
    }

    private final Map<String, Connector> connectors;
    private final SetMultimap<String, Reader> readersByConnector = HashMultimap.create();
    private final Set<Reader> drainedReaders = new HashSet<>();
    private final Map<String, Recording> recordings = new TreeMap<>();
    private final Map<String, KeyHomes> partitioned = new TreeMap<>();
    private final Map<String, Firing> firings = new HashMap<>();
    private long arrivalBoundNs = DEFAULT_ARRIVAL_BOUND.toNanos();
    private long spareWork = DEFAULT_SPARE_WORK;
    private boolean fresh;
    private boolean drained;
    private boolean checked;
    private long calls;
    private long logSteps;

    /** Starts a check of connectors, by their deployed names, that held no client's items when the history began. */
    public HistoryChecker(Map<String, Connector> connectors) {
        this.connectors = Map.copyOf(connectors);
    }

    /**
     * Sets how long a request or an answer may be on its way. A lossy channel or a priority is held to a request from
     * its receipt, or else from this long after it was sent.
     */
    @CanIgnoreReturnValue
    public HistoryChecker arrivalBound(Duration bound) {
        checkArgument(!bound.isNegative(), "the arrival bound must not be negative");
        arrivalBoundNs = bound.toNanos();
        return this;
    }

    /**
     * States that a connector has partitions. Each is checked as a connector of its own, named {@code NAME@INDEX}.
     *
     * @param field null if the writer's name is the key
     * @param count 0 if it is not known
     */
    @CanIgnoreReturnValue
    public HistoryChecker partitioned(String name, @Nullable String field, int count) {
        partitioned.put(name, new KeyHomes(connector(name), field, count));
        return this;
    }

    /** Sets when a search gives up undecided; see {@link Search#run}. */
    @CanIgnoreReturnValue
    public HistoryChecker spareWork(long work) {
        spareWork = work;
        return this;
    }

    /** States that the connectors had never fired before the history, so that their tokens were where they start. */
    @CanIgnoreReturnValue
    public HistoryChecker fresh(boolean isFresh) {
        fresh = isFresh;
        return this;
    }

    /** States that, at the end, the cluster was healthy and every reader waited until nothing more arrived. */
    @CanIgnoreReturnValue
    public HistoryChecker drained(boolean isDrained) {
        drained = isDrained;
        return this;
    }

    /** How many calls have been added. */
    public long calls() {
        return calls;
    }

    /** How many steps they report. */
    public long steps() {
        return firings.size() + logSteps;
    }

    /**
     * Adds the calls in a JSON Lines file. A connector counts as {@link #drained} if each of its readers has a line that
     * says so.
     *
     * @throws IllegalArgumentException with file, line and cause, if a line is not a call to a known port
     */
    public void read(Path file) throws IOException {
        HistoryFile.read(file, this::add, this::addLetter, this::add, call -> drainedReaders.add(Reader.of(call)));
    }

    /** Adds what {@code edit} makes of each call in a file, and heeds no {@code drained} mark. */
    public void read(Path file, Function<Call, Optional<Call>> edit) throws IOException {
        HistoryFile.read(file, call -> edit.apply(call).ifPresent(this::add), this::addLetter, this::add, _ -> {});
    }

    /**
     * Adds one call.
     *
     * @throws IllegalArgumentException if there is no such port, or a field that the outcome needs is missing
     */
    public void add(Call call) {
        int slash = call.port().indexOf('/');
        checkArgument(slash > 0, "the port %s is not of the form CONNECTOR/PORT", call.port());
        String name = call.port().substring(0, slash);
        Recording recording = recording(name);
        boolean completed = call.outcome() == Outcome.COMPLETED;
        checkArgument(call.value() != null || !(completed || call.op() == Operation.PUT), "\"value\" is missing");
        checkArgument(call.step() != null || !completed, "\"step\" is missing");
        checkArgument(
                call.outcome() == Outcome.UNKNOWN || call.answeredNs() >= call.sentNs(),
                "\"answeredNs\" is before \"sentNs\"");
        LogHistory log = recording.logs.get(call.port().substring(slash + 1));
        if (log == null) {
            record(recording, call);
        } else {
            log.add(call);
            logSteps += completed ? 1 : 0;
        }
        KeyHomes homes = partitioned.isEmpty() ? null : partitioned.get(PartitionNames.wholeOf(name));
        if (homes != null && completed && call.op() == Operation.PUT && call.value() != null) {
            homes.completed(call, call.value(), PartitionNames.indexOf(name), call.epoch());
        }
        if (call.op() == Operation.TAKE) {
            readersByConnector.put(name, Reader.of(call));
        }
        calls++;
    }

    private void record(Recording recording, Call call) {
        recording.add(
                recording.op(call.port().substring(recording.name.length() + 1), call),
                call,
                call.outcome() == Outcome.COMPLETED
                        ? firings.computeIfAbsent(call.step(), id -> new Firing(id, firings.size()))
                        : null);
    }

    /** Adds a seek, or what else is known of a subscriber. At any other port than a log's, only a seek is an error. */
    public void add(SubscriberNote note) {
        int slash = note.port().indexOf('/');
        checkArgument(slash > 0, "the port %s is not of the form CONNECTOR/PORT", note.port());
        LogHistory log =
                recording(note.port().substring(0, slash)).logs.get(note.port().substring(slash + 1));
        checkArgument(
                log != null || !(note instanceof SubscriberNote.Seek), "%s is not the port of a log", note.port());
        if (log != null) {
            log.add(note);
        }
    }

    /** Notes that {@code dead add} was sent for an item with that value, whatever its answer. */
    public void addLetter(String connector, Value item) {
        Recording recording = recording(connector);
        recording.ordered.add(recording.items.of(item));
    }

    private Recording recording(String name) {
        checkState(!checked, "the history has been checked");
        return recordings.computeIfAbsent(name, _ -> {
            checkArgument(!partitioned.containsKey(name), "%s has partitions, so say which: %s@INDEX", name, name);
            String whole = PartitionNames.wholeOf(name);
            return new Recording(name, connector(partitioned.containsKey(whole) ? whole : name));
        });
    }

    private Connector connector(String name) {
        Connector connector = connectors.get(name);
        if (connector == null) {
            throw new IllegalArgumentException("the workload has no connector " + name);
        }
        return connector;
    }

    /** Searches for an order of allowed steps that explains the calls. */
    public Findings check() {
        return Findings.of(checkEach().values());
    }

    /** Like {@link #check}, by connector. */
    public Map<String, Findings> checkEach() {
        checkState(!checked, "the history has been checked");
        checked = true;
        for (Recording recording : recordings.values()) {
            for (Call take : recording.checkLogs(fresh, isEmptied(recording))) {
                record(recording, take);
                logSteps -= take.outcome() == Outcome.COMPLETED ? 1 : 0;
            }
        }
        try (ExecutorService pool = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                Thread.ofPlatform().name("verify").stackSize(STACK_BYTES).factory())) {
            Map<String, CompletableFuture<Findings>> results = new TreeMap<>();
            recordings.forEach((name, recording) ->
                    results.put(name, CompletableFuture.supplyAsync(() -> check(recording), pool)));
            partitioned.forEach(
                    (name, homes) -> results.put(name, CompletableFuture.completedFuture(homes.report.findings())));
            return ImmutableMap.copyOf(Maps.transformValues(results, CompletableFuture::join));
        }
    }

    private boolean isEmptied(Recording recording) {
        Set<Reader> readers = readersByConnector.get(recording.name);
        return drained || (!readers.isEmpty() && drainedReaders.containsAll(readers));
    }

    /** Each stage runs only if the ones before it found nothing, as it would find the same faults and say less. */
    private Findings check(Recording recording) {
        Report report = recording.report;
        boolean emptied = isEmptied(recording);
        recording.checkRecords();
        // A replay goes by the connector's structure, which says nothing of an operator.
        Optional<LiveChecker> replayed =
                report.findings().clean() && recording.ordered.isEmpty() && !recording.hasUnseenItems
                        ? Replay.of(recording, emptied)
                        : Optional.empty();
        if (replayed.isPresent() && report.findings().clean()) {
            replayed.get().finish(emptied).violations().forEach(report::add);
        }
        if (report.findings().clean()) {
            search(recording, emptied, replayed);
        }
        return report.findings();
    }

    private void search(Recording recording, boolean emptied, Optional<LiveChecker> replayed) {
        Report report = recording.report;
        boolean gaveUp = !emptied && readersGaveUp(recording);
        List<String> missing = replayed.filter(_ -> gaveUp).stream()
                .flatMap(checker -> checker.finish(true).violations().stream())
                .map(Violation::text)
                .toList();
        boolean endsAtRest = emptied || (gaveUp && missing.isEmpty());
        Search search = new Search(recording.wiring, recording.items, recording.clients(), arrivalBoundNs, endsAtRest);
        search.allowLetters(recording.ordered);
        Search.Result result = search.run(spareWork, fresh);
        String text = recording.name + ": " + result.text();
        switch (result.verdict()) {
            case EXPLAINED -> missing.forEach(item -> report.undecided(item + UNLESS_OUT_OF_REACH));
            case IMPOSSIBLE -> report.add(Violation.Kind.NOT_ALLOWED, 1, "%s", text);
            case UNDECIDED -> report.undecided(text);
            case LOST -> {
                if (emptied) {
                    report.add(Violation.Kind.LOST, 1, "%s", text);
                } else {
                    report.undecided(text + UNLESS_OUT_OF_REACH);
                }
            }
        }
    }

    /** Whether each reader sent a take after all that completed, and had it refused. */
    private boolean readersGaveUp(Recording recording) {
        long quietNs = recording.clients().stream()
                .flatMap(client -> client.ops().stream())
                .filter(Op::completed)
                .mapToLong(op -> op.answeredNs)
                .max()
                .orElse(Long.MAX_VALUE);
        List<Client> readers =
                recording.clients().stream().filter(client -> !client.puts).toList();
        return !readers.isEmpty()
                && readers.stream()
                        .allMatch(reader -> reader.ops().stream().anyMatch(op -> op.refused && op.sentNs >= quietNs));
    }
}
