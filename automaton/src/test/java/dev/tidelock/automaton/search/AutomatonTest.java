package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.model.End;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

class AutomatonTest {
    static final Primitive SYNC = new Primitive.Sync();
    static final Primitive LOSSY = new Primitive.Lossy();
    static final Primitive DRAIN = new Primitive.SyncDrain();
    static final Primitive ROUTER = new Primitive.Router();
    static final Primitive PRIORITY = new Primitive.PriorityMerger();

    private static final End DEAD_LETTERS = new End(End.Kind.PUSH, "dead", End.NO_NODE, false, null);

    private final Rig rig = new Rig();

    static Primitive variable() {
        return new Primitive.Rules(
                List.of(new Primitive.Cell("cell", null)),
                List.of(
                        new Rule(List.of(0), List.of(), List.of(), List.of(new Rule.Assignment(0, new Term.Input(0)))),
                        new Rule(
                                List.of(), List.of(new Rule.Assignment(0, new Term.Memory(0))), List.of(), List.of())));
    }

    @Test
    void aNodeWaitsForAllItsReaders() {
        rig.add(SYNC, "a", "b").add(SYNC, "a", "c").add(SYNC, "a", "d").ports("a", "b c d");
        assertThat(rig.request("a b").fire()).isEqualTo("idle");
        assertThat(rig.explain("a")).containsExactly("c", "d");
        assertThat(rig.request("c d").fire()).isEqualTo("a b=a c=a d=a");
        assertThat(rig.explain("b")).containsExactlyInAnyOrder("a", "c", "d");
    }

    @Test
    void anItemNotYetPutWaitsForTheReadersBehindItsFilters() {
        rig.add(new Primitive.Filter("value > 0"), "a", "x").add(new Primitive.Filter("value <= 0"), "a", "x");
        rig.add(new Primitive.Filter("value > 5"), "x", "y").add(new Primitive.Filter("value <= 5"), "x", "y");
        rig.add(SYNC, "y", "b").add(SYNC, "y", "c").ports("a", "b c");
        assertThat(rig.explain("a")).containsExactlyInAnyOrder("b", "c");
        assertThat(rig.request("b").explain("a")).containsExactly("c");
        assertThat(rig.request("c").explain("a")).isEmpty();
    }

    @Test
    void aReaderThatAnItemCanDoWithoutIsNoCause() {
        rig.add(new Primitive.Filter("value > 0"), "a", "x").add(new Primitive.Filter("value <= 0"), "a", "x");
        rig.add(ROUTER, "x", "b c").add(LOSSY, "x", "d").ports("a", "b c d");
        assertThat(rig.request("c").explain("a")).isEmpty();
    }

    @Test
    void aReaderWhoseTurnItIsNotIsNoCause() {
        rig.add(ROUTER, "a", "x y").add(SYNC, "x", "b").add(SYNC, "y", "c");
        rig.add(DRAIN, "x turnOfB", "").add(DRAIN, "y turnOfC", "").ports("a turnOfB turnOfC", "b c");
        assertThat(rig.request("a turnOfC").explain("a")).containsExactly("c");
    }

    @Test
    void aWaitingItemThatItsFilterDropsNeedsNoReader() {
        rig.add(new Primitive.Filter("value > 0"), "a", "b").ports("a", "b");
        assertThat(rig.put("a", "0").explain("a")).isEmpty();
    }

    @Test
    void writersAreServedLongestWaitingFirst() {
        rig.add(SYNC, "a", "o").add(SYNC, "b", "o").add(SYNC, "c", "o").ports("a b c", "o");
        assertThat(rig.request("b c a b").fire()).isEqualTo("idle");
        for (String writer : List.of("b", "c", "a", "b")) {
            assertThat(rig.request("o").fire()).isEqualTo(writer + " o=" + writer);
            assertThat(rig.fire()).isEqualTo("idle");
        }
    }

    @Test
    void routerOutputsAreServedLongestWaitingFirst() {
        rig.add(ROUTER, "a", "x y z").ports("a", "x y z").request("y z x y");
        for (String reader : List.of("y", "z", "x", "y")) {
            assertThat(rig.request("a").fire()).isEqualTo("a " + reader + "=a");
        }
        assertThat(rig.request("a").fire()).isEqualTo("idle");
        assertThat(rig.explain("a")).containsExactly("x", "y", "z");
        assertThat(rig.request("z").fire()).isEqualTo("a z=a");
    }

    @Test
    void aReaderThatAnItemMissesLendsNoAgeAndKeepsItsPlace() {
        for (int length : new int[] {0, 100}) {
            Rig desk = new Rig().add(ROUTER, "a", "any m0");
            for (int i = 0; i < length; i++) {
                desk.add(new Primitive.Filter("value > 0"), "m" + i, "m" + (i + 1));
            }
            desk.add(new Primitive.Filter("value < 100"), "m" + length, "small");
            desk.add(new Primitive.Filter("value >= 100"), "m" + length, "large");
            desk.ports("a", "any small large").request("large any small any");
            assertThat(desk.put("a", "1").fire()).isEqualTo("a any=1");
            assertThat(desk.put("a", "2").fire()).isEqualTo("a small=2");
            assertThat(desk.put("a", "300").fire()).isEqualTo("a large=300");
        }
    }

    @Test
    void anOutputThatIsTriedSecondCountsWithItsPresentAge() {
        Rig desk = new Rig().add(ROUTER, "a", "any m0 n");
        for (int i = 0; i < 100; i++) {
            desk.add(new Primitive.Filter("value > 0"), "m" + i, "m" + (i + 1));
        }
        desk.add(SYNC, "m100", "far");
        desk.add(new Primitive.Filter("value < 100"), "n", "small");
        desk.add(new Primitive.Filter("value >= 100"), "n", "large");
        desk.ports("a", "any far small large").request("small far any");
        assertThat(desk.put("a", "100").fire()).isEqualTo("a far=100");
        desk.request("far");
        assertThat(desk.put("a", "200").fire()).isEqualTo("a any=200");
    }

    @Test
    void aStepReliesOnAnUnstableEndOnlyIfItMust() {
        rig.add(LOSSY, "a", "m").add(SYNC, "m", "b").add(SYNC, "m", "c").ports("a", "b c");
        rig.unstable.add("b");
        assertThat(rig.request("a").fire()).isEqualTo("a because c");
        rig.unstable.clear();
        rig.unstable.add("c");
        assertThat(rig.request("a").fire()).isEqualTo("a because b");
        assertThat(rig.request("a b").fire()).isEqualTo("a because c");
    }

    @Test
    void lossyLosesOnlyForACertainReason() {
        rig.add(LOSSY, "a", "b").add(LOSSY, "a", "c").ports("a", "b c");
        assertThat(rig.request("a b").fire()).isEqualTo("a b=a because c");
        assertThat(rig.setCertain("c", false).request("a b").fire()).isEqualTo("idle");
        assertThat(rig.explain("a")).containsExactly("c");
        assertThat(rig.setCertain("c", true).fire()).isEqualTo("a b=a because c");
    }

    @Test
    void aMissingFragmentIsNoReason() {
        rig.add(LOSSY, "a", "b").cut("b", true, 7).ports("a", "");
        assertThat(rig.request("a").fire()).isEqualTo("idle");
        assertThat(rig.explain("a")).containsExactly("shard 7");
    }

    @Test
    void lowWaitsWhileHighCanOrMightFlow() {
        rig.add(PRIORITY, "high low", "o").ports("high low", "o").request("low high o o");
        assertThat(rig.fire()).isEqualTo("high o=high");
        assertThat(rig.setCertain("high", false).fire()).isEqualTo("idle");
        assertThat(rig.setCertain("high", true).fire()).isEqualTo("low o=low because high");
    }

    @Test
    void opposedPrioritiesDoNotWaitForTheRestOfTheirRegion() {
        rig.add(PRIORITY, "a b", "x")
                .add(PRIORITY, "b a", "y")
                .add(SYNC, "x", "o")
                .add(SYNC, "c", "o");
        rig.ports("a b c", "o").request("a b");
        int steps = 0;
        while (rig.request("c o").fire().equals("c o=c")) {
            assertThat(++steps).isLessThan(1000);
        }
        assertThat(rig.step.end(0)).isIn(rig.end("a"), rig.end("b"));
    }

    @Test
    void aLoopMakesNoValue() {
        rig.add(SYNC, "x", "y").add(SYNC, "y", "x").add(SYNC, "x", "b").ports("", "b");
        assertThat(rig.request("b").fire()).isEqualTo("idle");
        assertThat(rig.explain("b")).singleElement().asString().contains("wiring");
    }

    @Test
    void aBlockedItemHidesNoOtherAndStarvesNobody() {
        rig.add(new Primitive.Filter("value > 0"), "a", "x").add(DRAIN, "a x", "");
        rig.add(SYNC, "x", "o").add(SYNC, "b", "o").ports("a b", "o");
        rig.put("a", "0").put("a", "1").put("b", "2").put("a", "3").request("o o o o");
        assertThat(List.of(rig.fire(), rig.fire(), rig.fire(), rig.fire()))
                .containsExactly("a o=1", "b o=2", "a o=3", "idle");
    }

    @Test
    void aVariableGivesItsLatestItemAgainAndAgain() {
        rig.add(variable(), "a", "b").ports("a", "b").request("b b");
        assertThat(rig.fire()).isEqualTo("idle");
        assertThat(rig.put("a", "1").fire()).isEqualTo("a cell=1");
        assertThat(List.of(rig.fire(), rig.fire(), rig.fire())).containsExactly("b=1 cell=1", "b=1 cell=1", "idle");
    }

    @Test
    void guardsCompareNumbersAcrossTypes() {
        Guard isTwo = new Guard.Equal(new Term.Input(0), new Term.Constant(Value.json("[2]")));
        rig.add(
                        new Primitive.Rules(
                                List.of(), List.of(new Rule(List.of(0), List.of(), List.of(isTwo), List.of()))),
                        "a",
                        "")
                .ports("a", "");
        assertThat(rig.put("a", "[3]").fire()).isEqualTo("idle");
        assertThat(rig.put("a", "[2.0]").fire()).isEqualTo("a");
        assertThat(rig.step.choice(0)).isEqualTo(1);
    }

    @Test
    void aSpoutTakesTurnsWithAWriter() {
        rig.add(new Primitive.SyncSpout(), "", "o nowhere").add(SYNC, "a", "o").ports("a", "o");
        rig.request("a a o o o o");
        assertThat(List.of(rig.fire(), rig.fire(), rig.fire(), rig.fire())).contains("a o=a", "o=null");
    }

    @Test
    void aStepThatNobodyCouldSeeDoesNotSpin() {
        rig.add(new Primitive.SyncSpout(), "", "x nowhere").add(LOSSY, "x", "o").ports("", "o");
        assertThat(rig.fire()).isEqualTo("idle");
        assertThat(rig.request("o").fire()).isEqualTo("o=null");
    }

    @Test
    void aFailingExpressionRefusesAPut() {
        rig.add(LOSSY, "a", "x")
                .add(new Primitive.Transformer("value.n + 1"), "x", "b")
                .ports("a", "b");
        assertThat(rig.put("a", "{}").fire()).isEqualTo("a because b");
        assertThat(rig.step.refusal()).isNull();
        assertThat(rig.request("b").put("a", "{}").fire()).isEqualTo("a");
        assertThat(rig.step.refusal()).contains("value.n + 1").contains("'n'");
        assertThat(rig.request(0, new Value(ByteString.copyFromUtf8("{\"n\":1}"), true))
                        .fire())
                .isEqualTo("a");
        assertThat(rig.step.refusal()).contains("opaque");
        assertThat(rig.put("a", "{\"n\":1}").fire()).isEqualTo("a b=2");
        assertThat(rig.step.refusal()).isNull();
    }

    @Test
    void aFailingExpressionMovesAnAcknowledgedItemToTheDeadLetters() {
        rig.add(new Primitive.Filter("value.n > 1"), "a", "x").add(DRAIN, "a x", "");
        rig.ends(End.Kind.POP, "a").addEnd(DEAD_LETTERS);
        assertThat(rig.put("a", "7").fire()).isEqualTo("idle");
        assertThat(rig.request("dead").fire()).isEqualTo("a dead=7");
    }

    @Test
    void aFailingExpressionEmptiesACell() {
        rig.add(variable(), "a", "x").add(new Primitive.Filter("value.n > 1"), "x", "b");
        rig.ports("a", "b").addEnd(DEAD_LETTERS).request("dead");
        assertThat(rig.put("a", "7").fire()).isEqualTo("a cell=7");
        assertThat(rig.fire()).isEqualTo("cell=null dead=7");
    }

    @Test
    void aTransformerWhoseOutputIsShutCondemnsNothing() {
        rig.add(ROUTER, "a", "x y").add(new Primitive.Transformer("value.n"), "x", "z");
        rig.add(new Primitive.Transformer("value"), "z", "b").ports("a", "b y");
        assertThat(rig.put("a", "7").fire()).isEqualTo("idle");
        assertThat(rig.request("y").fire()).isEqualTo("a y=7");
    }

    @Test
    void anExpressionOnAShutBranchCondemnsNothing() {
        rig.add(ROUTER, "a", "x y").add(new Primitive.Filter("value.n > 1"), "x", "b");
        rig.add(PRIORITY, "t u", "v").add(DRAIN, "x v", "").ports("a t", "b y");
        assertThat(rig.request("b y").put("a", "7").fire()).isEqualTo("a y=7");
    }
}
