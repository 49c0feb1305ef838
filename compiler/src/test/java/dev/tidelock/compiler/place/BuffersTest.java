package dev.tidelock.compiler.place;

import static dev.tidelock.compiler.Plans.at;
import static dev.tidelock.compiler.Plans.buffers;
import static dev.tidelock.compiler.Plans.compile;
import static dev.tidelock.compiler.Plans.holding;
import static dev.tidelock.compiler.Plans.plan;
import static dev.tidelock.compiler.Plans.wires;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Plans;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BuffersTest {
    @Test
    void aChainBecomesOneBufferWithTheOldestItemFirst() {
        Plan plan = plan(
                compile("t(a, b) { fifofull<2>(y, z) fifofull<3>(a, x) sync(x, y) fifo<5>(z, w) fifofull<1>(w, b) }"));

        assertThat(buffers(plan))
                .containsExactly(
                        new Buffer("a->b", 8, List.of(Value.json("1"), Value.json("2"), Value.json("3")), 0, 0));
        assertThat(Plans.fragments(plan)).hasSize(2);
    }

    @Test
    void aTapOrAPinElsewhereEndsAChain() {
        String chain = "fifo1(a, x) fifo1(x, y) fifo1(y, b)";

        assertThat(buffers(plan(compile("t(a, b, c) { " + chain + " sync(x, c) }"))))
                .extracting(Buffer::name)
                .containsExactly("a->x", "x->b");
        assertThat(buffers(plan(compile("t(a, b) { " + chain + " }"), at("y", "b"))))
                .extracting(Buffer::name)
                .containsExactly("a->y", "y->b");
        assertThat(buffers(plan(compile("t(a, b) { " + chain + " }"), at("*", "b"))))
                .extracting(Buffer::name)
                .containsExactly("a->b");
    }

    @Test
    void aClosedRingBecomesOneBufferThatFeedsItself() {
        assertThat(buffers(plan(compile("t() { fifofull<1>(x, y) fifo1(y, z) fifo1(z, x) }"))))
                .containsExactly(new Buffer("x->x", 3, List.of(Value.json("1")), 0, 0));
    }

    @Test
    void fusingStopsAtTheLargestCapacity() {
        assertThat(buffers(plan(compile("t(x[0], x[5]) { fifo<400000000>(x[i-1], x[i]) | i : <1..5> }"))))
                .extracting(Buffer::capacity)
                .containsExactly(800_000_000, 800_000_000, 400_000_000);
    }

    @Test
    void aPlainFifoIsSplit() {
        Plan plan = plan(compile("t(a, b) { fifo<4>(a, b) }"), at("a", "a"), at("b", "b"));

        assertThat(plan.parts())
                .hasSize(2)
                .allSatisfy(part -> assertThat(part.buffers()).containsExactly(new Buffer("a->b", 4, List.of(), 0, 1)));
        assertThat(wires(plan)).isZero();
    }

    @Test
    void aFifoThatGivesReasonsStaysWholeWhereTheyAreNeeded() {
        Plan behindLossy = plan(compile("t(a, b) { lossy(a, x) fifo1(x, b) }"), at("a", "a"), at("b", "b"));
        Plan beforePriority =
                plan(compile("t(a, b, c) { fifo1(a, x) prioritymerger(x, c, b) }"), at("a", "a"), at("b", "b"));

        assertThat(buffers(behindLossy)).containsExactly(new Buffer("x->b", 1, List.of(), 0, 0));
        assertThat(buffers(beforePriority)).containsExactly(new Buffer("a->x", 1, List.of(), 1, 1));
        assertThat(List.of(wires(behindLossy), wires(beforePriority))).containsOnly(1L);
    }

    @Test
    void namesSurviveAnEditAndAMove() {
        Plan before = plan(compile("t(a, b) { fifo1(a, b) fifo1(a, b) variable(a, b) }"));
        Plan after = plan(
                compile("t(c, a, b) { fifo1(c, b) variable(a, b) sync(c, a) fifo<9>(a, b) fifo1(a, b) }"),
                at("b", "c"));

        assertThat(stateNames(before)).containsExactlyInAnyOrder("a->b", "a->b~2", "a->b:$m");
        assertThat(stateNames(after)).containsAll(stateNames(before));
    }

    @Test
    void everyFragmentThatMayFailOnAStoredItemCanSendDeadLetters() {
        Plan plan = plan(
                compile("t(a, b) { fifo1(a, x) filter<\"value.ok\">(x, b) }"),
                at("a", "c"),
                at("x", "a"),
                at("b", "b"));

        List<Buffer> letters = buffers(plan).stream()
                .filter(buffer -> buffer.capacity() == 1_000_000_000)
                .toList();
        assertThat(letters)
                .extracting(Buffer::writerShard, Buffer::readerShard)
                .containsExactlyInAnyOrder(tuple(0, 0), tuple(1, 0));
        for (Buffer buffer : letters) {
            assertThat(holding(plan, End.Kind.PUSH, buffer.name()).ends())
                    .contains(new End(End.Kind.PUSH, buffer.name(), End.NO_NODE, false, null));
            assertThat(holding(plan, End.Kind.POP, buffer.name()))
                    .isEqualTo(holding(plan, End.Kind.TAKE, Connector.DEAD_LETTER));
        }
        assertThat(plan.regions()).isEqualTo(2);
        assertThat(plan.fragments()).isEqualTo(3);
    }

    @Test
    void onlyAConnectorWithExpressionsHasTheDeadLetterPort() {
        Plan filtered = plan(compile("t(a, b) { filter<\"value.ok\">(a, b) }"));

        assertThat(filtered.portShards()).containsKey(Connector.DEAD_LETTER);
        assertThat(buffers(filtered)).isEmpty();
        assertThat(plan(compile("t(a, b) { variable(a, b) }")).portShards()).containsOnlyKeys("a", "b");
        assertThat(buffers(plan(compile("t(a?) { #RBA $n = 0; $n' = $n + a }"))))
                .hasSize(1);
    }

    private static Set<String> stateNames(Plan plan) {
        return Plans.fragments(plan).stream()
                .flatMap(fragment -> fragment.ends().stream())
                .filter(end -> !end.kind().port())
                .map(End::name)
                .collect(Collectors.toSet());
    }
}
