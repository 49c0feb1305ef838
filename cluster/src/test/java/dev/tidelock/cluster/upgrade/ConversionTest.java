package dev.tidelock.cluster.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Bequest;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.control.carry.TokensTest;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.PlacementRule;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What a conversion decides. {@code StoredSamplesTest} and the fault scripts run it on the folders of real releases. */
public class ConversionTest {
    private static final String PASS = "filter<\"true\">";
    private static final String START = "sequencer#2/turn[3]->sequencer#2/turn[1]";
    private static final String SECOND = "sequencer#2/turn[1]->sequencer#2/turn[2]";

    private interface Rule {
        Map<Holder, Holder> heirs(RecordedChange change) throws Conversion.AmbiguousException;
    }

    @Test
    void itemsFromAPortThatIsGoneAreToldFromTokens() {
        assertThat(stranded("main(out, p) { fifo1(old, out) fifofull<0>(s, p) }", "s->p", 1, "0"))
                .containsExactly("old->out");
    }

    @Test
    void evenWhereATokenCanGetIntoTheirBuffer() {
        String row =
                "main(out) { fifofull<0>(s, t) %s(t, old) fifo<9>(old, x) %<s(x, y) fifo1(y, out) }".formatted(PASS);

        assertThat(stranded(row, "old->x", 5, "0")).containsExactly("old->x", "y->out");
        assertThat(stranded(row, "old->x", 1, "7")).containsExactly("old->x", "y->out");
        assertThat(stranded(row, "old->x", 1, "0")).isEmpty();
    }

    @Test
    void tokensCountAsItemsIfAPutPortIsGone() {
        var token = new Stock(End.Kind.POP, "s->t", 1, 1, 0);
        Layout layout = converted(
                Bequest.define("main(in) { fifofull<0>(s, t) syncdrain(in, t) }"), List.of(new Found(0, token)), "0");

        for (String port : List.of("in", "gone")) {
            List<Stock> stocks = List.of(token, new Stock(End.Kind.PUT, port, 0, 1, 0));

            assertThat(requireNonNull(UnrecordedLineage.doubtingTokens(layout, stocks)
                                    .lineage())
                            .stranded())
                    .isEqualTo(port.equals("gone") ? List.of("s->t") : List.of());
        }
    }

    @Test
    void aChangeThatAnEarlierReleaseRecordedIsFinishedByItsRules() {
        String queue = "main(in, out) { fifo<9>(in, x) sync(x, out) }";
        String row = "main(in, out) { transformer<\"value.a\">(in, x) fifo<9>(x, y) transformer<\"value.b\">(y, out) }";
        Definition renamed = Bequest.define(queue.replace("out", "exit"));
        Definition edited = Bequest.define(row.replace("value.", "value.new_"));

        assertThat(finish(Bequest.define(queue), "in->x", renamed, RecordedChange::heirsByName))
                .containsOnly(entry("in->x", "in->x"));
        assertThat(finish(Bequest.define(row), "x->y", edited, change -> change.successors(Set.of(), List.of())))
                .containsOnly(entry("x->y", "x->y"));
        assertThatThrownBy(() -> finish(Bequest.define(queue), "in->x", edited, RecordedChange::heirsByName))
                .hasMessageContaining("what in->x holds has no place");
    }

    @Test
    void aRingThatAnEarlierReleaseHasHalfInstalledEndsWithOneToken() {
        assertThat(restOfRing(1)).as("it was started afresh").isEmpty();
        assertThat(restOfRing(0)).as("it kept its token").containsOnly(entry(SECOND, SECOND));
        assertThatThrownBy(() -> restOfRing(2)).hasMessageContaining("do not show whether the ring");
    }

    @Test
    void aPartWithoutItsListGetsTheSavingPortsOfItsWholeRegion() {
        Definition listed = Bequest.define(
                "main(in, out) { lossy(in, m) sync(m, out) }", at("in", "a"), at("m", "b"), at("out", "c"));
        Plan plan = listed.plan();
        List<Part> parts = plan.parts().stream()
                .map(part -> new Part(part.connector(), 1, part.shard(), part.fragments(), part.buffers(), null))
                .toList();
        var old = new Definition(
                listed.connector(),
                listed.placement(),
                new Plan(parts, plan.portShards(), 1, parts.size(), plan.nodes()));

        assertThat(requireNonNull(SavingPorts.addedTo(old)).plan().parts())
                .extracting(Part::savingPorts)
                .containsOnly(List.of("out"));
        assertThat(SavingPorts.addedTo(listed)).isNull();
    }

    /** Today's matching would swap the two lanes. */
    @Test
    void itemsGoWhereTheEarlierReleaseMeantThemTo() throws Exception {
        String lanes =
                "main(in, out) { fifo<2>(in, a) transformer<\"-value\">(a, b) %s(b, c) %s(c, x) fifo1(x, out) sync(c, y) fifo1(y, out) }";
        Definition before = Bequest.define(lanes.formatted("fifo<2>", "filter<\"value > 2\">"));
        Definition after = Bequest.define(lanes.formatted("filter<\"value < 2\">", "sync"));

        assertThat(finish(before, "x->out", after, change -> change.successors(Set.of(), List.of())))
                .containsOnly(entry("x->out", "x->out"));
    }

    @Test
    void aHalfInstalledChangeThatCannotBeFinishedStopsAndAsks() {
        Layout layout =
                Layouts.of(1, "", Bequest.define("main(in, out) { fifo1(in, out) }", at("in", "a"), at("out", "b")));
        var row = new Deployment("c", new Changing.Filling(layout, layout, null));
        var absent = new Orders.Held(null, null);
        var installed =
                new Orders.Held(new StoredPart("c", 1, layout.shards().getFirst(), 0, StoredPart.State.FROZEN), null);
        var shards = new Looking(List.of(installed, absent));

        assertThat(new Conversion(shards, _ -> null).next(row).row().state())
                .isInstanceOfSatisfying(
                        Changing.Stranded.class,
                        stranded -> assertThat(stranded.why()).contains("its definition was lost", "undeploy --force"));
    }

    /** Those releases did not record where an item came from. */
    @Test
    void anItemWithTheBytesOfATokenThatHasLeftPassesForThatToken() {
        List<String> withItems = stranded(
                "main(out) { fifofull<0>(s, t) %s(t, old) fifo<9>(old, out) }".formatted(PASS), "old->out", 1, "0");

        assertThat(withItems).doesNotContain("old->out");
    }

    /** Its installed parts have fired, so what they hold says nothing of where the other items belong. */
    @Test
    void aLaterItemInAnInstalledPartTakesNoHeldItemsPlace() {
        Definition queues = Bequest.define(
                "main(a, b, c, d) { fifo<9>(a, b) fifo<9>(c, d) }", at("a", "a"), at("b", "a"), at("*", "b"));
        int installed = requireNonNull(queues.buffers().get("c->d")).readerShard();
        List<Stock> found = List.of(new Stock(End.Kind.POP, "c->d", 1, 0, 0));
        Map<String, String> places =
                finish(queues, "a->b", queues, change -> change.successors(Set.of(installed), found));

        assertThat(places).containsOnly(entry("a->b", "a->b"));
    }

    /** Shards that hold nothing, and take no order that would change that. */
    private record Looking(List<Orders.Held> parts) implements Shards {
        @Override
        public <Q, R> List<R> order(Layout layout, Method<Q, R> method, Function<Orders.Target, Q> request) {
            assertThat(method.name()).isEqualTo(Orders.LOOK.name());
            return parts.stream().map(method.reply()::cast).toList();
        }

        @Override
        public List<Found> count(Layout layout) {
            return List.of();
        }

        @Override
        public List<Found> drain(Layout layout) {
            return List.of();
        }

        @Override
        public List<Stock> remains(Layout layout) {
            return List.of();
        }

        @Override
        public List<String> items(Layout layout, Found buffer) {
            return List.of();
        }

        @Override
        public Layout install(Changing change, List<Found> stocks, Map<Holder, Holder> heirs) {
            throw new AssertionError("parts were installed");
        }
    }

    /** The layout of a connector of release 0.2, once it has been converted while its buffers held copies of that value. */
    public static Layout converted(Definition definition, List<Found> stocks, String value) {
        Layout layout = Layouts.of(1, "", definition);
        var lineage = new UnrecordedLineage(definition);
        Set<String> withItems = lineage.withItems(
                layout, stocks, found -> Collections.nCopies((int) found.stock().items(), value));
        return layout.withLineage(lineage.assumed(withItems, Found.stocks(stocks)));
    }

    private static List<String> stranded(String treo, String buffer, int items, String value) {
        var held = new Found(0, new Stock(End.Kind.POP, buffer, items, items, 0));
        return requireNonNull(
                        converted(Bequest.define(treo), List.of(held), value).lineage())
                .stranded();
    }

    /** Where a token that was at site b goes, if the new part at site a, where the ring starts, has so many. */
    private static Map<String, String> restOfRing(int tokens) {
        PlacementRule[] split = {at("in", "a"), at("out", "a"), at("ready[2]", "b")};
        String row = TokensTest.lanes(3, "sync", "%s").replaceAll("main.*", "").replace("lanes(", "main(");
        Definition after = Bequest.define(row.formatted(PASS), split);
        int installed = requireNonNull(after.buffers().get(START)).readerShard();
        assertThat(requireNonNull(after.buffers().get(SECOND)).readerShard()).isNotEqualTo(installed);
        List<Stock> found = List.of(new Stock(End.Kind.POP, START, tokens, 0, 0));
        return finish(
                Bequest.define(row.formatted("sync"), split),
                SECOND,
                after,
                change -> change.successors(Set.of(installed), found));
    }

    private static Map<String, String> finish(Definition before, String holder, Definition after, Rule rule) {
        return new Bequest(before, name -> name.equals(holder) ? List.of(name) : List.of(), after, stocks -> {
                    try {
                        return rule.heirs(new RecordedChange(
                                Layouts.of(1, "", before), before, Layouts.of(2, "", after), after, stocks));
                    } catch (Conversion.AmbiguousException e) {
                        throw new IllegalStateException(e);
                    }
                })
                .arrivals();
    }

    private static PlacementRule at(String nodes, String site) {
        return new PlacementRule(nodes, site, null, false);
    }
}
