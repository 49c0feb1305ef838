package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.RandomConnectors;
import dev.tidelock.verify.reference.RandomConnectors.Feature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Set the property {@code seeds} to run more. */
class RandomHistoriesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 1000);
    private static final int EVENTS = 80;
    private static final Set<Feature> CARRYING =
            EnumSet.complementOf(EnumSet.of(Feature.TRANSFORMER, Feature.RULES, Feature.SPOUT));

    private static Value number(long number) {
        return Value.json(Long.toString(number));
    }

    private static Findings check(Connector connector, List<Call> calls, boolean drained) {
        HistoryChecker checker = new HistoryChecker(Map.of("c", connector))
                .arrivalBound(Duration.ofNanos(ReferenceRun.DELAY_NS))
                .fresh(true)
                .drained(drained);
        calls.forEach(checker::add);
        return checker.check();
    }

    private static void assertNoAlarms(LongFunction<Findings> run) {
        long undecided = LongStream.range(0, SEEDS)
                .parallel()
                .filter(seed -> {
                    Findings findings = run.apply(seed);
                    assertThat(findings.violations()).as("seed %d", seed).isEmpty();
                    return findings.undecided().stream().anyMatch(why -> !why.contains("out of reach"));
                })
                .count();
        System.out.println(undecided + " of " + SEEDS + " undecided");
        assertThat(undecided).isLessThanOrEqualTo(SEEDS / 100);
    }

    @Test
    void rightHistoriesAreExplained() {
        assertNoAlarms(seed -> {
            Connector connector = RandomConnectors.generate(seed);
            LongFunction<Value> values = count -> number(seed % 4 == 0 ? count % 3 : count);
            return check(connector, new ReferenceRun(connector, seed, seed % 3 == 0, values).run(EVENTS), false);
        });
    }

    /** In this run two moves fire at one instant, and in either order the first would take away the second's reason. */
    @Test
    void movesThatNeedToBeSimultaneousAreExplained() {
        Connector connector = RandomConnectors.generate(19280);
        List<Call> calls = new ReferenceRun(connector, 19280, false, count -> number(count % 3)).run(EVENTS);
        assertThat(check(connector, calls, false).clean()).isTrue();
    }

    /** With fields, filters have known verdicts, so this is also where the live checker's routes are put to the test. */
    @Test
    void drainedHistoriesOfRecordsLoseNothing() {
        assertNoAlarms(seed -> {
            Connector connector = onField(RandomConnectors.generate(seed, 8, CARRYING));
            List<Call> calls = new ReferenceRun(connector, seed, false, count -> Value.json("{\"n\":" + count + "}"))
                    .runAndDrain(EVENTS);
            return check(connector, calls == null ? List.of() : calls, true);
        });
    }

    @Test
    void drainedHistoriesOfAnyConnectorAndValuesAreExplained() {
        assertNoAlarms(seed -> {
            Connector connector = RandomConnectors.generate(seed);
            LongFunction<Value> values = count -> number(seed % 4 == 0 ? count % 3 : count);
            List<Call> calls = new ReferenceRun(connector, seed, false, values).runAndDrain(EVENTS);
            List<Call> seen = (calls == null ? List.<Call>of() : calls)
                    .stream()
                            .map(call -> seed % 3 == 0 && call.op() == Operation.PUT && call.seq() % 5 == 0
                                    ? Calls.unanswered(call)
                                    : call)
                            .toList();
            return check(connector, seen, true);
        });
    }

    @Test
    void theLiveCheckerAcceptsRightRunsOfAnyConnector() {
        assertNoAlarms(seed -> {
            Connector connector = RandomConnectors.generate(seed);
            // No generated expression turns one of these items into another.
            List<Call> calls =
                    new ReferenceRun(connector, seed, false, count -> number(1000 + count)).runAndDrain(EVENTS);
            return checkLive(connector, calls == null ? List.of() : calls);
        });
    }

    private static Findings checkLive(Connector connector, List<Call> calls) {
        LiveChecker checker = new LiveChecker("c", connector);
        Map<String, LiveChecker.Writer> writers = new HashMap<>();
        Map<String, LiveChecker.Reader> readers = new HashMap<>();
        Map<Value, Long> ids = new HashMap<>();
        for (Call call : calls.stream()
                .sorted(Comparator.comparing(Call::op).thenComparingLong(Call::seq))
                .toList()) {
            String port = call.port().substring("c/".length());
            long step = LiveChecker.stepKey(String.valueOf(call.step()));
            if (call.op() == Operation.PUT) {
                LiveChecker.Writer writer = writers.computeIfAbsent(
                        port + call.client(), name -> checker.writer(port, name, writers.size()));
                long id = writer.nextId(writer.kind(Value.NULL));
                ids.put(call.value(), id);
                writer.put(call.seq(), id, call.outcome(), step, call.sentNs(), call.answeredNs());
                continue;
            }
            LiveChecker.Reader reader =
                    readers.computeIfAbsent(port + call.client(), name -> checker.reader(port, name));
            if (call.outcome() == Outcome.COMPLETED) {
                long id = ids.getOrDefault(call.value(), LiveChecker.FOREIGN);
                reader.took(call.seq(), id, true, step, call.sentNs(), call.answeredNs());
            }
        }
        return checker.finish(true);
    }

    private static Connector onField(Connector connector) {
        List<Connector.Channel> channels = connector.channels().stream()
                .map(channel -> channel.primitive() instanceof Primitive.Filter filter
                        ? new Connector.Channel(
                                new Primitive.Filter(filter.expression().replace("value", "value.n")),
                                channel.inputs(),
                                channel.outputs(),
                                channel.origin())
                        : channel)
                .toList();
        return new Connector(connector.nodes(), connector.ports(), channels);
    }

    @Test
    void aValueThatNothingMakesIsNeverExplained() {
        long tried = LongStream.range(0, SEEDS / 4)
                .parallel()
                .filter(seed -> {
                    Connector connector = RandomConnectors.generate(seed);
                    List<Call> calls = new ArrayList<>(
                            new ReferenceRun(connector, seed, false, RandomHistoriesTest::number).run(EVENTS));
                    for (Call call : calls) {
                        if (call.op() == Operation.TAKE && call.outcome() == Outcome.COMPLETED) {
                            calls.set(calls.indexOf(call), Calls.withValue(call, Value.json("\"alien\"")));
                            assertThat(check(connector, calls, false).clean())
                                    .as("seed %d", seed)
                                    .isFalse();
                            return true;
                        }
                    }
                    return false;
                })
                .count();
        assertThat(tried).isGreaterThan(SEEDS / 8);
    }
}
