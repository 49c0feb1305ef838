package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Overrides;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OverridesTest {
    private static final String SCALED =
            "main(in, out) { transformer<\"value * %d\">(in, x) fifo<%d>(x, y) transformer<\"value + %1$d\">(y, out) }";
    private static final List<String> ITEMS = List.of("1", "2");

    @Test
    void aChangeOnBothSidesIsSettledByEitherFlagThatItsRefusalNames() {
        String before = SCALED.formatted(1, 9);
        String after = SCALED.formatted(2, 9);

        assertThat(change(before, after, Overrides.NONE).inheritance.losses())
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

        assertThat(change(before, after, Overrides.NONE).inheritance.losses())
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

    private static Overrides keep(String name) {
        return new Overrides(List.of(name), List.of(), null);
    }

    private static Overrides drop(String name) {
        return new Overrides(List.of(), List.of(name), null);
    }

    private static Bequest change(String before, String after, Overrides overrides) {
        Definition next = Bequest.define(after);
        return new Bequest(
                Bequest.define(before),
                name -> Layout.BufferPlace.isForDeadLetters(name) ? List.of() : ITEMS,
                new Definition(next.connector(), next.placement(), next.plan(), overrides));
    }
}
