package dev.tidelock.cluster.shard.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.HistoryReader.Operation;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import dev.tidelock.model.Wildcard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches and trims the histories of the parts that this server leads. A search reads the disk on its caller's thread. */
public final class HistoryQueries {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** What a search takes of the heap: a usual block, its steps and an answer. */
    private static final long SEARCH_BYTES = 12L << 20;

    /** A block is read and then decoded, while the steps that were found in another are kept. An answer is text, and then JSON. */
    private static final int COPIES = 3;

    /** Of one step's values. A broadcast to many readers has its item once for each. */
    private static final long MOST_STEP_BYTES = 16L << 20;

    /** See {@link History.Scope}. Release 0.6.0 knows only the ports that the connector has now. */
    public record Visible(
            Set<String> putPorts,
            Set<String> takePorts,
            List<String> clients,
            @Nullable Patterns patterns) {}

    /** Of ports as {@code CONNECTOR/PORT}. */
    public record Patterns(String connector, List<String> puts, List<String> takes) {
        private Predicate<String> ports(List<String> patterns) {
            List<Wildcard> wildcards = patterns.stream().map(Wildcard::new).toList();
            return port -> Stream.of(connector, PartitionNames.wholeOf(connector))
                    .anyMatch(name -> wildcards.stream().anyMatch(each -> each.matches(name + "/" + port)));
        }
    }

    /**
     * See {@link HistoryReader.Question}. The key is a string, a number, or either. Without {@code keyFields} it lies at the part's own.
     *
     * @param withholds whether even the first step is {@link Withheld} if it has over {@code mostBytes}. Release 0.6.0 knows nothing of that.
     */
    public record Search(
            Queries.PartOf part,
            Place after,
            long untilTime,
            HistoryReader.@Nullable Period period,
            @Nullable String keyFields,
            @Nullable String textKey,
            @Nullable String numberKey,
            @Nullable Long step,
            @Nullable Visible visible,
            int mostSteps,
            long mostBytes,
            boolean withholds) {}

    /** See {@link Operation}. The value is null if it is {@linkplain History.Entry omitted}. */
    public record Entry(Completion.Kind kind, String end, String client, long seq, Queries.@Nullable Item value) {}

    /** Release 0.6.0 sends no {@code epochMillis}. */
    public record Step(Place place, @Nullable Long epochMillis, List<Entry> entries) {
        public long atMillis() {
            return Objects.requireNonNullElse(epochMillis, Place.millisOf(place.time()));
        }

        public long textBytes() {
            return entries.stream()
                    .mapToLong(entry -> Queries.BYTES_AROUND_AN_ITEM
                            + entry.end.length()
                            + entry.client.length()
                            + (entry.value == null ? 0 : entry.value.json().length()))
                    .sum();
        }
    }

    /** The step that comes next after an answer, and that would have made it too large. */
    public record Withheld(Place place, long bytes) {}

    /**
     * See {@link HistoryReader.Answer}.
     *
     * @param present false if the shard cannot answer for the part, since that is moving or being replaced
     */
    public record Found(
            boolean present,
            List<Step> steps,
            @Nullable Place reached,
            long newestTime,
            @Nullable Recording settings,
            @Nullable Withheld withheld,
            boolean hasEnded) {
        public Found withoutSteps() {
            return new Found(present, List.of(), reached, newestTime, settings, withheld, hasEnded);
        }
    }

    public record Trim(Queries.PartOf part, long beforeMillis) {}

    public record Keep(Queries.PartOf part, long millis) {}

    public static final Method<Search, Found> SEARCH = new Method<>("history", Search.class, Found.class);

    /** See {@link dev.tidelock.engine.Admin#trimHistory}. */
    public static final Method<Trim, Boolean> TRIM = new Method<>("history-trim", Trim.class, Boolean.class);

    /** See {@link dev.tidelock.engine.Admin#keepHistory}. */
    public static final Method<Keep, Boolean> KEEP = new Method<>("history-keep", Keep.class, Boolean.class);

    private final Copies copies;
    private final Queries queries;

    HistoryQueries(Copies copies, Queries queries) {
        this.copies = copies;
        this.queries = queries;
    }

    void serve(Calls calls) {
        calls.serveEncoded(SEARCH, search -> {
            try (WorkPool.Lease memory = MemoryPlan.ofServer().work.new Lease(WorkPool.Task.QUESTION, 0)) {
                return Codec.write(search(search, memory));
            }
        });
        calls.serve(
                KEEP,
                keep -> queries.<Boolean>look(
                        keep.part(),
                        PATIENCE,
                        (admin, done) ->
                                admin.keepHistory(keep.part().deployment(), keep.millis(), () -> done.complete(true))));
        calls.serve(
                TRIM,
                trim -> queries.<Boolean>look(
                        trim.part(),
                        PATIENCE,
                        (admin, done) ->
                                admin.trimHistory(trim.part().deployment(), trim.beforeMillis(), done::complete)));
    }

    private Found search(Search search, WorkPool.Lease memory) {
        int shard = search.part().shard();
        Optional<HistoryReader> history = queries.look(
                search.part(),
                PATIENCE,
                (admin, done) -> admin.history(search.part().deployment(), done::complete));
        if (history.isEmpty()) {
            return new Found(false, List.of(), null, 0, null, null, false);
        }
        HistoryReader reader = history.get();
        Recording settings = reader.settings();
        var question = new HistoryReader.Question(
                search.after(),
                search.untilTime(),
                Objects.requireNonNullElse(search.period(), HistoryReader.Period.ANY),
                search.keyFields() != null || settings == null ? search.keyFields() : settings.key(),
                Stream.<Object>concat(
                                Stream.ofNullable(search.textKey()),
                                Stream.ofNullable(search.numberKey())
                                        .flatMap(number ->
                                                Stream.ofNullable(KeyPath.WHOLE.exactKey(number.getBytes(UTF_8)))))
                        .toList(),
                search.step(),
                filter(search.visible()),
                search.mostSteps(),
                search.mostBytes());
        long[] heldBytes = {0};
        LongConsumer hold = bytes -> {
            heldBytes[0] = Math.max(heldBytes[0], Math.max(SEARCH_BYTES, COPIES * bytes));
            memory.resize(heldBytes[0]);
        };
        if (!reader.isEmpty()) {
            hold.accept(0);
        }
        HistoryReader.Answer answer = reader.find(question, chunk -> {
            hold.accept(chunk.itemBytes());
            return copies.require(shard).chunks().readNow(chunk);
        });
        List<Step> steps = new ArrayList<>();
        long bytes = 0;
        for (HistoryReader.Step step : answer.steps()) {
            long more = bytesOf(step);
            bytes += more;
            if (search.withholds() && bytes > search.mostBytes()) {
                Place place = step.place();
                Place before = new Place(place.time(), place.step() - 1);
                return new Found(
                        true,
                        steps,
                        before,
                        reader.newestTime(),
                        settings,
                        new Withheld(place, more),
                        reader.hasEnded());
            }
            hold.accept(bytes);
            steps.add(new Step(step.place(), step.epochMillis(), entries(step.operations())));
        }
        return new Found(true, steps, answer.reached(), reader.newestTime(), settings, null, reader.hasEnded());
    }

    /** As {@link #entries} would have them, but that opaque bytes take a third more. */
    private static long bytesOf(HistoryReader.Step step) {
        long valueBytes = 0;
        long otherBytes = 0;
        for (Operation operation : step.operations()) {
            valueBytes += operation.value().size();
            otherBytes += Queries.BYTES_AROUND_AN_ITEM
                    + operation.end().length()
                    + operation.client().length();
        }
        return otherBytes + Math.min(valueBytes, MOST_STEP_BYTES);
    }

    private static Predicate<Operation> filter(@Nullable Visible visible) {
        if (visible == null) {
            return _ -> true;
        }
        List<Wildcard> clients = visible.clients().stream().map(Wildcard::new).toList();
        Patterns patterns = visible.patterns();
        Predicate<String> puts = patterns == null ? _ -> false : patterns.ports(patterns.puts());
        Predicate<String> takes = patterns == null ? _ -> false : patterns.ports(patterns.takes());
        return operation -> switch (operation.kind()) {
                    case PUT -> visible.putPorts().contains(operation.end()) || puts.test(operation.end());
                    case TAKE -> visible.takePorts().contains(operation.end()) || takes.test(operation.end());
                    case ASIDE -> false;
                }
                && clients.stream().anyMatch(own -> own.matches(operation.client()));
    }

    private static List<Entry> entries(List<Operation> operations) {
        List<Entry> entries = new ArrayList<>(operations.size());
        IdentityHashMap<Value, Queries.Item> texts = new IdentityHashMap<>();
        long bytes = 0;
        for (Operation operation : operations) {
            bytes += operation.value().size();
            Queries.Item value =
                    bytes > MOST_STEP_BYTES ? null : texts.computeIfAbsent(operation.value(), Queries.Item::of);
            entries.add(new Entry(operation.kind(), operation.end(), operation.client(), operation.seq(), value));
        }
        return entries;
    }
}
