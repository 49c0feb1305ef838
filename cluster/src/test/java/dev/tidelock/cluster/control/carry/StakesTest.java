package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.PlacementRule;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a change makes of state that is no item. */
class StakesTest {
    private static final List<Stake> SUBSCRIBED = List.of(new Stake(Stake.Kind.OFFSETS, null, 1));

    @Test
    void aLogThatOnlyHasSubscribersNeedsAnHeir() {
        String log = "main(in, out) { log<\"1h\", 9>(in, out) }";
        String fifo = "main(in, out) { fifo<9>(in, out) }";

        assertThat(change(log, fifo, stock("in->out", 0, List.of())).losses()).isEmpty();
        assertThat(change(log, fifo, stock("in->out", 0, SUBSCRIBED)).losses())
                .singleElement()
                .asString()
                .contains("is a log with offsets and subscribers", "--drop 'in->out'");
    }

    @Test
    void aLogThatATimerFeedsOutlastsItsRing() {
        String ticks =
                "main(out) { fifofull<\"tick\">(a, b) delay<\"1s\", 1>(b, a) sync(b, t) log<\"1h\", 9>(t, out) }";
        Stock log = stock("t->out", 3, SUBSCRIBED);
        Inheritance change = change(ticks, ticks.replace("tick", "tock"), log, stock("a->b", 1, List.of()));

        assertThat(change.losses()).isEmpty();
        assertThat(sources(change, "t->out")).containsExactly(new Heirs.Share("t->out", 0, 3));
        assertThat(new Losses(List.of(log), layout(Bequest.define(ticks))).undelivered())
                .hasSize(1);
    }

    @Test
    void anEmptyJobsHandsOnItsTable() {
        String jobs = "main(in, work, result, out, failed) { jobs<\"\", \"1s\", 3, 9>(in, work, result, out, failed) }";
        String name = Bequest.define(jobs).buffers().keySet().stream()
                .filter(buffer -> !Layout.BufferPlace.isForDeadLetters(buffer))
                .findFirst()
                .orElseThrow();

        assertThat(sources(change(jobs, jobs.replace("9", "10"), stock(name, 0, List.of())), name))
                .containsExactly(new Heirs.Share(name, 0, 0));
    }

    @Test
    void aPoolInALoopMayGetAnotherFits() {
        String loop =
                "main(add, remove, ask, out) { sync(add, free) pool<\"value.id\", \"b.size >= a.size\", 9>(free, remove, ask, got)"
                        + " fifo<9>(got, used) sync(used, out) sync(used, back) fifo1(back, free) }";
        String pool = Bequest.define(loop).buffers().values().stream()
                .filter(buffer -> buffer.keyed() != null)
                .findFirst()
                .orElseThrow()
                .name();

        assertThat(change(loop, loop.replace(">=", ">"), stock(pool, 1, List.of()))
                        .losses())
                .isEmpty();
    }

    @Test
    void aHistoryThatMustMoveDoesNotGoToASingleSite() {
        Definition planned = Bequest.define(
                "main(in, out) { fifo<9>(in, out) }",
                new PlacementRule("in", "a", null, false),
                new PlacementRule("out", "b", null, false));
        int lone = planned.plan().parts().getFirst().shard();
        int durable = planned.plan().parts().getLast().shard();
        var after = new Definition(
                planned.connector(),
                List.of(new PlacementRule("in", "a", "site", false)),
                planned.plan().endingWith(Set.of(lone)));

        for (int gone : List.of(100, 101)) {
            var history = new Found(gone, new Stock(End.Kind.TAKE, Stock.HISTORY, 0, 1, 0));
            var consignments = new Consignments(Heirs.NONE, List.of(history), after);

            assertThat(consignments.to(lone)).isEmpty();
            assertThat(consignments.to(durable)).hasSize(1);
        }
    }

    private static List<Heirs.Share> sources(Inheritance change, String buffer) {
        return change.heirs().heirs().stream()
                .filter(heir -> heir.name().equals(buffer))
                .flatMap(heir -> heir.shares().stream())
                .toList();
    }

    private static Stock stock(String buffer, long items, List<Stake> stakes) {
        return new Stock(End.Kind.POP, buffer, items, 0, -items).with(stakes);
    }

    private static Inheritance change(String from, String to, Stock... stocks) {
        Definition before = Bequest.define(from);
        List<Found> found = Stream.of(stocks).map(stock -> new Found(0, stock)).toList();
        return new Inheritance(found, layout(before), before, Bequest.define(to));
    }

    private static Layout layout(Definition definition) {
        return Layouts.of(1, "", definition);
    }
}
