package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FlagsTest {
    private static final String SCALED =
            "main(in, out) { transformer<\"value * %d\">(in, x) fifo<%d>(x, y) transformer<\"value + %1$d\">(y, out) }";
    private static final String ROW = "main(in, out) { fifo<9>(in, m) fifo<9>(m, out) }";
    private static final String AUDITED = "main(in, out, audit) { fifo<9>(in, m) sync(m, audit) fifo<9>(m, out) }";
    private static final List<String> ITEMS = List.of("1", "2");

    @Test
    void aChangeOnBothSidesIsSettledByEitherFlagThatItsRefusalNames() {
        String before = SCALED.formatted(1, 9);
        String after = SCALED.formatted(2, 9);

        assertThat(change(before, after, Intent.Flagged.NONE).inheritance.losses())
                .singleElement()
                .asString()
                .endsWith("[--keep 'x->y' or --drop 'x->y']");
        assertThat(change(before, after, keep("x->y")).places()).isEqualTo(Map.of("1", "x->y", "2", "x->y"));
        Bequest dropped = change(before, after, drop("x->y"));
        assertThat(dropped.places()).isEmpty();
        assertThat(dropped.inheritance.lineage().dropped()).isEqualTo(2);
    }

    @Test
    void whatDoesNotFitCanOnlyBeDropped() {
        String before = SCALED.formatted(1, 9);
        String after = SCALED.formatted(1, 1);

        assertThat(change(before, after, keep("x->y")).inheritance.losses())
                .singleElement()
                .asString()
                .endsWith("capacity [--drop 'x->y']");
        assertThat(change(before, after, drop("x->y")).places()).isEmpty();
    }

    @Test
    void aBufferWithoutASuccessorIsGivenOne() {
        String before = "main(in, old) { fifo<9>(in, old) }";
        String after = before.replace("old", "fresh");

        assertThat(change(before, after, keep("in->old")).inheritance.losses()).hasSize(1);
        assertThat(change(before, after, keep("in->old=absent")).inheritance.losses())
                .hasSize(1);
        assertThat(change(before, after, keep("in->old=in->fresh")).places()).containsEntry("2", "in->fresh");
    }

    @Test
    void aVariableCanBeDropped() {
        String before = "main(in, out) { variable(in, out) }";
        String after = "main(in, out) { sync(in, out) }";
        String cell = Bequest.holders(Bequest.define(before)).getFirst();

        assertThat(change(before, after, Intent.Flagged.NONE).inheritance.losses())
                .singleElement()
                .asString()
                .contains("--drop '" + cell + "'");
        assertThat(change(before, after, drop(cell)).places()).isEmpty();
    }

    @Test
    void aMisspeltNameIsAnError() {
        String text = SCALED.formatted(1, 9);

        assertThatThrownBy(() -> change(text, text, drop("x->z"))).hasMessageContaining("no buffer or cell 'x->z'");
    }

    @Test
    void aDropEmptiesOnlyTheBufferThatItNames() {
        Bequest change = labelled(AUDITED, ROW, drop("in->m"));

        assertThat(change.places()).containsOnlyKeys("m->out 1", "m->out 2");
        assertThat(change.inheritance.lineage().dropped()).isEqualTo(2);
    }

    @Test
    void keptItemsGoToTheBufferThatIsNamedOrNowhere() {
        assertThat(labelled(ROW, AUDITED, keep("in->out=in->m")).contents).containsOnlyKeys("in->m");
        assertThat(labelled(ROW, AUDITED.replace("<9>(in", "<1>(in"), keep("in->out=in->m"))
                        .inheritance
                        .losses())
                .singleElement()
                .asString()
                .contains("no room");
    }

    @Test
    void theDifferenceSaysWhomTheItemsWillReach() {
        assertThat(Difference.ofItems(
                        labelled(ROW, AUDITED.replace("<9>(m", "<1>(m"), Intent.Flagged.NONE).inheritance))
                .containsExactly("= buffer in->out holds 2 items, of which 1 moves to m->out, for out;"
                        + " and 1 moves to in->m, for out and new ports");
    }

    @Test
    void aFlagSpeaksForNoOtherBufferOfItsRow() {
        String row =
                "main(in, out%s transformer<\"value * %d\">(in, x) fifo<9>(x, m) fifo<9>(m, y) transformer<\"value + %<d\">(y, out) }";
        String before = row.formatted(", audit) { sync(m, audit)", 1);
        String after = row.formatted(") {", 2);

        assertThat(labelled(before, after, keep("x->m")).inheritance.losses())
                .singleElement()
                .asString()
                .endsWith("[--keep 'x->m' --keep 'm->y' or --drop 'x->m' --drop 'm->y']");
        assertThat(labelled(before, after, keep("x->m", "m->y")).places()).hasSize(4);
        assertThat(labelled(before, after, new Intent.Flagged(List.of("x->m"), List.of("m->y")))
                        .places())
                .containsOnlyKeys("x->m 1", "x->m 2");
        assertThatThrownBy(() -> labelled(before, after, drop("x->y")))
                .hasMessageContaining("has the buffers x->m and m->y; name each");
    }

    @Test
    void flagsThatContradictEachOtherAreAnError() {
        assertThatThrownBy(() -> labelled(ROW, AUDITED, keep("in->out=in->m", "in->out=m->out")))
                .hasMessageContaining("two heirs for in->out");
        assertThatThrownBy(() -> labelled(ROW, ROW, new Intent.Flagged(List.of("in->out"), List.of("in->out"))))
                .hasMessageContaining("both name buffer in->out");
    }

    @Test
    void onlyFlagsForPartOfARowAreContested() {
        assertThat(labelled(AUDITED, ROW, drop("in->m")).inheritance.contestedNames())
                .containsExactly("in->m");
        assertThat(labelled(ROW, AUDITED, keep("in->out=in->m")).inheritance.contestedNames())
                .contains("in->out");
        assertThat(labelled(ROW, AUDITED, Intent.Flagged.NONE).inheritance.contestedNames())
                .isEmpty();
        assertThat(labelled(AUDITED, AUDITED, drop("in->m")).inheritance.contestedNames())
                .isEmpty();
        assertThat(labelled(AUDITED, ROW, keep("in->m", "m->out")).inheritance.contestedNames())
                .isEmpty();
    }

    /** Each buffer holds two items, which have its name. */
    private static Bequest labelled(String before, String after, Intent intent) {
        Definition next = Bequest.define(after);
        return new Bequest(
                Bequest.define(before),
                name -> Layout.BufferPlace.isForDeadLetters(name) ? List.of() : List.of(name + " 1", name + " 2"),
                new Definition(next.connector(), next.placement(), next.plan(), intent));
    }

    private static Intent.Flagged keep(String... names) {
        return new Intent.Flagged(List.of(names), List.of());
    }

    private static Intent.Flagged drop(String name) {
        return new Intent.Flagged(List.of(), List.of(name));
    }

    private static Bequest change(String before, String after, Intent intent) {
        Definition next = Bequest.define(after);
        return new Bequest(
                Bequest.define(before),
                name -> Layout.BufferPlace.isForDeadLetters(name) ? List.of() : ITEMS,
                new Definition(next.connector(), next.placement(), next.plan(), intent));
    }
}
