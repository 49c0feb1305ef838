package dev.tidelock.compiler.place;

import static dev.tidelock.compiler.Plans.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Plans;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Neighbourhood;
import dev.tidelock.model.Part;
import dev.tidelock.model.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans meet what their channels need, and a stored one that does not is found. */
class NeedsTest {
    private static final int AT_ONE_SITE = 9;
    private static final String SORTED = """
            t(request, far, near) {
              bag<9>(request, x) filter<"value.far">(x, f) fifo<9>(f, far) filter<"!value.far">(x, n) fifo<9>(n, near)
            }""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cancellablejobs<"value", "1h", 3, 9>(x, out, other, out, out, other, out) | false
            cancellablejobs<"value", "1h", 3, 9>(other, out, other, out, out, x, out) | false
            cancellablebag<"value", 9>(x, out, other, out)                            | false
            join<"value", "1h", 9>(x, other, out, out)                                | false
            jobs<"value", "1h", 3, 9>(x, out, other, out, out)                        | true
            """)
    void aBufferThatDecidesItsInputsKeepsTheirRegionATree(String buffer, boolean mesh) {
        Connector connector = Plans.compile("t(in, other, out) { sync(in, x) " + buffer + " }");
        Plan plan = Meshes.wherePossible(Plans.plan(connector, at("in", "b"), at("*", "a")));

        assertThat(Plans.fragments(plan).stream().anyMatch(fragment -> fragment.neighbourhood() != null))
                .isEqualTo(mesh);
        assertThat(flaws(connector, plan)).isEmpty();
        Plan meshed = plan.withFragments(fragment ->
                fragment.cuts().isEmpty() ? fragment : fragment.in(new Neighbourhood(List.of(), List.of())));
        assertThat(flaws(connector, meshed)).hasSize(mesh ? 0 : 1);
    }

    @Test
    void aBagAtOneSiteTakesNoOtherBufferThere() {
        Connector connector = Plans.compile("""
                t(order, work, result, done, slot, yard, cancel, gone) {
                  cancellablejobs<"value", "1h", 3, 9>(order, work, result, done, done, cancel, gone)
                  cancellablebag<"value", 9>(slot, yard, cancel, gone)
                }""");
        List<ShardSlot> slots = new ArrayList<>(Plans.cluster(9));
        slots.add(new ShardSlot(AT_ONE_SITE, "c", "m2", true, 0));
        Plan plan = Planner.plan(
                "t", 1, connector, List.of(new PlacementRule("yard", "c", "site", false), at("*", "a")), slots);

        assertThat(Plans.buffers(plan)).noneMatch(buffer -> buffer.readerShard() == AT_ONE_SITE);
        assertThat(flaws(connector, plan)).isEmpty();
        Plan weakened = withBuffers(
                plan, buffer -> new Buffer(buffer.name(), 9, List.of(), AT_ONE_SITE, AT_ONE_SITE, buffer.keyed()));
        assertThat(flaws(connector, weakened)).singleElement().asString().startsWith("order->work lies at one site");
    }

    @Test
    void aQueueThatIsReadAtOneSiteDoesNotLieAtAnother() {
        List<ShardSlot> slots = new ArrayList<>(Plans.cluster(9));
        slots.add(new ShardSlot(AT_ONE_SITE, "c", "m2", true, 0));
        slots.add(new ShardSlot(AT_ONE_SITE + 1, "b", "m1", true, 0));
        List<PlacementRule> rules =
                List.of(new PlacementRule("far", "b", "site", false), new PlacementRule("*", "c", "site", false));

        Connector connector = Plans.compile(SORTED);

        assertThat(buffer(Planner.plan("t", 1, connector, rules, slots, null, false, 3), "f->far")
                        .readerShard())
                .isLessThan(AT_ONE_SITE);
        assertThat(buffer(Planner.plan("t", 1, connector, rules, slots), "f->far"))
                .returns(AT_ONE_SITE, Buffer::writerShard)
                .returns(AT_ONE_SITE + 1, Buffer::readerShard);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lossy(in, x) sync(other, x)                | true
            prioritymerger(in, other, x)               | true
            lossy(in, x) delay<"1s", 9>(other, x)      | false
            lossy(in, x) lossy(other, y) fifo1(y, x)   | false
            """)
    void aFifoBehindALossyAtOneSiteIsAsDurableAsItsReader(String before, boolean split) {
        Connector connector = Plans.compile("t(in, other, out) { " + before + " fifo<9>(x, out) }");
        List<ShardSlot> slots = new ArrayList<>(Plans.cluster(9));
        slots.add(new ShardSlot(AT_ONE_SITE, "c", "m2", true, 0));
        List<PlacementRule> rules = List.of(at("out", "a"), new PlacementRule("*", "c", "site", false));
        Plan plan = Planner.plan("t", 1, connector, rules, slots);
        Plan atLevel3 = Planner.plan("t", 1, connector, rules, slots, null, false, 3);

        assertThat(List.of(plan, atLevel3))
                .noneMatch(each -> buffer(each, "x->out").readerShard() == AT_ONE_SITE);
        assertThat(isSplit(plan, "x->out")).isEqualTo(split);
        assertThat(isSplit(atLevel3, "x->out")).isFalse();
        assertThat(flaws(connector, plan)).isEmpty();
        assertThat(flaws(connector, atLevel3, 3)).isEmpty();
        assertThat(flaws(connector, atLevel3)).hasSize(split ? 1 : 0);
        Plan atWriter = withBuffers(
                plan, buffer -> new Buffer(buffer.name(), 9, List.of(), AT_ONE_SITE, AT_ONE_SITE, buffer.keyed()));
        assertThat(flaws(connector, atWriter, 3)).singleElement().asString().startsWith("x->out lies at one site");
    }

    /** The engine asks the other half only in a region that is not cut. */
    @Test
    void whateverTheSitesNoFifoIsWeakerThanItsReaderOrSplitBesideACut() {
        Connector connector = Plans.compile("""
                t(in, tap, low, out, add, ask, got) {
                  sync(in, m) lossy(m, x) fifo<9>(x, tap) fifo<9>(m, n) fifo<9>(n, h) prioritymerger(h, low, o) fifo<9>(o, out)
                  lossy(add, y) fifo<9>(y, z) fifo<9>(y, w) sync(w, got) pool<"value", "true", 9>(z, never, ask, p) fifo1(p, got)
                }""");
        List<ShardSlot> slots = new ArrayList<>(Plans.cluster(9));
        slots.add(new ShardSlot(AT_ONE_SITE, "c", "m2", true, 0));
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<PlacementRule> rules = Stream.of("in", "m", "tap", "n", "low", "out", "add", "w", "ask", "got")
                    .filter(_ -> random.nextInt(4) > 0)
                    .map(node -> random.nextBoolean() ? new PlacementRule(node, "c", "site", false) : at(node, "a"))
                    .toList();
            Plan plan = Planner.plan("t", 1, connector, rules, slots);

            assertThat(flaws(connector, plan)).as("%s", rules).isEmpty();
            assertThat(Plans.fragments(plan))
                    .as("%s", rules)
                    .filteredOn(fragment -> fragment.ends().stream()
                            .anyMatch(end -> end.lossy() && !end.kind().port() && isSplit(plan, end.name())))
                    .allMatch(fragment -> fragment.cuts().isEmpty());
        }
    }

    @Test
    void aBufferThatCouldHoldBackOnlySomeOfABagsItemsIsNotSplit() {
        Connector connector = Plans.compile(SORTED);
        Plan plan = Plans.plan(connector, at("far", "b"), at("*", "a"));

        assertThat(isSplit(plan, "f->far")).isFalse();
        assertThat(flaws(connector, plan)).isEmpty();
        Plan split = withBuffers(
                plan, buffer -> buffer.name().equals("f->far") ? new Buffer("f->far", 9, List.of(), 0, 1) : buffer);
        assertThat(flaws(connector, split, 3)).singleElement().asString().startsWith("f->far is split");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            pool<"value", "true", 9>(other, never, x, f)
            xrouter(x, f, other)
            """)
    void oneThatTreatsAllAlikeIs(String way) {
        Connector connector =
                Plans.compile("t(request, other, far) { bag<9>(request, x) " + way + " fifo<9>(f, far) }");

        assertThat(isSplit(Plans.plan(connector, at("far", "b"), at("*", "a")), "f->far"))
                .isTrue();
    }

    @Test
    void twoBagsWithSuchABufferBetweenThemShareAShard() {
        Connector connector = Plans.compile(SORTED.replace("request, far, near", "request, other, out, near")
                .replace("}", "bag<9>(other, y) binop<\"a\">(y, far, out) }"));
        Plan plan = Plans.plan(connector, at("out", "b"), at("request", "a"), at("x", "a"));

        assertThat(isSplit(plan, "f->far")).isFalse();
        assertThat(flaws(connector, plan)).isEmpty();
    }

    @Test
    void aFifoThatMergesWithAnotherIsInNoStepOfItsOwnAccord() {
        Connector connector = Plans.compile("""
                t(request, far, near, out) {
                  bag<9>(request, x) fifo<9>(far, y) fifo<9>(near, y) binop<"a">(x, y, out)
                }""");

        assertThat(isSplit(Plans.plan(connector, at("far", "b"), at("*", "a")), "far->y"))
                .isFalse();
    }

    @Test
    void aFifoThatIsKeptWholeStaysAsDurableAsItsReader() {
        List<ShardSlot> slots = new ArrayList<>(Plans.cluster(9));
        slots.add(new ShardSlot(AT_ONE_SITE, "c", "m2", true, 0));
        List<PlacementRule> rules = List.of(at("far", "a"), new PlacementRule("*", "c", "site", false));

        Plan plan = Planner.plan("t", 1, Plans.compile(SORTED), rules, slots);

        assertThat(Plans.buffers(plan))
                .filteredOn(buffer -> buffer.name().equals("f->far"))
                .singleElement()
                .matches(buffer -> buffer.readerShard() != AT_ONE_SITE);
    }

    /** Whatever rules keep each rack's regions whole, the plan is made, and is one that nobody would place anew. */
    @Test
    void allThatIsTiedToARackMovesWithIt() {
        Connector connector = Plans.compile("""
                t(request, truck, out, near, slot, yard, cancel, gone) {
                  cancellablebag<"value", 9>(request, x, cancel, gone) cancellablebag<"value", 9>(slot, yard, cancel, gone)
                  filter<"value > 0">(x, f) fifo<9>(f, ask) pool<"value", "true", 9>(truck, never, ask, got) fifo<9>(got, out)
                  filter<"value < 0">(x, n) delay<"1s", 9>(n, near)
                }""");
        List<ShardSlot> slots = new ArrayList<>(Plans.cluster(9));
        slots.add(new ShardSlot(AT_ONE_SITE, "c", "m2", true, 0));
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<PlacementRule> rules = Stream.of(
                            "request", "x", "ask", "out", "near", "slot", "yard", "cancel", "gone")
                    .map(node -> random.nextBoolean()
                            ? new PlacementRule(node, "c", "site", false)
                            : at(node, random.nextBoolean() ? "a" : "b"))
                    .toList();

            assertThat(flaws(connector, Planner.plan("t", 1, connector, rules, slots)))
                    .as("%s", rules)
                    .isEmpty();
        }
    }

    private static boolean isSplit(Plan plan, String name) {
        return buffer(plan, name).writerShard() != buffer(plan, name).readerShard();
    }

    private static Buffer buffer(Plan plan, String name) {
        return Plans.buffers(plan).stream()
                .filter(each -> each.name().equals(name))
                .findAny()
                .orElseThrow();
    }

    private static List<String> flaws(Connector connector, Plan plan) {
        return flaws(connector, plan, AskedSplits.LEVEL);
    }

    private static List<String> flaws(Connector connector, Plan plan, int level) {
        return UnsafePlaces.in(connector, plan, shard -> shard == AT_ONE_SITE ? "c" : null, level);
    }

    private static Plan withBuffers(Plan plan, UnaryOperator<Buffer> change) {
        List<Part> parts = plan.parts().stream()
                .map(part -> new Part(
                        part.connector(),
                        part.deployment(),
                        part.shard(),
                        part.fragments(),
                        part.buffers().stream().map(change).toList(),
                        List.of()))
                .toList();
        return new Plan(parts, plan.portShards(), plan.regions(), plan.fragments(), plan.nodes());
    }
}
