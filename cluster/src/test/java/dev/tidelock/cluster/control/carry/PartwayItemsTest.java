package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.compare.EditKind;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.PlacementRule;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No held item or dead letter may pass one part of a change as it was, and another as it will be. */
class PartwayItemsTest {
    private static final String ROW = "main(in, out) { %s(in, x) fifo<9>(x, y) %s(y, z) filter<\"value.%s\">(z, out) }";
    private static final String SCALE = "transformer<\"value * 100\">";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            in->a | fifo1(in, a) filter<"value <= 5">(a, out) fifo1(in, b) filter<"value > 5">(b, out) | fifo1(in, a) filter<"value <= 2">(a, out) fifo1(in, b) filter<"value > 2">(b, out)
            in->a | fifo1(in, a) filter<"value">(a, out) filter<"!value">(a, out) | fifo1(in, a) filter<"value">(a, out) fifo1(in, b) filter<"!value">(b, out)
            in->out | fifo1(in, out) | fifo1(in, p[1]) transformer<"1">(in, q) fifo1(q, p[2]) join<"value", "2s", 9>(p[1..2], out, late)
            in->x | fifo1(in, x) delay<"1h", 5>(x, out) | delay<"1h", 5>(in, x) fifo1(x, out)
            x->out | delay<"1s", 5>(in, x) delay<"1h", 5>(x, out) | delay<"1h", 5>(in, x) delay<"1s", 5>(x, out)
            a->out | sync(in, a) delay<"1h", 5>(a, out) | filter<"value < 10">(in, a) delay<"1s", 5>(a, out)
            a->out | filter<"value <= 5">(in, a) fifo1(a, out) filter<"value > 5">(in, b) fifo1(b, out) | filter<"value <= 2">(in, a) fifo1(a, out) filter<"value > 2">(in, b) fifo1(b, out)
            """)
    void anItemBetweenTwoPartsOfAChangeStopsIt(String buffer, String before, String after) {
        String main = "main(in, out) { %s }";

        assertThat(Bequest.of(main.formatted(before), main.formatted(after), buffer)
                        .inheritance
                        .losses())
                .singleElement()
                .asString()
                .contains("--drop '" + buffer + "'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            x->out | (in, out) { delay<"1s", 5>(in, x) delay<"1h", 5>(x, out) } | (in, out) { delay<"1h", 5>(in, x) delay<"1h", 5>(x, out) } | (in, out) { delay<"1h", 5>(in, x) delay<"1s", 5>(x, out) }
            in->a | (in, s, l) { fifo1(in, a) filter<"value">(a, s) fifo1(in, b) filter<"!value">(b, l) } | (in, s) { fifo1(in, a) filter<"value">(a, s) } | (in, s, n) { fifo1(in, a) filter<"value">(a, s) filter<"!value">(a, n) }
            x->out | (in, b, out) { sync(in, x) sync(b, x) fifo1(x, out) } | (b, out) { sync(b, x) fifo1(x, out) } | (in, b, out) { fifo1(in, out) sync(b, x) fifo1(x, out) }
            """)
    void twoChangesCannotDoWhatOneMayNot(String buffer, String first, String second, String third) {
        Bequest half = Bequest.of("main" + first, "main" + second, buffer);
        Bequest whole =
                half.then(name -> name.equals(buffer) ? List.of(name) : List.of(), Bequest.define("main" + third));

        assertThat(half.places()).containsOnlyKeys(buffer);
        assertThat(whole.inheritance.losses()).hasSize(1);
        assertThat(Bequest.of("main" + first, "main" + third, buffer)
                        .inheritance
                        .losses())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            , w, r, f | jobs<"value", "1h", 3, 1>(m, w, r, out, f)
            '' | sync(m, out) fifofull<"t">(u, t) syncdrain(m, t) delay<"1s", 1>(t, u)
            """)
    void whatFollowsAMergeKeepsNoOrderBeforeIt(String ports, String tail) {
        String lanes = "main(in, out" + ports
                + ") { filter<\"value <= %d\">(in, a) fifo1(a, m) filter<\"value > %<d\">(in, b) fifo1(b, m) " + tail
                + " }";

        assertThat(Bequest.of(lanes.formatted(5), lanes.formatted(2), "a->m")
                        .inheritance
                        .losses())
                .singleElement()
                .asString()
                .contains("pass them");
    }

    /** The number at each {@code @} goes from 1 to 2, back, and to 3, while every buffer holds an item. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sync(in, x) fifo<9>(x, y) xrouter(y, out, r) delay<"@s", 9>(r, x)
            sync(in, x) jobs<"", "@s", 3, 9>(x, w, r, out, f) delay<"1s", 9>(f, x)
            sync(in, x) jobs<"", "1s", 3, 9>(x, w, r, out, f) delay<"@s", 9>(f, x)
            sync(in, x) jobs<"", "@s", @, 9>(x, w, r, out, f) fifo1(w, r) delay<"@s", 9>(f, x)
            fifo<9>(in, p[1]) fifo<8>(in, p[2]) join<"value", "@s", 9>(p[1..2], out, late)
            fifo<9>(in, p[1]) fifo<8>(in, p[2]) join<"value", "1s", 9>(p[1..2], j, late) transformer<"@">(j, out)
            fifo<9>(in, a) fifo<8>(in, b) binop<"a + b">(a, b, j) filter<"value > @">(j, out)
            """)
    void oneEditedTimeOrExpressionIsAccepted(String body) {
        IntFunction<Definition> with =
                number -> Bequest.define("main(in, out) { " + body.replace("@", "" + number) + " }");
        Bequest first = new Bequest(with.apply(1), PartwayItemsTest::oneEach, with.apply(2));
        Bequest second = first.then(PartwayItemsTest::oneEach, with.apply(1));

        assertThat(List.of(first, second, second.then(PartwayItemsTest::oneEach, with.apply(3))))
                .allSatisfy(change -> assertThat(change.inheritance.losses()).isEmpty());
    }

    @Test
    void soIsOneOnTheLastHopToAJoin() {
        String text =
                "main(in, out) { fifo<9>(in, a) fifo<8>(in, b) transformer<\"%d\">(b, c) binop<\"a + b\">(a, c, out) }";

        assertThat(Bequest.of(text.formatted(1), text.formatted(2), "in->a", "in->b")
                        .places())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (in, out) { sync(in, x) sync(y, out) | (in, out) { filter<"true">(in, x) sync(y, m) sync(m, k) sync(k, m) sync(m, out)
            (in, a, b) { sync(in, x) sync(y, a) fifo1(y, m) sync(m, b) syncdrain(y, t) fifofull<0>(u, t) syncfifo1(t, u) | (in, a, b) { sync(in, x) sync(y, a) fifo1(y, m) sync(m, b) syncdrain(y, t) fifofull<0>(u, t) syncfifo1(t, u) fifo1(in, m)
            (in, ok, a) { sync(in, x) sync(y, a) syncdrain(y, t) sync(ok, t) | (in, ok, a, b) { sync(in, x) sync(y, a) syncdrain(y, t) filter<"false">(ok, t) fifo1(in, b)
            """)
    void whatTheOracleFoundIsRefused(String before, String after) {
        String main = "main%s fifo<9>(x, y) }";

        assertThat(Bequest.of(main.formatted(before), main.formatted(after), "x->y")
                        .inheritance
                        .losses())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (in, out) { filter<"value > 1">(in, x) FORK } | (in, out) { filter<"value > 2">(in, x) FORK }
            (in, n, out) { sync(in, x) sync(n, x) FORK } | (in, out) { sync(in, x) FORK }
            (in, out) { sync(in, x) WINDOW } | (in, n, out) { sync(in, x) sync(n, x) WINDOW }
            """)
    void whatFeedsAForkMayChange(String before, String after) {
        UnaryOperator<String> main = body -> "main"
                + body.replace("FORK", "fifo<9>(x, y) " + SCALE + "(x, p) fifo<8>(p, q) binop<\"a + b\">(y, q, out)")
                        .replace("WINDOW", "fifo<9>(x, y) sync(y, out) fifofull<0>(y, c) syncdrain(c, x)");

        assertThat(Bequest.of(main.apply(before), main.apply(after), "x->y").places())
                .containsOnlyKeys("x->y");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sync(m, tap)", "fifo<9>(m, tap)", "filter<\"value.big\">(m, t) fifo<9>(t, tap)"})
    void aSubscriberComesAndGoesBetweenTwoFifos(String subscriber) {
        String row = "main(in, out%s) { fifo1(in, m) fifo1(m, out) %s }";
        String plain = row.formatted("", "");
        String tapped = row.formatted(", tap", subscriber);

        Bequest comes = new Bequest(
                Bequest.define(plain),
                name -> name.equals("in->out") ? List.of("1", "2") : List.of(),
                Bequest.define(tapped));
        Bequest goes = Bequest.of(tapped, plain, "in->m", "m->out");

        assertThat(comes.places()).containsOnly(entry("1", "m->out"), entry("2", "in->m"));
        assertThat(goes.inheritance.losses()).isEmpty();
        assertThat(goes.contents).containsEntry("in->out", List.of("m->out", "in->m"));
    }

    /** Such an item missed the new subscriber, or reached the lost one, which a filter must not make up for. */
    @ParameterizedTest
    @CsvSource({"in->y, m->y, true", "in->m, in->y, false", "m->y, in->y, false"})
    void theNextChangeStillKnowsThat(String first, String second, boolean comes) {
        Bequest regrouped = Bequest.of(tappedRow(!comes, "a"), tappedRow(comes, "a"), first);
        Bequest edited = regrouped.then(
                name -> name.equals(second) ? List.of(first) : List.of(), Bequest.define(tappedRow(comes, "b")));

        assertThat(regrouped.places()).containsOnly(entry(first, second));
        assertThat(edited.inheritance.losses()).singleElement().asString().contains("from before a change");
    }

    @Test
    void itemsThatHaveLeftARowKeepTheirPastWhenItsSubscriberGoes() {
        String text =
                "main(in, out%s %s(in, a) fifo1(a, m) fifo1(m, b) filter<\"value\">(b, c) fifo1(c, d) %s(d, out) }";
        String tap = ", tap) { fifo<9>(m, tap)";
        String other = "transformer<\"value * 10\">";
        Function<String, List<String>> movedOn = name -> name.equals("c->d") ? List.of("m->b") : List.of();

        Bequest regrouped = Bequest.of(text.formatted(tap, other, other), text.formatted(tap, SCALE, other), "m->b")
                .then(movedOn, Bequest.define(text.formatted(") {", SCALE, other)));
        Bequest edited = regrouped.then(movedOn, Bequest.define(text.formatted(") {", SCALE, SCALE)));

        assertThat(regrouped.places()).containsOnly(entry("m->b", "c->d"));
        assertThat(edited.inheritance.losses()).singleElement().asString().contains("from before a change");
    }

    @Test
    void soDoThoseOfACutRowThatRelease04Marked() {
        PlacementRule[] apart = {
            new PlacementRule("in", "a", null, false),
            new PlacementRule("k", "b", null, false),
            new PlacementRule("m", "c", null, false)
        };
        Function<String, Definition> cut =
                row -> Bequest.define(row.replace("fifo1(in, m)", "fifo1(in, k) fifo1(k, m)"), apart);
        Definition before = cut.apply(tappedRow(true, "a"));
        Lineage marked = Lineage.of(List.of(), Map.of(EditKind.OTHER, Map.of("in->m", 0L)), List.of(), null);

        Inheritance change = new Inheritance(
                List.of(new Found(0, new Stock(End.Kind.POP, "k->m", 1, 0, -1, false, 0))),
                Layouts.of(1, "", before).withLineage(marked),
                before,
                cut.apply(tappedRow(false, "a")));

        assertThat(Bequest.holders(before)).contains("in->k", "k->m");
        assertThat(change.losses()).singleElement().asString().contains("from before a change");
    }

    @Test
    void andTheLettersOfBothFifosGoBack() {
        Lineage lineage = withLetters(tappedRow(true, "a"), tappedRow(false, "a"))
                .inheritance
                .lineage();

        assertThat(List.of("in->m", "m->y"))
                .allSatisfy(end -> assertThat(lineage.wayBack(end, 1, null, 2))
                        .map(Lineage.WayBack::end)
                        .contains("in->y"));
    }

    /** The first edit finds the numbers 5 and 6 there, unless a server of 0.4 does not tell. Then a refusal learns them. */
    @ParameterizedTest
    @CsvSource({"true, 6, 1", "true, 7, 0", "false, 6, 1", "false, 7, 0"})
    void aKeyedBufferStopsAnEditOnlyWhileItMayHaveOlderItems(boolean told, long oldest, int losses) {
        Stock.Span inherited = new Stock.Span(5, 7);
        Layout running = Layouts.of(1, "", delayed("sync", "a"))
                .withLineage(beforeDelay(told ? inherited : null).lineage());
        if (!told) {
            assertThat(behindDelay(running, inherited).losses()).hasSize(1);
            running = behindDelay(running, inherited).refused(running);
        }

        assertThat(behindDelay(running, new Stock.Span(oldest, oldest + 2)).losses())
                .hasSize(losses);
        assertThat(behindDelay(running, null).losses()).hasSize(1);
    }

    @Test
    void onlyTheLettersOfADelaysOlderItemsHaveAPast() {
        Lineage lineage = beforeDelay(new Stock.Span(5, 7)).lineage();
        var older = new Lineage.WayBack("x->y", Set.of(EditKind.OTHER));

        assertThat(lineage.wayBack("x->y", 1, 6L, 1)).contains(older);
        assertThat(lineage.wayBack("x->y", 1, 7L, 1)).contains(new Lineage.WayBack("x->y", Set.of()));
        assertThat(beforeDelay(null).lineage().wayBack("x->y", 1, 7L, 1)).contains(older);
    }

    @Test
    void creditsThatWereUsedUpInAnotherWayStartAfresh() {
        String window = "main(in, out) { fifo1(in, x) fifo1(x, y) sync(y, out) fifofull<0>(y, c) %s(x, c) }";

        assertThat(Bequest.of(window.formatted("asyncdrain"), window.formatted("syncdrain"))
                        .inheritance
                        .restarts())
                .containsExactly("buffer y->c starts afresh, with 1 item");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | in->a | (in, p, out) { fifo1(in, a) fifo1(p, b) syncdrain(a, b) sync(b, out) } | (in, out) { fifo1(in, a) sync(in, p) fifo1(p, b) syncdrain(a, b) sync(b, out) }
            1 | in->a | (in, p, out, late) { fifo1(in, a) fifo1(p, b) JOIN } | (in, out, late) { fifo1(in, a) transformer<"1">(in, p) fifo1(p, b) JOIN }
            1 | in->a | (in, o) { fifo1(in, a) sync(a, o) } | (in, o, out, late) { fifo1(in, a) sync(a, o) transformer<"1">(in, p) fifo1(p, b) JOIN }
            1 | x->y | (in, out, late) { transformer<"1">(in, x) fifo1(x, y) filter<"value">(y, a) filter<"!value">(y, b) JOIN } | (in, out, late) { transformer<"2">(in, x) fifo1(x, y) filter<"value">(y, a) filter<"!value">(y, b) JOIN }
            1 | x->y | (in, out, late) { transformer<"1">(in, x) fifo1(x, y) sync(y, a) fifofull<0>(y, b) JOIN } | (in, out, late) { transformer<"2">(in, x) fifo1(x, y) sync(y, a) fifofull<0>(y, b) JOIN }
            0 | x->y | (in, out, late) { transformer<"1">(in, x) fifo1(x, y) filter<"value">(y, a) fifo1(a, b) JOIN } | (in, out, late) { transformer<"2">(in, x) fifo1(x, y) filter<"value">(y, a) fifo1(a, b) JOIN }
            0 | in->b | (in, a, o) { fifo1(in, b) syncdrain(a, b) sync(a, o) } | (in, a, o, n) { fifo1(in, b) syncdrain(a, b) sync(a, o) fifo1(b, n) }
            1 | in->b | (in, a, o, n) { fifo1(in, b) syncdrain(a, b) sync(a, o) sync(b, n) } | (in, a, o, m) { fifo1(in, b) syncdrain(a, b) sync(a, o) sync(b, m) }
            1 | a->out | (a, b, out, late) { JOIN } | (a, out, late) { transformer<"1">(a, b) JOIN }
            0 | a->out | (a, q, out, late) { sync(q, b) JOIN } | (a, q, n, out, late) { sync(q, b) fifo1(a, n) JOIN }
            1 | in->a | (in, p, out, late) { fifo1(in, a) filter<"value">(in, b) sync(p, b) JOIN } | (in, out, late) { fifo1(in, a) sync(in, b) JOIN }
            1 | x->y | (in, out, late) { transformer<"1">(in, x) fifo1(x, y) transformer<"3">(y, a) sync(y, b) JOIN } | (in, out, late) { transformer<"2">(in, x) fifo1(x, y) transformer<"3">(y, a) sync(y, b) JOIN }
            0 | x->a | (in, out, late) { sync(in, x) fifo1(x, a) sync(x, b) JOIN } | (in, n, out, late) { sync(in, x) sync(n, x) fifo1(x, a) sync(x, b) JOIN }
            1 | in->a | (in, p, out, late) { fifo1(in, a) transformer<"1">(in, f) filter<"value">(f, b) sync(p, b) JOIN } | (in, out, late) { fifo1(in, a) transformer<"2">(in, f) filter<"value">(f, b) JOIN }
            1 | in->a | (in, out, late) { fifo1(in, a) filter<"value < 1">(in, b) JOIN } | (in, out, late) { fifo1(in, a) filter<"value < 2">(in, b) JOIN }
            1 | in->a | (in, out, late) { fifo1(in, a) filter<"value">(in, b) JOIN } | (in, out, late) { fifo1(in, a) sync(in, b) filter<"value">(unfed, b) JOIN }
            1 | a->out | (a, p, out, late) { filter<"value">(a, b) sync(p, b) JOIN } | (a, out, late) { JOIN }
            1 | a->out | (a, out, late) { filter<"value">(a, b) JOIN } | (a, out, late) { sync(a, b) JOIN }
            1 | in->a | (in, o) { fifo1(in, a) fifo1(in, f) lossy(f, b) syncdrain(a, b) sync(a, o) } | (in, o) { fifo1(in, a) fifo1(in, f) sync(f, b) syncdrain(a, b) sync(a, o) }
            1 | in->a | (in, out, late) { fifo1(in, a) transformer<"1">(in, f) filter<"value">(f, b) JOIN } | (in, out, late) { fifo1(in, a) transformer<"2">(in, f) filter<"value">(f, b) JOIN }
            0 | in->a | (in, o, late) { fifo1(in, a) transformer<"1">(in, b) JOIN filter<"value">(out, o) } | (in, o, late) { fifo1(in, a) transformer<"2">(in, b) JOIN filter<"value">(out, o) }
            0 | in->a | (in, ok, o, late) { fifo1(in, a) sync(in, b) JOIN filter<"value.a">(out, x) sync(x, o) syncdrain(x, ok) } | (in, ok, o, late) { fifo1(in, a) sync(in, b) JOIN filter<"value.b">(out, x) sync(x, o) syncdrain(x, ok) }
            1 | a->b | (a, out, late) { delay<"1m", 9>(a, b) JOIN } | (a, out, late) { delay<"1s", 9>(a, b) join<"value", "2s", 9>(a, b, out, late) }
            0 | a->b | (a, out, late) { delay<"1m", 9>(a, b) JOIN } | (a, out, late) { delay<"1s", 9>(a, b) JOIN }
            """)
    void anItemMustFindThePartnerThatOneConnectorWouldGiveIt(int losses, String buffer, String before, String after) {
        String join = "join<\"value\", \"1h\", 9>(a, b, out, late)";

        Bequest change =
                Bequest.of("main" + before.replace("JOIN", join), "main" + after.replace("JOIN", join), buffer);

        assertThat(change.inheritance.losses())
                .filteredOn(loss -> loss.contains(buffer))
                .hasSize(losses);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sync | 2 | 0
            sync | 1 | 1
            filter<"value == 0"> | 2 | 1
            """)
    void creditsThatAreAllBackStopNoChange(String way, int credits, int losses) {
        String window = "main(in, out) { sync(in, x) fifo1(x, y) fifo1(y, v) sync(v, out)"
                + " fifofull<0>(v, r) fifofull<0>(r, k) %s(k, d) syncdrain(d, %s) }";

        Bequest change = new Bequest(
                Bequest.define(window.formatted(way, "x")),
                name -> name.equals("v->k") ? Collections.nCopies(credits, "0") : List.of(),
                Bequest.define(window.formatted(way, "y")));

        assertThat(change.inheritance.losses()).hasSize(losses);
    }

    /** One item was held in the first buffer, so it has the number -1 there, and 0 in the second. */
    @ParameterizedTest
    @CsvSource({"x->y, -1", "z->w, 0"})
    void onlyTheLettersOfItemsFromBeforeAnEditStayAfterAMend(String buffer, long old) {
        String row =
                "main(in, out) { %s(in, x) fifo<9>(x, y) filter<\"true\">(y, z) fifo<9>(z, w) filter<\"value.%s\">(w, out) }";
        Lineage lineage = Bequest.of(row.formatted(SCALE, "bad"), row.formatted("sync", "bad"), "x->y")
                .then(PartwayItemsTest::letters, Bequest.define(row.formatted("sync", "good")))
                .inheritance
                .lineage();

        assertThat(lineage.wayBack(buffer, 1, old, 2)).isEmpty();
        assertThat(lineage.wayBack(buffer, 1, null, 2)).isEmpty();
        assertThat(lineage.wayBack(buffer, 1, old + 1, 2)).contains(new Lineage.WayBack(buffer, Set.of()));
    }

    @Test
    void aRefusalKeepsWhatIsKnownOfTheLetters() {
        Definition running = Bequest.define(ROW.formatted("sync", "sync", "bad"));
        Bequest first = Bequest.of(ROW.formatted(SCALE, "sync", "bad"), ROW.formatted("sync", "sync", "bad"), "x->y");

        Layout refused =
                first.then(PartwayItemsTest::letters, running).inheritance.refused(Layouts.of(1, "", running));

        assertThat(Objects.requireNonNull(refused.lineage()).suspectsIn("x->y").past())
                .contains(EditKind.OTHER);
    }

    @Test
    void aJoinWithItemsKeepsTheOrderOfItsInputsButNotItsTime() {
        String text =
                "main(a, b, out) { sync(%s, p[1]) sync(%s, p[2]) join<\"value\", \"%s\", 9>(p[1..2], out, late) }";
        String before = text.formatted("a", "b", "1h");

        assertThat(Bequest.of(before, text.formatted("b", "a", "1h"), "p[1]->out")
                        .inheritance
                        .losses())
                .hasSize(1);
        assertThat(Bequest.of(before, text.formatted("a", "b", "2h"), "p[1]->out")
                        .places())
                .hasSize(1);
    }

    @Test
    void delaysSideBySideKeepTheirItemsWhenTheirLinesAreSwapped() {
        String second = "delay<\"1s\", 9>(in, s) sync(s, out) ";
        String hour = "delay<\"1h\", 9>(in, h) sync(h, out) ";

        assertThat(Bequest.of("main(in, out) {" + second + hour + "}", "main(in, out) {" + hour + second + "}", "in->h")
                        .places())
                .containsOnly(entry("in->h", "in->h"));
    }

    @Test
    void aLetterGoesBackOnlyWhereAnItemWouldBeCarried() {
        String broken = ROW.formatted(SCALE, "sync", "bad");
        String moved = ROW.formatted("sync", SCALE, "good");

        assertThat(withLetters(broken, ROW.formatted(SCALE, "sync", "good"))
                        .inheritance
                        .lineage()
                        .wayBack("x->y", 1, null, 2))
                .map(Lineage.WayBack::end)
                .contains("x->y");
        assertThat(withLetters(broken, moved).inheritance.lineage().wayBack("x->y", 1, null, 2))
                .isEmpty();
        assertThat(withLetters(broken, ROW.formatted("sync", "sync", "bad"))
                        .then(PartwayItemsTest::letters, Bequest.define(moved))
                        .inheritance
                        .lineage()
                        .wayBack("x->y", 1, null, 3))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"fifofull<0>, fifofull<0>, 1", "fifofull<0>, fifo1, 0", "fifo1, fifofull<0>, 0"})
    void newInitialItemsAreAnEditOnTheWayToAJoin(String first, String second, int losses) {
        String text = "main(in, p, out, late) { %s(in, a) %s(p, b) join<\"0\", \"1d\", 9>(a, b, out, late) }";

        Bequest change = Bequest.of(text.formatted("fifo1", "fifo1"), text.formatted(first, second), "a->out");

        assertThat(change.inheritance.losses()).hasSize(losses);
    }

    @Test
    void aLetterDoesNotGoBackToBetweenANewForkAndItsJoin() {
        String text = "main(in, out%s fifo<9>(in, x) fifo<8>(p, y) binop<\"a + b\">(x, y, out) }";

        Inheritance change =
                withLetters(text.formatted(", p) {"), text.formatted(") { " + SCALE + "(in, p)")).inheritance;

        assertThat(change.lineage().wayBack("in->x", 1, null, 2)).isEmpty();
        assertThat(change.restarts()).anyMatch(note -> note.contains("--keep 'in->x'"));
    }

    @Test
    void aLetterStaysIfItsBuffersNameHasPassedOnOrItsWayWasNotRecorded() {
        String text = "main(in, %s) { fifo1(in, y) filter<\"value.ok\">(y, %<s) }";

        assertThat(withLetters(text.formatted("a"), text.formatted("b"))
                        .inheritance
                        .lineage()
                        .wayBack("in->y", 1, null, 2))
                .isEmpty();
        assertThat(Lineage.NONE.wayBack("in->y", 1, null, 2)).isEmpty();
        assertThat(Lineage.NONE.wayBack("in->y", 2, null, 2))
                .map(Lineage.WayBack::end)
                .contains("in->y");
    }

    @Test
    void aRetriedLetterIsAnItemWhereNoPutCanReach() {
        Definition closed = Bequest.define("main(out) { fifo1(old, x) filter<\"value.ok\">(x, out) }");
        var retry = new Intent.Release(
                "call", List.of(new Intent.Letter(1, "x->dead-letter", 0, "old->x")), Intent.Progress.NONE);
        var after = new Definition(closed.connector(), closed.placement(), closed.plan(), retry);

        assertThat(new Bequest(closed, _ -> List.of(), after)
                        .inheritance
                        .lineage()
                        .stranded())
                .contains("old->x");
    }

    @Test
    void lettersOfTwoOutputsGoBackInAConsignmentForEach() {
        Definition jobs = Bequest.define(
                "main(in, w, r, out) { jobs<\"\", \"1h\", 1, 999>(in, w, r, x, x) filter<\"value.ok\">(x, out) }");
        List<String> ends = jobs.buffers().values().stream()
                .filter(buffer -> buffer.keyed() != null)
                .findAny()
                .orElseThrow()
                .endNames()
                .reversed();
        String office = Bequest.holders(jobs).stream()
                .filter(Layout.BufferPlace::isForDeadLetters)
                .findAny()
                .orElseThrow();
        List<Intent.Letter> letters = IntStream.range(0, 100)
                .mapToObj(number -> new Intent.Letter(1, office, number, ends.get(number % 2)))
                .toList();
        List<Found> stocks = Bequest.holders(jobs).stream()
                .map(name -> new Found(0, new Stock(End.Kind.POP, name, name.equals(office) ? 100 : 0, 0, 0)))
                .toList();
        var retry = new Intent.Release("call", letters, Intent.Progress.NONE);

        var inheritance = new Inheritance(
                stocks,
                Layouts.of(1, "", jobs),
                jobs,
                new Definition(jobs.connector(), jobs.placement(), jobs.plan(), retry));

        assertThat(inheritance.lineage().dropped()).isEqualTo(100);
        assertThat(jobs.plan().parts())
                .allSatisfy(part -> assertThat(new Consignments(inheritance.heirs(), stocks, jobs).to(part.shard()))
                        .hasSizeLessThan(5));
    }

    private static String tappedRow(boolean tapped, String field) {
        return "main(in, out%s fifo1(in, m) fifo1(m, y) filter<\"value.%s\">(y, out) }"
                .formatted(tapped ? ", tap) { fifo<9>(m, tap)" : ") {", field);
    }

    private static Definition delayed(String first, String field) {
        return Bequest.define(ROW.replace("fifo<9>", "delay<\"1s\", 9>").formatted(first, "sync", field));
    }

    private static Inheritance beforeDelay(Stock.@Nullable Span span) {
        Definition first = delayed(SCALE, "a");
        return new Inheritance(twoDelayed(span), Layouts.of(0, "", first), first, delayed("sync", "a"));
    }

    private static Inheritance behindDelay(Layout running, Stock.@Nullable Span span) {
        return new Inheritance(twoDelayed(span), running, delayed("sync", "a"), delayed("sync", "b"));
    }

    private static List<Found> twoDelayed(Stock.@Nullable Span span) {
        return List.of(new Found(0, new Stock(End.Kind.POP, "x->y", 2, 0, -2, false, 0, span, List.of())));
    }

    private static Bequest withLetters(String before, String after) {
        return new Bequest(Bequest.define(before), PartwayItemsTest::letters, Bequest.define(after));
    }

    private static List<String> oneEach(String end) {
        return end.contains(":") ? List.of() : List.of(end);
    }

    private static List<String> letters(String buffer) {
        return Layout.BufferPlace.isForDeadLetters(buffer) ? List.of("1") : List.of();
    }
}
