package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.reference.ConnectorBuilder;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The history checker and the reference, on delays, joins and jobs of one second. */
class KeyedHistoriesTest {
    private static final Connector DELAY =
            new ConnectorBuilder().add(new Primitive.Delay(1000, 2), "a", "out").ports("a", "out");
    private static final Connector JOIN = new ConnectorBuilder()
            .add(new Primitive.Join("value % 2", 1000, 2, 2), "a b", "out late")
            .ports("a b", "out late");
    private static final Connector BUFFERED_JOIN = new ConnectorBuilder()
            .add(new Primitive.Join("value % 2", 1000, 1, 2), "a b", "group late")
            .fifo(1, "group", "out")
            .ports("a b", "out late");
    private static final Connector JOBS = new ConnectorBuilder()
            .add(new Primitive.Jobs("value % 2", 1000, 2, 3), "a result", "work out failed")
            .ports("a result", "work out failed");

    private static final Connector BUFFERED_JOBS = new ConnectorBuilder()
            .add(new Primitive.Jobs("", 1000, 2, 3), "a result", "w out failed")
            .fifo(9, "w", "y")
            .add(new Primitive.Transformer("value"), "y", "work")
            .ports("a result", "work out failed");

    private static final Connector CANCELLABLE_JOBS = new ConnectorBuilder()
            .add(new Primitive.Jobs("value % 2", 1000, 2, 3, true), "a result b", "work out failed gone")
            .ports("a result b", "work out failed gone");

    /** Operations are {@code PORT=VALUE}, one after the other, and {@code wait} lets a second pass. A take at {@code work!} confirms. */
    private static Findings check(Connector connector, String history) {
        HistoryChecker checker = new HistoryChecker(Map.of("c", connector)).fresh(true);
        Multiset<String> seqs = HashMultiset.create();
        long nowNs = 0;
        for (String word : Splitter.on(' ').split(history)) {
            nowNs += word.equals("wait") ? 1_000_000_000 : 1000;
            if (!word.equals("wait")) {
                String[] parts = word.split("=", 2);
                String value = parts[1].replaceAll("T(\\d)(-0)?", "'ticket':'0-000000000000000$1$2'")
                        .replace('\'', '"');
                Operation operation = Set.of("a", "b", "result").contains(parts[0]) ? Operation.PUT : Operation.TAKE;
                String port = parts[0].replace("!", "");
                checker.add(new Call(
                        operation,
                        "c/" + port,
                        "x",
                        seqs.add(port, 1) + 1L,
                        Value.json(value),
                        nowNs,
                        nowNs + 1,
                        Outcome.COMPLETED,
                        "" + nowNs,
                        parts[0].endsWith("!"),
                        Call.NEVER,
                        0));
            }
        }
        return checker.check();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            delay | true  | a=1 a=2 wait out=1 a=3 out=2
            delay | false | a=1 out=1
            delay | false | a=1 a=2 a=3
            join  | true  | a=1 a=3 b=5 out={'key':1,'items':[1,5]} b=2 wait late={'key':1,'items':[3,null]}
            join  | true  | a=1 wait a=3 b=5 out={'key':1,'items':[3,5]}
            join  | false | a=1 a=3 b=5 out={'key':1,'items':[3,5]}
            join  | false | a=1 a=3 b=2
            join  | false | a=1 late={'key':1,'items':[1,null]}
            jobs  | true  | a=1 a=3 a=2 work={T1,'attempt':1,'job':1} work={T2,'attempt':1,'job':2} result={T2,'value':0} out={'job':2,'value':0}
            jobs  | true  | a=1 work={T1,'attempt':1,'job':1} wait work={T2,'attempt':2,'job':1} result={T2,'error':7} failed={'job':1,'errors':['lease\\u0020expired',7]}
            jobs  | false | a=1 a=3 work={T1,'attempt':1,'job':1} work={T2,'attempt':1,'job':3}
            jobs  | false | a=1 work={T1,'attempt':1,'job':1} work={T2,'attempt':2,'job':1}
            jobs  | false | a=1 work={T1,'attempt':1,'job':1} wait work={T2,'attempt':2,'job':1} result={T1,'value':0} out={'job':1,'value':0}
            jobs  | false | a=1 work={T1,'attempt':1,'job':1} result={T1,'error':0,'retryMs':5} work={T2,'attempt':2,'job':1}
            jobs  | true  | a=1 work!={T1,'attempt':1,'job':1} wait work!={T2,'attempt':2,'job':1} wait work!={T3,'attempt':2,'job':1} result={T3,'value':0} out={'job':1,'value':0}
            jobs  | true  | a=1 work!={T1,'attempt':1,'job':1} wait work!={T2,'attempt':2,'job':1} result={T2-0,'extend':true} wait work!={T3,'attempt':2,'job':1}
            jobs  | true  | a=1 work!={T1,'attempt':1,'job':1} wait work!={T2,'attempt':2,'job':1} result={T2,'extend':true} wait failed={'job':1,'errors':['lease\\u0020expired','lease\\u0020expired']}
            jobs  | false | a=1 work!={T1,'attempt':1,'job':1} wait work!={T2,'attempt':2,'job':1} wait failed={'job':1,'errors':['lease\\u0020expired','lease\\u0020expired']}
            jobs  | false | a=1 work!={T1,'attempt':1,'job':1} wait work!={T2,'attempt':2,'job':1} result={T2,'extend':true} wait work!={T3,'attempt':2,'job':1}
            """)
    void aHistoryIsJudged(String kind, boolean allowed, String history) {
        Findings findings = check(kind.equals("delay") ? DELAY : kind.equals("join") ? JOIN : JOBS, history);
        assertThat(findings.undecided()).isEmpty();
        assertThat(findings.violations().isEmpty()).as("%s", findings).isEqualTo(allowed);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | a=1 work!={T1,'attempt':1,'job':1} wait wait wait work!={T2,'attempt':2,'job':1} result={T2,'value':0} out={'job':1,'value':0}
            true  | a=1 work!={T1,'attempt':1,'job':1} wait wait work!={T2,'attempt':2,'job':1} wait work!={T3,'attempt':2,'job':1}
            true  | a=1 wait wait failed={'job':1,'errors':['lease\\u0020expired','lease\\u0020expired']} work={T1,'attempt':1,'job':1} work={T2,'attempt':2,'job':1}
            false | a=1 work!={T1,'attempt':1,'job':1} wait wait failed={'job':1,'errors':['lease\\u0020expired','lease\\u0020expired']} work!={T2,'attempt':2,'job':1}
            """)
    void soIsOneOfJobsWithABufferBeforeTheirWorkers(boolean allowed, String history) {
        Findings findings = check(BUFFERED_JOBS, history);

        assertThat(findings.undecided()).isEmpty();
        assertThat(findings.violations().isEmpty()).as("%s", findings).isEqualTo(allowed);
    }

    /** Requests come at {@code a} and wait in a bag, and resources come at {@code b}. The port {@code result} removes one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | b=1 b=5 b=7 a=3 out=5 a=0 out=1
            false | b=1 b=5 b=7 a=3 out=7
            false | b=1 a=3 out=1
            false | b=5 a=3 a=3 out=5 out=5
            true  | b=5 a=3 a=3 out=5 b=5 out=5
            false | b=5 b=5
            true  | b=2 a=9 a=1 out=2 b=9 out=9
            false | b=2 b=9 a=9 a=1 out=2
            true  | b=5 b=7 result=5 result=6 a=3 out=7
            false | b=5 result=5 a=3 out=5
            false | b=1 b=2 b=3 b=4
            """)
    void soIsOneOfAPoolBehindABag(boolean allowed, String history) {
        var pool = new Primitive.Pool("value", "b >= a", 3);
        Findings findings = check(
                new ConnectorBuilder()
                        .add(new Primitive.Bag("", 9), "a", "ask")
                        .add(pool, "b result", "held")
                        .add(pool.picker(), "ask held", "out")
                        .ports("a b result", "out"),
                history);

        assertThat(findings.undecided()).isEmpty();
        assertThat(findings.violations().isEmpty()).as("%s", findings).isEqualTo(allowed);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | b=5 b=5 b=7 a=0 out=5 a=0 out=7
            false | b=5 b=7 a=0 out=7
            """)
    void aPoolSetsAsideOnlyAnIdThatItHolds(boolean allowed, String history) {
        var pool = new Primitive.Pool("value", "true", 3);
        Findings findings = check(
                new ConnectorBuilder()
                        .add(new Primitive.Bag("", 9), "a", "ask")
                        .fifo(9, "b", "add")
                        .add(pool, "add result", "held")
                        .add(pool.picker(), "ask held", "out")
                        .ports("a b result", "out"),
                history);

        assertThat(findings.violations().isEmpty()).as("%s", findings).isEqualTo(allowed);
    }

    /** The join has one place, and so has the buffer behind it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | a=1 b=3 a=5 b=7 out={'key':1,'items':[1,3]} a=9 out={'key':1,'items':[5,7]}
            false | a=1 b=3 a=5 b=7 a=9
            false | a=1 b=3 a=5 b=7 out={'key':1,'items':[5,7]} out={'key':1,'items':[1,3]}
            false | a=1 b=3 a=5 b=7 out={'key':1,'items':[1,7]} out={'key':1,'items':[5,3]}
            false | a=1 b=3 out={'key':1,'items':[1,3]} out={'key':1,'items':[1,3]}
            false | a=1 wait late={'key':1,'items':[1,null]} b=3 out={'key':1,'items':[1,3]}
            """)
    void soIsOneOfAJoinWithABufferBehindIt(boolean allowed, String history) {
        Findings findings = check(BUFFERED_JOIN, history);

        assertThat(findings.undecided()).isEmpty();
        assertThat(findings.violations().isEmpty()).as("%s", findings).isEqualTo(allowed);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            false | b=1 a=3
            false | b=1 a=3 result={T1,'extend':true}
            true  | b=1 a=3 result={T1,'error':0}
            true  | b=1 a=3 wait
            """)
    void aKeysNextJobWaitsForItsCancelledAttempt(boolean allowed, String between) {
        Findings findings = check(
                CANCELLABLE_JOBS, "a=1 work={T1,'attempt':1,'job':1} " + between + " work={T2,'attempt':1,'job':3}");

        assertThat(findings.violations().isEmpty()).as("%s", findings).isEqualTo(allowed);
    }

    @Test
    void theReferenceSparesARetryThatAConfirmingTakeHasGot() {
        Reference reference = new Reference(JOBS);
        List<Request> take = List.of(Request.take("work", "x"));
        State state = reference
                .steps(reference.initial(), List.of(Request.put("a", "x", Value.json("1"))))
                .getFirst()
                .next();
        state = reference
                .timeouts(reference.steps(state, take).getFirst().next())
                .getFirst();
        State retried = reference.steps(state, take).getFirst().next();
        Set<Value> ticket = Set.of(KeyedModel.Tickets.MADE_UP.of(0, Value.json("1"), 2, 0));

        assertThat(reference.steps(reference.timeouts(retried).getFirst(), take))
                .isEmpty();
        assertThat(reference.steps(reference.timeouts(retried, ticket).getFirst(), take))
                .hasSize(1);
    }

    @Test
    void theReferenceGivesAnItemOnlyAfterATimeout() {
        for (Connector connector : List.of(DELAY, JOIN)) {
            Reference reference = new Reference(connector);
            List<Request> take = List.of(new Request(connector.ports().getLast().name(), "x", null));
            State held = reference
                    .steps(reference.initial(), List.of(new Request("a", "x", Value.json("1"))))
                    .getFirst()
                    .next();
            assertThat(reference.steps(held, take)).isEmpty();
            assertThat(reference.steps(reference.timeouts(held).getFirst(), take))
                    .extracting(Step::next)
                    .containsExactly(reference.initial());
        }
    }
}
