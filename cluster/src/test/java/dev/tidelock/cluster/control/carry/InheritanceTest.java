package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.upgrade.ConversionTest;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.PlacementRule;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InheritanceTest {
    private static final String FEED = """
            feed<who:string>(in, out) {
              filter<"value.to == '" + who + "'">(in, x) fifo<9>(x, y) transformer<"value.body">(y, out)
            }
            """;
    private static final String PARTWAY = "one part of the change";
    private static final String FIRST = "feed#1/x->feed#1/y";
    private static final String SECOND = "feed#2/x->feed#2/y";
    private static final String THIRD = "feed#3/x->feed#3/y";

    @Test
    void itemsFollowTheirPortsWhenAnInstanceIsAddedBeforeThem() {
        Bequest change = Bequest.of(feeds("a", "b"), feeds("c", "a", "b"), FIRST, SECOND);

        assertThat(change.places()).containsOnly(entry(FIRST, SECOND), entry(SECOND, THIRD));
        assertThat(Difference.ofItems(change.inheritance))
                .containsExactly(
                        "= buffer " + FIRST + " holds 1 item, which moves to " + SECOND + ", for a",
                        "= buffer " + SECOND + " holds 1 item, which moves to " + THIRD + ", for b");
    }

    @Test
    void aSubscriberThatTakesAnothersPositionDoesNotGetItsItems() {
        assertThat(Difference.ofItems(Bequest.of(feeds("a", "b"), feeds("c", "b"), FIRST).inheritance))
                .containsExactly("! buffer " + FIRST + " holds 1 item, and is not in the new connector [--keep '"
                        + FIRST + "=NEW' or --drop '" + FIRST + "']");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bag<9>(in, x)", "pool<\"value\", \"true\", 9>(in, never, ask, x)"})
    void aBagOrAPoolCrossesByItsNameAlone(String holder) {
        String before = "main(in, ask, out) { %s sync(x, out) lossy(ask, y) }".formatted(holder);

        assertThat(Bequest.of(before, before.replace("9>", "8>"), "in->x").places())
                .containsOnly(entry("in->x", "in->x"));
        assertRefused(Bequest.of(before, before.replace("x", "z"), "in->x"), "--keep 'in->x=NEW'");
        assertRefused(
                Bequest.of(before, before.replace(holder, "fifo<9>(in, x)"), "in->x"), "kind and key [--drop 'in->x']");
    }

    @Test
    void norIfBothAlsoServeAThirdPort() {
        String before = "main(in, a, audit) { fifo1(in, y) sync(y, a) sync(y, audit) }";

        assertRefused(Bequest.of(before, before.replace(" a,", " c,").replace(" a)", " c)"), "in->y"), "other ports");
    }

    @Test
    void tenantsThatShiftAlongNumberedPortsAreRefused() {
        assertRefused(Bequest.of(numbered("a", "b"), numbered("c", "a", "b"), FIRST), "takes apart");
        assertRefused(Bequest.of(numbered("a", "b"), numbered("b"), FIRST), "takes apart");
        assertRefused(Bequest.of(numbered("a", "b"), numbered("b", "a"), SECOND), "takes apart");
        assertThat(Bequest.of(numbered("a", "b"), numbered("a", "b", "c"), FIRST, SECOND)
                        .places())
                .containsOnly(entry(FIRST, FIRST), entry(SECOND, SECOND));
    }

    @Test
    void theMainComponentsNamesDoNotOutweighThePorts() {
        String before = "main(in, a, b) { for i = 1..2 fifo1(in, x[i]) sync(x[1], a) sync(x[2], b) }";
        String after = "main(in, a, b) { for i = 1..2 fifo1(in, x[i]) sync(x[2], a) sync(x[1], b) }";

        assertThat(Bequest.of(before, after, "in->x[1]").places()).containsOnly(entry("in->x[1]", "in->x[2]"));
    }

    @Test
    void aBufferKeepsItsItemsWhenTheChannelsOnOneSideAreEdited() {
        String before = feeds("a", "b");

        for (String edited : List.of(
                before.replace("value.to", "value.for"), before.replace("(in, b)", "(in, z) filter<\"true\">(z, b)"))) {
            assertThat(Bequest.of(before, edited, FIRST, SECOND).places())
                    .containsOnly(entry(FIRST, FIRST), entry(SECOND, SECOND));
        }
        assertRefused(Bequest.of(before, before.replace("value.body", "value"), FIRST), PARTWAY);
        String both = before.replace("value.to", "value.for").replace("value.body", "value");
        assertRefused(Bequest.of(before, both, FIRST), PARTWAY);
    }

    @Test
    void anExpressionDoesNotCrossABufferThatHoldsItems() {
        String behind = "fifo1(a, x) filter<\"value > 0\">(x, b)";
        String before = "filter<\"value > 0\">(a, x) fifo1(x, b)";

        for (String around :
                List.of("main(a, b) { %s }", "main(in, out) { sync(in, a) %s xrouter(b, out, back) fifo1(back, a) }")) {
            assertRefused(Bequest.of(around.formatted(behind), around.formatted(before), "a->x"), PARTWAY);
            assertRefused(Bequest.of(around.formatted(before), around.formatted(behind), "x->b"), PARTWAY);
        }
    }

    @Test
    void norDoesAGuardCrossACell() {
        String guarded =
                "main(in, out) { sync(in, x) variable(x, y) sync(y, out) filter<\"value > 0\">(@, g) syncdrain(@, g) }";

        assertRefused(Bequest.of(guarded.replace("@", "y"), guarded.replace("@", "x"), "x->y:$m"), PARTWAY);
    }

    /** A check moves from y to x, and one at z, if there is such a node, goes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            filter<"value > 0">(@, @g) syncdrain(@, @g) | in, in2, out  | sync(in, x) sync(in2, z) sync(z, x)
            filter<"value > 0">(@, @g) syncdrain(@, @g) | in, in2, out, o | sync(in, x) sync(in2, z) asyncdrain(x, z) sync(z, o)
            filter<"value <= 0">(@, @g) sync(@, @g) sync(@g, o) | in, out, o | sync(in, x)
            transformer<"value.tonnes">(@, @g) | in, out | sync(in, x)
            """)
    void norDoesAnyOtherCheckFromBesideTheRoute(String check, String ports, String wayIn) {
        String row = "main(" + ports + ") { " + wayIn + " fifo<9>(x, y) sync(y, out) %s }";
        String before = check.replace("@", "y") + (wayIn.contains("z") ? " " + check.replace("@", "z") : "");

        assertRefused(Bequest.of(row.formatted(before), row.formatted(check.replace("@", "x")), "x->y"), PARTWAY);
    }

    @Test
    void norOneThatLeavesABranchOfARouter() {
        String row = "main(in, out, o) { sync(in, w) xrouter(w, x, z) fifo<9>(x, y) sync(y, out) sync(z, o) %s }";
        String guard = "filter<\"value > 0\">(@, @g) syncdrain(@, @g) ";
        String before = row.formatted(guard.replace("@", "y") + guard.replace("@", "z"));

        assertRefused(Bequest.of(before, row.formatted(guard.replace("@", "w")), "x->y"), PARTWAY);
    }

    @Test
    void norOneAcrossACellInALoop() {
        String row = "main(in, again, out) { sync(in, x) variable(x, y) sync(y, out) fifo<5>(y, v) syncdrain(v, again)"
                + " sync(v, x) filter<\"value > 0\">(@, g) syncdrain(@, g) }";

        assertRefused(Bequest.of(row.replace("@", "y"), row.replace("@", "x"), "x->y:$m"), PARTWAY);
    }

    @Test
    void aCellsOwnRulesMayBeEditedOnOneSideOnly() {
        String cell = """
                hold(a?, b!) { #RBA
                  {a} $m = null, $m' = %s
                  {b} $m != null, b = %s, $m' = null
                }
                main(in, out) { sync(in, x) hold(x, y) sync(y, out) }""";
        String before = cell.formatted("a * 10", "$m");

        assertRefused(Bequest.of(before, cell.formatted("a", "$m * 10"), "x->y:$m"), PARTWAY);
        for (String after : List.of(cell.formatted("a", "$m"), cell.formatted("a * 10", "$m + 1"))) {
            assertThat(Bequest.of(before, after, "x->y:$m").places()).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transformer<\"value * 10\">(x, p) fifo<9>(p, q) binop<\"[a, b]\">(y, q, out)",
                "sync(y, out) fifofull<0>(y, r) fifofull<0>(r, k) syncdrain(k, x)"
            })
    void heldItemsGetNoJoinForWhichTheyLeftNoPartnerAndTookNoCredit(String join) {
        String row = "main(in, out) { sync(in, x) fifo<9>(x, y) %s }";
        Definition before = Bequest.define(row.formatted("sync(y, out)"));
        Definition after = Bequest.define(row.formatted(join));

        assertRefused(new Bequest(before, atX("1"), after), PARTWAY);
        assertThat(new Bequest(before, _ -> List.of(), after).inheritance.losses())
                .isEmpty();
    }

    /** The fork moves from before the buffer to behind it, or the join from behind it to before it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fifo<9>(%s, q) syncdrain(%s, q)                     | w | u | u | u
            fifo<9>(%s, q) syncdrain(%s, q)                     | w | u | w | x
            syncdrain(%s, k) fifofull<0>(%s, r) fifofull<0>(r, k) | w | u | u | u
            syncdrain(%s, k) fifofull<0>(%s, r) fifofull<0>(r, k) | w | u | w | x
            """)
    void norDoTheyLeaveAJoinThatStays(String branch, String fork, String join, String newFork, String newJoin) {
        String row = "main(in, out) { sync(in, w) sync(w, x) fifo<9>(x, y) sync(y, u) sync(u, out) %s }";
        Definition before = Bequest.define(row.formatted(branch.formatted(fork, join)));
        Definition after = Bequest.define(row.formatted(branch.formatted(newFork, newJoin)));

        assertRefused(new Bequest(before, atX("1"), after), PARTWAY);
        assertThat(new Bequest(before, atX("1"), Bequest.define(row.formatted(""))).inheritance.losses())
                .as("without the join")
                .hasSize(branch.contains("fifofull") ? 0 : 1)
                .allMatch(loss -> loss.contains(PARTWAY));
    }

    @ParameterizedTest
    @ValueSource(strings = {"main(in, out) { sync(in, other)", "main(in, other, out) {"})
    void theBranchesOfAJoinAreNotEditedOnOppositeSides(String head) {
        String row = head + " %s(in, x) fifo<9>(x, y) %s(y, a) %s(other, p) fifo<9>(p, q) %s(q, b)"
                + " binop<\"[a, b]\">(a, b, out) }";
        String filter = "filter<\"value != 2\">";
        Function<String, List<String>> both = name -> name.matches("x->y|p->q") ? List.of(name) : List.of();
        Definition before = Bequest.define(row.formatted("sync", "sync", "sync", "sync"));
        Definition opposite = Bequest.define(row.formatted(filter, "sync", "sync", filter));

        // Where the writers differ, the items of the second have passed no edit.
        int partway = head.contains("other, out") ? 1 : 2;

        assertThat(new Bequest(before, both, opposite).inheritance.losses())
                .hasSize(partway)
                .allMatch(loss -> loss.contains(PARTWAY));
        Bequest first = new Bequest(before, both, Bequest.define(row.formatted(filter, "sync", "sync", "sync")));
        assertThat(first.places()).hasSize(2);
        assertThat(first.then(both, opposite).inheritance.losses())
                .hasSize(partway)
                .anyMatch(loss -> loss.contains("from before a change"));
        for (String alike :
                List.of(row.formatted(filter, "sync", filter, "sync"), row.formatted("sync", filter, "sync", filter))) {
            boolean inOneStepWithoutFork = head.contains("other, out") && alike.contains("sync(in, x)");
            assertThat(new Bequest(before, both, Bequest.define(alike)).inheritance.losses())
                    .as(alike)
                    .hasSize(inOneStepWithoutFork ? 0 : 2)
                    .allMatch(loss -> loss.contains(PARTWAY));
        }
    }

    @Test
    void butOneWithAnotherStreamOrWithThemselves() {
        String row = "main(in, %s out) { sync(in, x) fifo<9>(x, y) %s }";
        for (String after : List.of(
                row.formatted("other,", "fifo<9>(other, q) binop<\"[a, b]\">(y, q, out)"),
                row.formatted("", "fifo<9>(y, p) fifo<9>(y, q) binop<\"[a, b]\">(p, q, out)"))) {
            assertThat(Bequest.of(row.formatted("", "sync(y, out)"), after, "x->y")
                            .places())
                    .hasSize(1);
        }
    }

    /** The window is new, or its fork or its join moves. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                | fifofull<0>(y, c) fifofull<0>(c, k) syncdrain(k, x)
            ''                                                | fifo<9>(x, q) syncdrain(y, q)
            fifo<9>(x, q) syncdrain(y, q)                     | fifo<9>(y, q) syncdrain(y, q)
            fifo<9>(y, q) syncdrain(y, q)                     | fifo<9>(x, q) syncdrain(y, q)
            fifofull<0>(y, c) fifofull<0>(c, k) syncdrain(k, x) | fifofull<0>(y, c) fifofull<0>(c, k) syncdrain(k, y)
            """)
    void norInALoop(String join, String newJoin) {
        String row = "main(in, out, again) { sync(in, x) fifo<9>(x, y) xrouter(y, out, r) syncdrain(r, again) %s %s }";
        for (String back : List.of("fifo<9>(r, x)", "sync(r, x)")) {
            Definition before = Bequest.define(row.formatted(back, join));

            assertRefused(new Bequest(before, atX("1"), Bequest.define(row.formatted(back, newJoin))), PARTWAY);
            assertThat(new Bequest(before, atX("1"), Bequest.define(row.formatted(back, ""))).inheritance.losses())
                    .as("without the join")
                    .hasSize(join.isEmpty() ? 0 : 1)
                    .allMatch(loss -> loss.contains(PARTWAY));
            String filtered = row.formatted(back, join).replace("sync(in, x)", "filter<\"value > 0\">(in, x)");
            assertThat(new Bequest(before, atX("1"), Bequest.define(filtered)).inheritance.losses())
                    .as("a new filter before a fork or a join that is in the loop")
                    .hasSize(join.contains("x") ? 1 : 0);
            for (String harmless : List.of(
                    row.formatted(back, join).replace("fifo<9>", "fifo<20>"),
                    row.formatted(back, join).replace("xrouter(y,", "sync(y, z) xrouter(z,"))) {
                assertThat(new Bequest(before, atX("1"), Bequest.define(harmless)).places())
                        .as(harmless)
                        .hasSize(1);
            }
        }
    }

    /** It would stop the item for all its readers. */
    @ParameterizedTest
    @ValueSource(strings = {"fifo<9>(x, y)", "variable(x, y)"})
    void anExpressionThatCanFailDoesNotMoveAcrossItemsOnItsWayToAnotherReader(String holder) {
        String row = "main(in, out%s) { sync(in, x) " + holder + " sync(y, out) %s }";
        String behind = "transformer<\"value.tonnes\">(y, a) ";
        String beside = "filter<\"value.tonnes > 9\">(x, b) ";
        Definition before = Bequest.define(row.formatted(", a", behind));
        Definition both = Bequest.define(row.formatted(", a, b", behind + beside));
        Definition neither = Bequest.define(row.formatted("", ""));
        Definition after = Bequest.define(row.formatted(", b", beside));

        assertRefused(new Bequest(before, atX("1"), after), PARTWAY);
        Bequest first = new Bequest(before, atX("1"), both);
        assertRefused(first.then(atX("1"), after), "from before a change");
        assertThat(first.then(atX("2"), after).places()).hasSize(1);
        assertThat(new Bequest(before, atX("1"), neither).then(atX("1"), after).places())
                .hasSize(1);
        assertRefused(new Bequest(both, atX("1"), neither), PARTWAY);
    }

    @Test
    void aBufferGainsReadersAndExpressionsWhenItsNeighboursDo() {
        String row = "main(in, out%s) { sync(in, x) fifo<9>(x, y) transformer<\"value.body\">(y, out) %s }";
        String tenant = "filter<\"value.bin == 2\">(in, u) fifo<9>(u, two) ";
        Definition before = Bequest.define(row.formatted("", ""));
        Definition tapped = Bequest.define(row.formatted(", two, tap", tenant + "transformer<\"value.id\">(y, tap)"));
        Bequest first = new Bequest(before, atX("1"), Bequest.define(row.formatted(", two", tenant)));

        assertThat(first.then(atX("1"), tapped).places()).hasSize(1);
        assertThat(new Bequest(before, atX("1"), tapped).places()).hasSize(1);
    }

    @Test
    void anExpressionThatMovesBehindASecondBufferNoLongerStopsTheItems() {
        String row = "main(in, out, a%s) { sync(in, x) fifo<9>(x, y) sync(y, out) %s }";
        String tonnes = "transformer<\"value.tonnes\">";
        String beside = tonnes + "(x, u) fifo<9>(u, b) ";
        Definition before = Bequest.define(row.formatted("", tonnes + "(y, a)"));
        Definition both = Bequest.define(row.formatted(", b", beside + tonnes + "(y, a)"));
        Definition moved = Bequest.define(row.formatted(", b", beside + "fifo<9>(y, z) " + tonnes + "(z, a)"));
        Bequest first = new Bequest(before, atX("1"), both);

        assertRefused(first.then(atX("1"), moved), "from before a change");
        assertRefused(new Bequest(before, atX("1"), moved), PARTWAY);
        assertThat(new Bequest(both, atX("1"), moved).places()).hasSize(1);
    }

    @Test
    void oneThatIsBothBesideAndBehindABufferMayBeEdited() {
        String row = "main(in, out) { xrouter(in, x, y) fifo<9>(x, y) transformer<\"value * %d\">(y, out) }";

        assertThat(Bequest.of(row.formatted(1), row.formatted(2), "x->y").places())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[1, 2]", "{\"last\": 2}", "\"1 2\""})
    void aTotalThatMayContainOldItemsReachesNoNewPort(String total) {
        String row = "main(in, out%s) { filter<\"value > %d\">(in, x) readwrite<\"a + b\">(y, x) sync(y, out) %s }";
        Function<String, List<String>> held = name -> name.endsWith("$m") ? List.of(total) : List.of();
        Definition before = Bequest.define(row.formatted("", 0, ""));
        Definition edited = Bequest.define(row.formatted("", 1, ""));
        Definition logged = Bequest.define(row.formatted(", log", 1, "sync(y, log)"));
        Bequest first = new Bequest(before, held, edited);

        assertRefused(new Bequest(before, held, logged), "a total of its own");
        assertRefused(first.then(held, logged), "a total of its own");
        assertThat(first.then(held, Bequest.define(row.formatted(", log", 1, "readwrite<\"a + b\">(log, x)")))
                        .places())
                .containsOnly(entry(total, "x->y:$m"));
        assertThat(new Bequest(edited, held, logged).places()).hasSize(1);
        assertThat(new Bequest(logged, held, before).places()).hasSize(1);
    }

    @Test
    void anApprovalDoesNotMoveAcrossHeldItems() {
        String row = "main(in, ok, out) { sync(in, x) fifo<9>(x, y) sync(y, out) syncdrain(@, ok) }";

        assertRefused(Bequest.of(row.replace("@", "y"), row.replace("@", "x"), "x->y"), PARTWAY);
    }

    @Test
    void norInTwoChangesUntilTheOldItemsHaveLeft() {
        for (String holder : List.of("fifo<9>", "variable")) {
            String row = "main(in, out) { %s(in, x) " + holder + "(x, y) %s(y, out) }";
            String filter = "filter<\"value > 0\">";
            Definition both = Bequest.define(row.formatted(filter, filter));
            Definition last = Bequest.define(row.formatted(filter, "sync"));
            Bequest first = new Bequest(Bequest.define(row.formatted("sync", filter)), atX("-1"), both);

            assertRefused(first.then(atX("-1"), last), "from before a change");
            assertRefused(first.then(atX("-1"), both).then(atX("-1"), last), "from before a change");
            assertThat(first.then(atX("2"), last).places()).containsOnlyKeys("2");
        }
    }

    @Test
    void norIfAnEarlierReleaseMadeTheFirstChange() {
        String row = "main(in, out) { sync(in, x) fifo<9>(x, y) %s(y, out) }";
        Definition before = Bequest.define(row.formatted("filter<\"value > 0\">"));
        Definition after = Bequest.define(row.formatted("sync"));

        for (long oldest : List.of(-1L, 0L)) {
            var held = new Found(0, new Stock(End.Kind.POP, "x->y", 1, 1, oldest));

            assertThat(new Inheritance(
                                    List.of(held), ConversionTest.converted(before, List.of(held), "1"), before, after)
                            .losses())
                    .hasSize(oldest < 0 ? 1 : 0);
        }
    }

    @Test
    void norIfItsItemsLieInACellOrHaveMovedOn() {
        for (String holder : List.of("variable(x, y)", "fifo1(x, a) filter<\"true\">(a, b) fifo1(b, y)")) {
            String row = "main(in, out) { sync(in, x) " + holder + " %s(y, out) }";
            Definition before = Bequest.define(row.formatted("filter<\"value > 0\">"));
            Definition after = Bequest.define(row.formatted("sync"));
            Function<Integer, List<Found>> holding = front -> List.of(new Found(
                    0,
                    holder.startsWith("fifo")
                            ? new Stock(End.Kind.POP, "b->y", 1, 1, front)
                            : new Stock(End.Kind.CELL, "x->y:$m", 1, 1, front)));
            Layout upgraded = ConversionTest.converted(before, holding.apply(7), "1");

            Inheritance first = new Inheritance(holding.apply(7), upgraded, before, after);
            assertThat(first.losses()).singleElement().asString().contains("from before a change");
            Layout refused = first.refused(upgraded);
            assertThat(new Inheritance(holding.apply(7), refused, before, after).losses())
                    .hasSize(1);
            assertThat(new Inheritance(holding.apply(8), refused, before, after).losses())
                    .isEmpty();
        }
    }

    @Test
    void aRunningTotalGainsAndLosesPortsButNoPortGetsItInAnotherWay() {
        for (String total : List.of(
                "readwrite<\"a + b\">(y, x)",
                "readwrite<\"a + b\">(m, x) fifo1(m, y)",
                "binop<\"a + b\">(x, old, sum) variable(sum, y) sync(y, old)")) {
            String text = "main(in, %s) { filter<\"value > %d\">(in, x) " + total + " %s }";
            String out = "transformer<\"value * 10\">(y, out) ";
            Definition both = Bequest.define(text.formatted("out, board", 1, out + "sync(y, board)"));
            Function<String, List<String>> full = name -> name.endsWith("dead-letter") ? List.of() : List.of(name);
            Bequest edited = new Bequest(
                    Bequest.define(text.formatted("out", 0, out)), full, Bequest.define(text.formatted("out", 1, out)));

            assertThat(edited.then(full, Bequest.define(text.formatted("out", 1, "sync(y, out)")))
                            .inheritance
                            .losses())
                    .isNotEmpty()
                    .allMatch(loss -> loss.contains("ahead") && loss.contains("--keep"));
            Bequest joined = edited.then(full, both);
            assertThat(joined.places()).isNotEmpty();
            Bequest left = joined.then(full, Bequest.define(text.formatted("board", 1, "sync(y, board)")));
            assertThat(left.places()).isNotEmpty();
            Definition back = Bequest.define(text.formatted("out, board", 1, "sync(y, out) sync(y, board)"));
            assertThat(left.then(full, back).inheritance.losses()).isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "meter(w, x)",
                "binop<\"a\">(w, credit, x) fifofull<0>(y, credit)",
                "binop<\"[a, b]\">(w, credit, x) fifofull<0>(y, credit)"
            })
    void anItemThatPassesACountOrTakesACreditIsNoTotal(String middle) {
        String row = "meter(a?, b!) { #RBA\n $n = 0;\n {a, b} b = a, $n' = $n + 1\n }" + " main(in, out%s) { %s(in, w) "
                + middle + " fifo<9>(x, y) %s(y, out) %s }";
        String mask = "transformer<\"value.id\">";
        Definition before = Bequest.define(row.formatted("", "sync", mask, ""));
        Definition after = Bequest.define(row.formatted(", audit", mask, mask, "sync(y, audit)"));

        assertRefused(new Bequest(before, atX("1"), after), PARTWAY);
        Function<String, List<String>> taken =
                name -> name.endsWith("$n") || name.endsWith("credit") ? List.of(name) : List.of();
        assertThat(new Bequest(before, taken, after).places()).hasSize(1);
    }

    /** The first rules become the second, while the cell is full. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            $m | {a} $m' = a%s, $n' = $n + 1; {b} b = $m%s                            | ""   | *10  | *10  | ""
            $k | {a} $m' = a; {~a} $k' = $m%s, $m' = null; {b} b = $k%s, $k' = null   | *10  | ""   | ""   | *10
            $m | {a} $m = null, $m' = a; {a} $m' = $m + a%s; {b} b = $m%s             | *10  | ""   | ""   | *10
            $m | {a, c} $m' = %s; {b, d} b = %s, d = %<s                              | a    | $m   | c    | -$m
            $m | {a} %s, $m' = a; {b, c} %s, b = c, $m' = null                        | a = a | $m = 1 | a = 1 | $m != null
            $m | {a, c} $m' = %s; {b, c} b = %s, $m' = null                           | a-c  | $m-c | c-a  | c-$m
            """)
    void nothingMovesAcrossAnyCellOfAChannel(
            String cell, String rules, String in, String out, String in2, String out2) {
        String text = "hold(a?, c?, b!, d!) { #RBA\n $n = 0;\n " + rules.replace(";", "\n")
                + "\n }\n main(in, other, out, rest) { sync(in, x) hold(x, other, y, rest) sync(y, out) }";
        Function<String, List<String>> full = name -> name.endsWith(cell) ? List.of("7") : List.of();
        Definition before = Bequest.define(text.formatted(in, out));

        assertRefused(new Bequest(before, full, Bequest.define(text.formatted(in2, out2))), PARTWAY);
        for (String oneSide : List.of(text.formatted(in2, out), text.formatted(in, out2))) {
            assertThat(new Bequest(before, full, Bequest.define(oneSide)).places())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a - $last", "$last", "a"})
    void aThresholdAgainstTheLastItemMayBeEdited(String report) {
        String text = """
                rise<enough:string>(a?, b!) { #RBA
                  {a, b} enough(a, $last), b = %s, $last' = a
                  {a, ~b} !enough(a, $last)
                }
                main(in, out) { sync(in, x) rise<"a > b + %d">(x, y) sync(y, out) }""";

        assertThat(Bequest.of(text.formatted(report, 5), text.formatted(report, 3), "x->y:$last")
                        .places())
                .hasSize(1);
    }

    @Test
    void aCountBesideAVariableDoesNotKeepItsPastAlive() {
        String text = """
                latest(a?, b!) { #RBA
                  $n = 0;
                  {a} $m' = a, $n' = $n + 1
                  {b} b = $m
                }
                main(in, out) { transformer<"value * %d">(in, x) latest(x, y) transformer<"value * %d">(y, out) }""";
        Function<String, Function<String, List<String>>> holding = item ->
                name -> name.endsWith("$m") ? List.of(item) : name.endsWith("$n") ? List.of("n" + item) : List.of();
        Bequest first = new Bequest(
                Bequest.define(text.formatted(1, 1)), holding.apply("7"), Bequest.define(text.formatted(2, 1)));
        Definition last = Bequest.define(text.formatted(2, 3));

        assertRefused(first.then(holding.apply("7"), last), "from before a change");
        assertThat(first.then(holding.apply("8"), last).places()).hasSize(2);
    }

    @Test
    void anOldItemBesideATotalDoesNotReachANewPort() {
        String text =
                "main(in, out%s) { filter<\"value > %d\">(in, a) readwrite<\"a + b\">(x, a) sync(a, x) fifo1(x, y) sync(y, out) %s }";
        Bequest edited = new Bequest(
                Bequest.define(text.formatted("", 0, "")), atX("1"), Bequest.define(text.formatted("", 1, "")));

        assertRefused(
                edited.then(atX("1"), Bequest.define(text.formatted(", board", 1, "sync(y, board)"))),
                "from before a change");
    }

    @Test
    void norDoesOneThatChoosesARoutersOutput() {
        String choice = "xrouter(%1$s, %2$s, r) filter<\"value > 0\">(%1$s, yes) syncdrain(yes, %2$s) sync(r, rest)";
        String late = "main(in, out, rest) { sync(in, a) fifo1(a, b) sync(c, out) " + choice.formatted("b", "c") + " }";
        String early = "main(in, out, rest) { fifo1(a, b) sync(b, out) " + choice.formatted("in", "a") + " }";

        assertThat(Bequest.of(late, early, "a->b").inheritance.losses()).hasSize(1);
    }

    @Test
    void aSharedBufferMayGainAReaderOrLoseOne() {
        String one = "main(in, other, a, b) { fifo1(in, m) sync(m, a) sync(other, b) }";
        String both = "main(in, other, a, b) { fifo1(in, m) sync(m, a) sync(m, b) sync(other, b) }";

        assertThat(Bequest.of(one, both, "in->m").places()).containsOnly(entry("in->m", "in->m"));
        assertThat(Bequest.of(both, one, "in->m").places()).containsOnly(entry("in->m", "in->m"));
    }

    @Test
    void aReaderThatMovesAcrossABufferNeitherMissesItsItemsNorGetsThemTwice() {
        String before = "main(in, a, b) { fifo1(in, m) sync(m, a) sync(in, b) }";
        String behind = "main(in, a, b) { fifo1(in, m) sync(m, a) sync(m, b) }";

        assertRefused(Bequest.of(before, behind, "in->m"), PARTWAY);
        assertRefused(Bequest.of(behind, before, "in->m"), PARTWAY);
    }

    @Test
    void aReaderThatLeavesDoesNotComeBackBehindItemsThatItHasHad() {
        String row = "main(in, a%s) { sync(in, x) fifo1(x, y) sync(y, a) %s }";
        Bequest first = new Bequest(
                Bequest.define(row.formatted(", b", "sync(in, b)")), atX("1"), Bequest.define(row.formatted("", "")));

        assertRefused(first.then(atX("1"), Bequest.define(row.formatted(", b", "sync(y, b)"))), "from before a change");
        assertRefused(first.then(atX("1"), Bequest.define(row.formatted(", c", "sync(y, c)"))), "from before a change");
    }

    @Test
    void aTransformerMayBeEditedAfterASubscriberHasGone() {
        String one =
                "main(in, a) { sync(in, x) fifo1(x, y) filter<\"value > 1\">(y, z) transformer<\"value * 2\">(z, a) }";
        String two = one.replace("a) {", "a, b) { fifo1(in, b)");
        Bequest first = new Bequest(Bequest.define(two), atX("1"), Bequest.define(one));

        assertThat(first.then(atX("1"), Bequest.define(one.replace("* 2", "* 3")))
                        .places())
                .hasSize(1);
        assertRefused(first.then(atX("1"), Bequest.define(one.replace("> 1", "> 5"))), "from before a change");
    }

    @Test
    void aTransformerIsNotEditedAheadOfItemsThatMissedANewSubscriber() {
        String one = "main(in, a) { sync(in, x) fifo<9>(x, y) transformer<\"value * 2\">(y, a) }";
        String two = one.replace("a) {", "a, b) { fifo1(in, b)");
        Definition edited = Bequest.define(two.replace("* 2", "* 3"));
        Bequest first = new Bequest(Bequest.define(one), atX("1"), Bequest.define(two));

        assertThat(first.then(atX("1"), edited).inheritance.losses())
                .singleElement()
                .asString()
                .contains("from before a change", "--keep", "x->y");
        assertThat(first.then(atX("2"), edited).places()).hasSize(1);
    }

    @Test
    void anItemPassesEachOldStageOnceWhenAStageIsAddedInFront() {
        String stage = "stage<e:string>(a, b) { fifo1(a, x) transformer<e>(x, b) }";
        String before = stage + "main(in, out) { stage<\"value + 1\">(in, m) stage<\"value * 2\">(m, out) }";
        String after =
                before.replace("{ stage<\"value + 1\">(in,", "{ stage<\"-value\">(in, k) stage<\"value + 1\">(k,");

        assertThat(Bequest.of(before, after, "in->stage#1/x", "m->stage#2/x").places())
                .containsOnly(entry("in->stage#1/x", "k->stage#2/x"), entry("m->stage#2/x", "m->stage#3/x"));
    }

    @Test
    void lanesToOnePortThatAreAllEditedAreAmbiguous() {
        String lane = "lane<f:string, t:string>(a, b) { filter<f>(a, x) fifo1(x, y) transformer<t>(y, b) }";
        String lanes = lane
                + "main(in, out) { lane<\"value > %d\", \"%<d\">(in, out) lane<\"value < %d\", \"%<d\">(in, out) }";

        assertRefused(
                Bequest.of(lanes.formatted(1, 2), lanes.formatted(3, 4), "lane#1/x->lane#1/y"), "no clear successor");
    }

    @Test
    void aBufferThatNobodyReadsFollowsThePortThatItLetsThrough() {
        String gate = "gate(a, b) { fifo1(a, x) sync(b, y) sync(y, z) syncdrain(x, z) }";
        String before = gate + "main(in, p, q) { gate(in, p) gate(in, q) }";

        assertThat(Bequest.of(before, gate + "main(in, p, q) { gate(in, q) gate(in, p) }", "in->gate#1/x")
                        .places())
                .containsOnly(entry("in->gate#1/x", "in->gate#2/x"));
        assertThat(Bequest.of(before, gate + "main(in, r, q) { gate(in, r) gate(in, q) }", "in->gate#1/x")
                        .inheritance
                        .losses())
                .hasSize(1);
    }

    @Test
    void aSequencersTurnStaysWithItsPorts() {
        String before = "main(p[1..3], q[1..3]) { sequencer(p[1..3]) sequencer(q[1..3]) }";
        String after = "main(p[1..3], q[1..3]) { sequencer(q[1..3]) sequencer(p[1..3]) }";

        for (String buffer : Bequest.holders(Bequest.define(before))) {
            String other = buffer.contains("sequencer#1")
                    ? buffer.replace("sequencer#1", "sequencer#2")
                    : buffer.replace("sequencer#2", "sequencer#1");
            assertThat(Bequest.of(before, after, buffer).places()).containsOnly(entry(buffer, other));
        }
    }

    @Test
    void aSequencerHasOneTokenAfterItGrowsOrShrinks() {
        String sequencer = "main(p[1..%d]) { sequencer(p[1..%<d]) }";
        for (int size : List.of(2, 3, 5, 9)) {
            for (String buffer : Bequest.holders(Bequest.define(sequencer.formatted(4)))) {
                Bequest change = Bequest.of(sequencer.formatted(4), sequencer.formatted(size), buffer);
                long fresh = Bequest.define(sequencer.formatted(size)).plan().parts().stream()
                        .flatMap(part -> part.buffers().stream())
                        .distinct()
                        .filter(each -> !each.initial().isEmpty() && !change.contents.containsKey(each.name()))
                        .count();

                assertThat(change.places().size() + fresh).isEqualTo(1);
            }
        }
    }

    @Test
    void listsThatWaitAtCancelledStopNoChangeThatKeepsThePlaces() {
        String bag = "main(in, out, cancel, gone) { cancellablebag<\"value\", %d>(in, out, cancel, gone) }";
        for (int places : List.of(2, 1)) {
            Bequest change = new Bequest(
                    Bequest.define(bag.formatted(2)),
                    name -> name.equals("in->out") ? List.of("1", "2", "3") : List.of(),
                    Bequest.define(bag.formatted(places)));

            assertThat(change.inheritance.losses()).hasSize(2 - places);
        }
    }

    @Test
    void deadLettersGoToAnyOfTheNewBuffersForThem() {
        String text = "main(in, out) { fifo1(in, a) transformer<\"value.x\">(a, b) sync(b, c) sync(c, out) }";
        Definition spread = Bequest.define(text, new PlacementRule("*", null, null, true));
        List<String> full = Collections.nCopies(65_536, "letter");

        Bequest change =
                new Bequest(spread, name -> name.endsWith("dead-letter") ? full : List.of(), Bequest.define(text));

        assertThat(change.inheritance.losses()).isEmpty();
        assertThat(change.contents).containsOnlyKeys("a->dead-letter");
        assertThat(change.contents.get("a->dead-letter")).hasSize(4 * 65_536);
    }

    @Test
    void itemsAreNotGatheredOnAShardThatCannotHoldThem() {
        String row = "main(in, out) { fifo<50>(in, a) fifo<50>(a, out) }";
        Definition spread = Bequest.define(row, new PlacementRule("*", null, null, true));
        Consignments gathering =
                new Bequest(spread, name -> Collections.nCopies(50, name), Bequest.define(row)).consignments;

        assertThat(gathering.needs(_ -> 50 << 20).values()).containsExactly(100L << 20);
        assertThat(gathering.needs(_ -> 1 << 20).values())
                .as("if the items are one value")
                .containsExactly(2L << 20);
    }

    @Test
    void aWideAndDeepConnectorIsMatchedInLinearTime() {
        String taps =
                "main(in, out[1..%d]) { sync(in, x[0]) for i = 1..%<d { fifo1(x[i-1], x[i]) sync(x[i], out[i]) } }";
        Definition before = Bequest.define(taps.formatted(30_000));
        Definition after = Bequest.define(taps.formatted(30_001));

        Bequest change = Assertions.assertTimeout(Duration.ofSeconds(60), () -> new Bequest(before, List::of, after));

        assertThat(change.places())
                .hasSize(30_000)
                .allSatisfy((item, place) -> assertThat(place).isEqualTo(item));
    }

    private static Function<String, List<String>> atX(String item) {
        return name -> name.startsWith("x->y") ? List.of(item) : List.of();
    }

    private static String feeds(String... tenants) {
        return FEED + "main(in, " + String.join(", ", tenants) + ") {"
                + Stream.of(tenants).map(" feed<\"%s\">(in, %<s)"::formatted).collect(Collectors.joining())
                + " }";
    }

    private static String numbered(String... tenants) {
        return FEED + "main(in, out[1.." + tenants.length + "]) {"
                + IntStream.range(0, tenants.length)
                        .mapToObj(index -> " feed<\"%s\">(in, out[%d])".formatted(tenants[index], index + 1))
                        .collect(Collectors.joining())
                + " }";
    }

    private static void assertRefused(Bequest change, String cause) {
        assertThat(change.inheritance.losses()).singleElement().asString().contains(cause);
    }
}
