package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.HistoryReader.Answer;
import dev.tidelock.engine.HistoryReader.Operation;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.engine.HistoryReader.Question;
import dev.tidelock.engine.HistoryReader.Step;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import dev.tidelock.verify.meaning.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the history that a connector has recorded to what its clients sent and got. All simulated servers have the true time of day. */
final class HistoryOracle {
    /** Items are bare numbers, so only those that a stamp, a log or a jobs has wrapped have a key. */
    static final String KEY = "value";

    private static final long PATIENCE_NANOS = 5_000 * Clock.MILLISECOND;
    private static final int SEARCHES = 5;

    private record Seq(String client, long seq) {}

    private final World world;
    private final SplittableRandom random;
    private final long keepMillis;

    /** A step from before this time may have been trimmed. */
    private long mayBeTrimmedMillis;

    /** One from before this must have been. */
    private long trimmedMillis;

    HistoryOracle(World world, Recording recording, SplittableRandom random) {
        this.world = world;
        this.random = random;
        this.keepMillis = recording.keepMs();
    }

    /** Has an operator trim the history at some moment, up to a time that has passed by then. */
    void trimWithin(long nanos) {
        world.clock.after(random.nextLong(nanos), () -> {
            long millis = random.nextLong(1 + nowMillis());
            long deployment = world.operator.deployment();
            mayBeTrimmedMillis = Math.max(mayBeTrimmedMillis, millis);
            world.operator.<Boolean>order(
                    world.operator.plan().parts(),
                    (admin, part, answer) -> admin.trimHistory(part.deployment(), millis, answer),
                    trimmed -> {
                        if (!trimmed.contains(false) && deployment == world.operator.deployment()) {
                            trimmedMillis = Math.max(trimmedMillis, millis);
                            world.count("history is trimmed");
                        }
                    });
        });
    }

    /** In a cluster that has healed. */
    void check() {
        List<Call> calls = List.copyOf(world.history);
        List<HistoryReader> parts = readers();
        List<Step> steps = find(parts, List.of(), null);
        Map<Seq, Step> recorded = checkNothingIsInvented(steps);
        checkNothingIsMissing(calls, recorded);
        checkLetters(steps);
        for (int search = 0; search < SEARCHES && !steps.isEmpty(); search++) {
            checkSearches(parts, steps, steps.get(random.nextInt(steps.size())));
        }
    }

    /** With no further step, all go within a small part of their time after it is over. */
    void checkExpiry() {
        long sinceMillis = nowMillis();
        world.clock.runFor(TimeUnit.MILLISECONDS.toNanos(keepMillis + keepMillis / 4 + 1000));
        List<Step> left = find(readers(), List.of(), null);
        checkState(left.stream().allMatch(step -> step.epochMillis() >= sinceMillis), "%s outstay", left);
        world.count("history has expired");
    }

    private Map<Seq, Step> checkNothingIsInvented(List<Step> steps) {
        ListMultimap<Seq, Call> calls = Multimaps.index(world.history, call -> new Seq(call.client(), call.seq()));
        Map<Seq, Step> recorded = new HashMap<>();
        Map<String, Long> lastSeqs = new HashMap<>();
        Set<Long> ids = new HashSet<>();
        for (Step step : steps) {
            checkState(ids.add(step.place().step()), "%s is recorded twice", step);
            checkState(step.epochMillis() >= trimmedMillis, "%s has outlived a trim", step);
            for (Operation operation : step.operations()) {
                if (operation.kind() != Completion.Kind.ASIDE) {
                    Seq seq = new Seq(operation.client(), operation.seq());
                    checkState(recorded.put(seq, step) == null, "%s is recorded twice", operation);
                    Long last = lastSeqs.put(seq.client, seq.seq);
                    checkState(last == null || last < seq.seq, "%s is recorded after seq %s", operation, last);
                    checkAgainstCalls(step, operation, calls.get(seq));
                    world.count("operation is recorded");
                }
            }
        }
        return recorded;
    }

    private void checkAgainstCalls(Step step, Operation operation, List<Call> calls) {
        Auditor.Settlement saved = world.auditor.settlement(operation.client(), operation.seq());
        checkState(
                saved != null
                        && saved.refusal() == null
                        && saved.step() == step.place().step(),
                "%s is recorded, but the logs have %s",
                step,
                saved);
        long millis = step.epochMillis();
        boolean isPut = operation.kind() == Completion.Kind.PUT;
        // The auditor has settled the calls that lost their answers, and those that nobody heard of may be gone.
        checkState(
                isPut
                        ? calls.stream().anyMatch(call -> operation.value().equals(call.value()))
                        : operation.value().equals(saved.value()),
                "%s has a value that is none of %s",
                operation,
                calls);
        for (Call call : calls) {
            checkState(
                    call.outcome() != Outcome.COMPLETED
                            || (call.port().equals(World.NAME + "/" + operation.end())
                                    && call.op().name().equals(operation.kind().name())
                                    && Long.toHexString(step.place().step()).equals(call.step())
                                    && operation.value().equals(call.value())
                                    && millis <= call.answeredNs() / Clock.MILLISECOND),
                    "%s is recorded for %s",
                    step,
                    call);
        }
        checkState(
                calls.isEmpty() || calls.stream().anyMatch(call -> call.sentNs() / Clock.MILLISECOND <= millis),
                "%s is dated before %s",
                step,
                calls);
    }

    private void checkNothingIsMissing(List<Call> calls, Map<Seq, Step> recorded) {
        Map<Seq, Long> firstSentNanos = new HashMap<>();
        calls.forEach(call -> firstSentNanos.merge(new Seq(call.client(), call.seq()), call.sentNs(), Math::min));
        long keptFromMillis = Math.max(mayBeTrimmedMillis, nowMillis() - keepMillis);
        for (Call call : calls) {
            Seq seq = new Seq(call.client(), call.seq());
            checkState(
                    call.outcome() != Outcome.COMPLETED
                            || recorded.containsKey(seq)
                            || requireNonNull(firstSentNanos.get(seq)) / Clock.MILLISECOND < keptFromMillis,
                    "the history lacks %s",
                    call);
        }
    }

    /** Each letter that was taken has been set aside before. */
    private void checkLetters(List<Step> steps) {
        Multiset<Value> letters = HashMultiset.create();
        boolean isWhole = mayBeTrimmedMillis == 0 && nowMillis() < keepMillis;
        for (Operation operation :
                steps.stream().flatMap(step -> step.operations().stream()).toList()) {
            if (operation.kind() == Completion.Kind.ASIDE) {
                letters.add(operation.value());
                world.count("letter is recorded");
            } else if (isWhole && operation.end().equals(Connector.DEAD_LETTER)) {
                checkState(letters.remove(operation.value()), "%s was never set aside", operation);
            }
        }
    }

    private void checkSearches(List<HistoryReader> parts, List<Step> all, Step chosen) {
        List<Step> byId = find(parts, List.of(), chosen.place().step());
        checkState(byId.equals(List.of(chosen)), "the search for %s finds %s", chosen, byId);
        BigDecimal key = keyOf(chosen.operations().getLast().value());
        if (key != null) {
            List<Step> expected = all.stream()
                    .filter(step -> step.operations().stream()
                            .anyMatch(each -> Stream.ofNullable(keyOf(each.value()))
                                    .anyMatch(other -> key.compareTo(other) == 0)))
                    .toList();
            List<Step> byKey = find(parts, List.of(key), null);
            checkState(byKey.equals(expected), "key %s finds %s, and not %s", key, byKey, expected);
            world.count("steps are found by key");
        }
    }

    private static @Nullable BigDecimal keyOf(Value value) {
        JsonNode key = value.opaque() ? null : Values.tree(value).get(KEY);
        return key != null && key.isNumber() ? key.decimalValue().stripTrailingZeros() : null;
    }

    private List<HistoryReader> readers() {
        List<HistoryReader> readers = new ArrayList<>();
        world.operator.<HistoryReader>order(
                world.operator.plan().parts(),
                (admin, part, answer) -> admin.history(part.deployment(), reader -> reader.ifPresent(answer)),
                readers::addAll);
        for (long deadlineNanos = world.clock.nanos() + PATIENCE_NANOS; readers.isEmpty(); ) {
            checkState(world.clock.nanos() < deadlineNanos, "a part does not give its history");
            world.clock.runFor(10 * Clock.MILLISECOND);
        }
        return readers;
    }

    /** In pages of random sizes. */
    private List<Step> find(List<HistoryReader> parts, List<Object> keys, @Nullable Long step) {
        List<Step> steps = new ArrayList<>();
        for (HistoryReader part : parts) {
            for (Place after = Place.FIRST; after != null; ) {
                var question = new Question(
                        after,
                        Long.MAX_VALUE,
                        HistoryReader.Period.ANY,
                        KEY,
                        keys,
                        step,
                        Objects::nonNull,
                        random.nextInt(1, 60),
                        random.nextInt(4000));
                Answer answer = part.find(question, world.chunks::read);
                steps.addAll(answer.steps());
                after = answer.reached();
            }
        }
        steps.sort(Comparator.comparing(Step::place));
        return steps;
    }

    private long nowMillis() {
        return world.clock.nanos() / Clock.MILLISECOND;
    }
}
