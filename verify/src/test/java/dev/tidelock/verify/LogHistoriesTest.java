package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tidelock.model.Connector;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.LogModel;
import dev.tidelock.verify.reference.ConnectorBuilder;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The history checker and the reference, on a log of three items that keeps each for a second. */
class LogHistoriesTest {
    private static final Primitive.Log LOG = new Primitive.Log(1000, 3);
    private static final Connector CONNECTOR =
            new ConnectorBuilder().add(LOG, "in", "out").ports("in", "out");
    private static final List<String> FILTERS = List.of("", "value % 2 == 0", "6 / (value % 3) > 3");
    private static final long SECOND = 1_000_000_000;

    /** Notes operations that follow each other. The name {@code t} is a throwaway. */
    private static final class Script {
        final HistoryChecker checker = new HistoryChecker(Map.of("c", CONNECTOR)).fresh(true);
        private final Multiset<String> seqs = HashMultiset.create();
        private long nowNs;

        Script() {
            checker.add(new SubscriberNote.Throwaway("c/out", "t"));
        }

        void operate(Operation operation, String client, @Nullable Value value, String refusal) {
            nowNs += 1000;
            long seq = seqs.add(client, 1) + 1L;
            String port = operation == Operation.PUT ? "c/in" : "c/out";
            checker.add(new Call(
                    operation,
                    port,
                    client,
                    seq,
                    value,
                    nowNs,
                    nowNs + 1,
                    value == null ? Outcome.REFUSED : Outcome.COMPLETED,
                    value == null ? null : "s" + nowNs));
            checker.add(new SubscriberNote.Refusal(port, client, seq, refusal));
        }

        void seek(String client, String to, String where, long offset) {
            nowNs += 1000;
            checker.add(new SubscriberNote.Seek(
                    "c/out", client, seqs.count(client) + 1L, to, where, offset, nowNs, nowNs + 1));
        }
    }

    /**
     * {@code +V} puts. {@code a=O:V} takes offset O, at a time of O ms unless {@code @MS} follows. {@code a>TO:O} seeks, with a filter for even
     * items after a {@code !}. {@code a?F-L} is told that it missed those, and {@code a#O} that its filter failed.
     */
    @ParameterizedTest
    @CsvSource({
        "+1 +2 a=0:1 b=0:1 a=1:2 b=1:2,",
        "+1 +2 a=0:1 a=1:2 a>0:0 a=0:1 a=1:2,",
        "+1 +2 +4 a>oldest:0! a=1:2 a=2:4 b=0:1 b=1:2 b=2:4,",
        "+1 wait +2 a=1:2,",
        "+1 t=0:1 +2 wait t?1-1 t?1-1,",
        "+1 +2 a=0:1 a=0:1, DOUBLED",
        "+1 +2 +3 a=0:1 a=2:3, LOST",
        "+1 +2 a=0:1 a=1:2 b=0:1, LOST",
        "+1 +2 a=0:1, LOST",
        "+1 +2 +4 a>oldest:0! a=2:4 b=0:1 b=1:2 b=2:4, LOST",
        "+1 a=0:1 +2 wait a?1-1, LOST",
        "+1 +2 a>oldest:0! a=0:1 a=1:2, INVENTED",
        "+1 a=0:1 a=1:7, INVENTED",
        "+1 +2 a=0:2 a=1:1, REORDERED",
        "+1 +2 a=0:1@5 a=1:2@4, REORDERED",
        "+1 a=0:1 b=0:1@9, CORRUPTED",
        "+1 +2 a=1:2, NOT_ALLOWED",
        "+1 t=0:1 +2 t?1-1, NOT_ALLOWED",
        "+1 a=0:1 b>newest:0 b=0:1, NOT_ALLOWED",
        "+1 +2 a=0:1 a=1:2 b>0:1 b=1:2, NOT_ALLOWED",
        "+2 a=0:2 b>oldest:0! b#0, NOT_ALLOWED",
        "+1 +2 +3 a=0:1 a=1:2 a=2:3 wait +4 a=3:4 b=0:1 b=1:2 b=2:3 b=3:4, OVERFULL"
    })
    void aHistoryIsJudged(String history, Violation.@Nullable Kind expected) {
        Script script = new Script();
        for (String word : Splitter.on(' ').split(history)) {
            String client = word.substring(0, 1);
            List<String> parts = Splitter.onPattern("[-:@!]").splitToList(word.substring(2));
            if (word.equals("wait")) {
                script.nowNs += SECOND;
            } else if (client.equals("+")) {
                script.operate(Operation.PUT, "writer", Value.json(word.substring(1)), "");
            } else if (word.charAt(1) == '=') {
                long offset = Long.parseLong(parts.getFirst());
                long millis = parts.size() > 2 ? Long.parseLong(parts.get(2)) : offset;
                script.operate(Operation.TAKE, client, LogItems.wrap(offset, millis, Value.json(parts.get(1))), "");
            } else if (word.charAt(1) == '>') {
                script.seek(client, parts.getFirst(), FILTERS.get(parts.size() - 2), Long.parseLong(parts.get(1)));
            } else {
                String reason = word.charAt(1) == '#'
                        ? "the filter failed at offset %s: no"
                        : "missed offsets %s to %s, which are gone";
                script.operate(Operation.TAKE, client, null, reason.formatted(parts.toArray()));
            }
        }
        Findings findings = script.checker.drained(true).check();
        assertThat(findings.undecided()).isEmpty();
        assertThat(findings.violations().stream().map(Violation::kind).distinct())
                .as("%s", findings.violations())
                .containsExactlyElementsOf(expected == null ? List.of() : List.of(expected));
    }

    @Test
    void theCheckerAcceptsWhatTheReferenceDoes() {
        Multiset<String> events = HashMultiset.create();
        for (int seed = 0; seed < 200; seed++) {
            Script script = new Script();
            walk(new Random(seed), script, events);
            assertThat(script.checker.check().violations()).as("seed %s", seed).isEmpty();
        }
        assertThat(events.elementSet()).containsExactlyInAnyOrder("put", "full", "take", "refusal", "seek", "drop");
    }

    private static void walk(Random random, Script script, Multiset<String> events) {
        Reference reference = new Reference(CONNECTOR);
        LogModel model = new LogModel(LOG);
        State state = reference.initial();
        for (int move = 0; move < 80; move++) {
            String client = List.of("a", "b", "t").get(random.nextInt(3));
            SortedMap<Long, KeyedModel.Entry> held = state.entries(0);
            int kind = random.nextInt(10);
            if (kind < 3) {
                Value item = Value.json("" + move);
                List<Step> steps = reference.steps(state, List.of(Request.put("in", "writer", item)));
                events.add(steps.isEmpty() ? "full" : "put");
                if (!steps.isEmpty()) {
                    script.operate(Operation.PUT, "writer", item, "");
                    state = steps.getFirst().next();
                }
            } else if (kind < 5) {
                script.nowNs += SECOND;
                while (!reference.timeouts(state).isEmpty()) {
                    state = reference.timeouts(state).getFirst();
                    events.add("drop");
                }
            } else if (kind == 5 && !client.equals("t")) {
                long offset = random.nextLong(LogModel.next(held) + 1);
                String where = FILTERS.get(random.nextInt(FILTERS.size()));
                Optional<KeyedModel.Change> change = model.seek(held, client, offset, where);
                if (change.isPresent()) {
                    events.add("seek");
                    script.seek(client, "" + offset, where, offset);
                    state = state.changed(0, List.of(change.get()));
                }
            } else {
                state = take(reference, model, state, client, script, events);
            }
        }
    }

    private static State take(
            Reference reference, LogModel model, State state, String client, Script script, Multiset<String> events) {
        List<Step> steps = reference.steps(state, List.of(Request.take("out", client)));
        if (!steps.isEmpty()) {
            events.add("take");
            script.operate(
                    Operation.TAKE,
                    client,
                    Iterables.getOnlyElement(steps.getFirst().served().values()),
                    "");
            return steps.getFirst().next();
        }
        Optional<LogModel.Refusal> refusal = model.refusal(state.entries(0), client);
        refusal.ifPresent(_ -> events.add("refusal"));
        script.operate(
                Operation.TAKE,
                client,
                null,
                refusal.map(LogModel.Refusal::reason).orElse("timeout"));
        return state.changed(
                0,
                List.of(refusal.map(LogModel.Refusal::change)
                        .orElseGet(() -> model.await(state.entries(0), client, client.equals("t")))));
    }
}
