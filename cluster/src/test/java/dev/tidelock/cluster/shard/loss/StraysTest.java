package dev.tidelock.cluster.shard.loss;

import static dev.tidelock.engine.StoredPart.State.FROZEN;
import static dev.tidelock.engine.StoredPart.State.IDLE;
import static dev.tidelock.engine.StoredPart.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.shard.state.HeldParts;
import dev.tidelock.cluster.shard.state.ShardFact;
import dev.tidelock.cluster.shard.state.ShardFacts;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.StoredPart;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shard 1 against a catalog, at version 1, in which deployment 7 of "q" began on that shard. */
class StraysTest {
    private static final Layout HERE = Catalogs.layout(7, 1);
    private static final Layout AWAY = HERE.moved(1, 2);
    private static final Layout BACK = AWAY.moved(2, 1);

    private static Catalog catalog(State state) {
        return Catalogs.edited(Catalog.EMPTY, edit -> edit.put(new Deployment("q", state)));
    }

    private static ShardMachine.Holdings holding(long deployment, int moves, StoredPart.State state, long fence) {
        return new ShardMachine.Holdings(
                HeldParts.none(1).with(Map.of("q", List.of(new StoredPart("q", deployment, 1, moves, state)))),
                ShardFacts.NONE.with(new ShardFact.Order("q", fence)));
    }

    private static List<String> orders(ShardMachine.Holdings holdings, State state) {
        return Strays.missedOrders(1, holdings, catalog(state)).stream()
                .map(order -> order.action().name().toLowerCase(Locale.ROOT))
                .toList();
    }

    @Test
    void aPartThatHasMovedBeenReplacedOrBeenUndeployedIsFrozen() {
        assertThat(orders(holding(7, 0, RUNNING, 1), new State.Running(AWAY))).containsExactly("freeze");
        assertThat(orders(holding(7, 0, RUNNING, 1), new State.Running(BACK))).containsExactly("freeze");
        assertThat(orders(holding(6, 0, RUNNING, 1), new State.Running(HERE))).containsExactly("freeze");
        assertThat(orders(holding(7, 0, RUNNING, 1), new State.Stopped(HERE, 0, null)))
                .containsExactly("freeze");
    }

    @Test
    void onlyThePartThatShouldRunIsThawed() {
        assertThat(orders(holding(7, 0, FROZEN, 1), new State.Running(HERE))).containsExactly("thaw");
        assertThat(orders(holding(7, 0, FROZEN, 1), new Changing.Freezing(HERE, HERE)))
                .isEmpty();
        assertThat(orders(holding(7, 0, FROZEN, 1), new State.Running(BACK))).isEmpty();
    }

    @Test
    void aPartThatAnUndeployLeftFrozenIsRetiredUnlessItWasSetAside() {
        assertThat(orders(holding(7, 0, FROZEN, 0), new State.Stopped(HERE, 0, null)))
                .containsExactly("retire");
        assertThat(orders(holding(7, 0, FROZEN, 1), new State.Stopped(HERE, 0, null)))
                .isEmpty();
        assertThat(orders(holding(7, 0, FROZEN, 0), new State.Stopped(AWAY, 0, null)))
                .isEmpty();
        assertThat(orders(holding(6, 0, FROZEN, 0), new State.Stopped(HERE, 0, null)))
                .isEmpty();
        assertThat(orders(holding(7, 0, FROZEN, 0), new Changing.Freezing(HERE, HERE)))
                .isEmpty();
    }

    @Test
    void aShardThatIsAheadOfTheViewIsLeftAlone() {
        assertThat(orders(holding(7, 0, FROZEN, 2), new State.Running(HERE))).isEmpty();
        assertThat(orders(holding(7, 2, RUNNING, 1), new Moving.Sending(AWAY, new Moving.Trip(2, 1), null)))
                .isEmpty();
        assertThat(orders(holding(8, 0, RUNNING, 1), new State.Running(HERE))).isEmpty();
        assertThat(Losses.waitingFor(1, holding(8, 0, RUNNING, 2), catalog(new State.Running(HERE))))
                .isNull();
    }

    @Test
    void anEarlierStayOrAnUnfinishedArrivalDoesNotPassForThePart() {
        Catalog back = catalog(new State.Running(BACK));

        assertThat(Losses.waitingFor(1, holding(7, 2, RUNNING, 1), back)).isNull();
        assertThat(Losses.waitingFor(1, holding(7, 0, FROZEN, 1), back)).contains("undeploy q");
        assertThat(Losses.waitingFor(1, holding(7, 2, IDLE, 1), back)).contains("undeploy q");
    }
}
