package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Definition;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a change makes of the buffers that no put can reach. */
public class TokensTest {
    private static final String PASS = "filter<\"true\">";
    private static final String DEALERS_TURN = "lanes#1/sequencer#1/turn[1]->lanes#1/sequencer#1/turn[2]";

    @Test
    void ringsThatAChangeDoesNotTouchKeepTheirTurnsAndLanes() {
        for (int count : List.of(3, 12, 40)) {
            Definition before = Bequest.define(lanes(count, "sync", "sync"));
            for (String after : List.of(lanes(count, "sync", PASS), lanes(count, PASS, "sync"))) {
                Bequest change = new Bequest(before, List::of, Bequest.define(after));

                assertThat(change.places())
                        .hasSize(3 * count)
                        .allSatisfy((item, place) -> assertThat(place).isEqualTo(item));
                assertThat(change.inheritance.restarts()).isEmpty();
            }
        }
    }

    @Test
    void aRingStartsAfreshOnlyInPlainSightAndWithNoItemsToSteer() {
        String before = lanes(3, "sync", "sync");
        String after = before.replace("sequencer(dealt[1..3])", "sequencer(dealt[1..2])");
        String turn = DEALERS_TURN.replace("turn[2]", "turn[3]").replace("turn[1]", "turn[2]");
        String collector = "lanes#1/sequencer#2/turn[3]->lanes#1/sequencer#2/turn[1]";

        assertThat(Difference.ofItems(Bequest.of(before, after, turn, collector).inheritance))
                .singleElement()
                .asString()
                .startsWith("~ the ring of tokens with buffer lanes#1/sequencer#1/");
        assertThat(Bequest.of(before, after, turn, collector, "lanes#1/dealt[1]->lanes#1/ready[1]")
                        .inheritance
                        .losses())
                .singleElement()
                .asString()
                .contains(
                        "holds 1 item, and a ring of tokens that steers it would start afresh [--keep 'lanes#1/dealt");
    }

    @Test
    void aRingGetsItsNewNumberOfTokens() {
        for (int[] permits : new int[][] {{3, 1}, {1, 3}}) {
            Bequest change = new Bequest(
                    Bequest.define(semaphore(permits[0])),
                    name -> name.equals("back->free") ? Collections.nCopies(permits[0], "permit") : List.of(),
                    Bequest.define(semaphore(permits[1])));

            assertThat(change.inheritance.losses()).isEmpty();
            assertThat(change.contents).isEmpty();
            assertThat(change.inheritance.restarts()).hasSize(1);
        }
    }

    @Test
    void aConstantThatNoPutCanReachGetsItsNewValueAndACounterGoesOn() {
        String source = "source(b!) { #RBA $m = %d; {b} b = $m } main(out) { source(out) }";
        Definition before = Bequest.define(source.formatted(5));
        Definition after = Bequest.define(source.formatted(6));
        Bequest constant = new Bequest(before, name -> name.endsWith("$m") ? List.of("5") : List.of(), after);
        Bequest counter = new Bequest(before, name -> name.endsWith("$m") ? List.of("9") : List.of(), after);

        assertThat(constant.places()).isEmpty();
        assertThat(constant.inheritance.restarts()).hasSize(1);
        assertThat(counter.places()).containsOnlyKeys("9");
    }

    @Test
    void tokensAmongItemsAreNotGuessedAt() {
        String credits = "main(take, give) { for i = 1..%d fifofull<0>(p[i - 1], p[i]) sync(give, p[0])"
                + " syncdrain(take, free) sync(p[%<d], free) }";

        assertThat(Bequest.of(credits.formatted(3), credits.formatted(1), "p[0]->p[3]")
                        .inheritance
                        .losses())
                .containsExactly(
                        "buffer p[0]->p[3] holds 1 item, and would start with 1 item in place of 3 [--keep 'p[0]->p[3]' or --drop 'p[0]->p[3]']");
    }

    @Test
    void aWindowGetsNoNewCreditsWhileItemsHoldTheOldOnes() {
        String window = "main(in, out) { sync(in, a) fifo<5>(a, b) sync(b, out) sync(b, p[0])"
                + " for i = 1..%d fifofull<0>(p[i - 1], p[i]) syncdrain(a, p[%<d]) }";

        assertThat(Bequest.of(window.formatted(3), window.formatted(5), "a->b")
                        .inheritance
                        .losses())
                .singleElement()
                .asString()
                .endsWith("would start afresh, while held items may have its tokens [--keep 'a->b' or --drop 'a->b']");
    }

    @Test
    void itemsStayItemsWhereverTheyCanGetOnceTheirPortIsGone() {
        String open = "main(old, out) { variable(old, a) fifo1(a, b) filter<\"true\">(b, c) fifo1(c, out) }";
        String closed = open.replace("main(old, ", "main(");

        assertThat(Bequest.of(open, closed, "a->b").inheritance.lineage().stranded())
                .containsOnly("a->b", "c->out");
        assertThat(Bequest.of(open, closed, "old->a:$m").inheritance.lineage().stranded())
                .hasSize(3);
        assertThat(Bequest.of(open, closed).inheritance.lineage().stranded()).isEmpty();
    }

    public static String lanes(int count, String first, String last) {
        return """
                lanes(in, out) {
                  %s(in, a) xrouter(a, dealt[1..%3$d]) sequencer(dealt[1..%3$d])
                  for i = 1..%3$d { fifo<4>(dealt[i], ready[i]) sync(ready[i], b) }
                  sequencer(ready[1..%3$d]) %s(b, out)
                }
                main(in, out) { lanes(in, out) }
                """.formatted(first, last, count);
    }

    private static String semaphore(int permits) {
        return """
                main(acquire, release) {
                  fifo<8>(back, p[0]) for i = 1..%d fifofull<"permit">(p[i - 1], p[i]) fifo1(p[%<d], free)
                  syncdrain(acquire, free) fifo<8>(free, back) syncdrain(release, back)
                }
                """.formatted(permits);
    }
}
