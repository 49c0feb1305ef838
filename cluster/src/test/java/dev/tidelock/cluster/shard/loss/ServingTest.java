package dev.tidelock.cluster.shard.loss;

import static dev.tidelock.cluster.catalog.Catalogs.edited;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.shard.state.HeldParts;
import dev.tidelock.cluster.shard.state.ShardFact;
import dev.tidelock.cluster.shard.state.ShardFacts;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.StoredPart;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shard 1, on which version 1 of the catalog has deployed "q". */
class ServingTest {
    private static final Catalog DEPLOYED =
            edited(Catalog.EMPTY, edit -> edit.put(new Deployment("q", new State.Running(Catalogs.layout(1, 1)))));
    private static final Catalog RECOVERED = edited(DEPLOYED, edit -> edit.noteRecovered(1));
    private static final ShardMachine.Holdings EMPTY = new ShardMachine.Holdings(HeldParts.none(1), ShardFacts.NONE);

    private static ShardMachine.Holdings running(ShardFact... facts) {
        return new ShardMachine.Holdings(
                HeldParts.none(1).with(Map.of("q", List.of(new StoredPart("q", 1, 1, 0, StoredPart.State.RUNNING)))),
                ShardFacts.of(List.of(facts)).with(new ShardFact.Order("q", 1)));
    }

    private static Serving judge(ShardMachine.Holdings holdings, Catalog catalog) {
        return Serving.judge(1, holdings, catalog, null);
    }

    @Test
    void aShardThatLacksAPartIsDoubtedUntilAnOperatorAcceptsThat() {
        assertThat(judge(running(), DEPLOYED)).isEqualTo(new Serving.Allowed());
        assertThat(judge(EMPTY, DEPLOYED)).isEqualTo(new Serving.Doubted());
        assertThat(judge(EMPTY, RECOVERED)).isEqualTo(new Serving.Allowed());
    }

    @Test
    void aLoggedStopEndsOnlyWithALaterRecovery() {
        long recovery = RECOVERED.version();

        assertThat(judge(running(new ShardFact.Stop("q", 1)), DEPLOYED))
                .isEqualTo(new Serving.Stopped("a neighbouring shard knows of a later state of q"));
        assertThat(judge(running(new ShardFact.Stop("q", 1)), RECOVERED)).isEqualTo(new Serving.Allowed());
        assertThat(judge(running(new ShardFact.Stop("q", recovery + 1)), RECOVERED))
                .isInstanceOf(Serving.Stopped.class);
    }

    @Test
    void aLogThatLacksARecoveryWhichItOnceHadIsDoubted() {
        Catalog resumed = edited(RECOVERED, edit -> edit.noteResumed(1, RECOVERED.version()));

        assertThat(judge(running(), resumed)).isEqualTo(new Serving.Doubted());
        assertThat(judge(running(new ShardFact.Recovered(RECOVERED.version())), resumed))
                .isEqualTo(new Serving.Allowed());
    }

    @Test
    void whatACopyHasSeenStopsItUntilTheNextRecovery() {
        var seen = new Serving.Rollback("it is old", DEPLOYED.version());

        assertThat(Serving.judge(1, running(), DEPLOYED, seen)).isEqualTo(new Serving.Stopped("it is old"));
        assertThat(seen.stands(1, DEPLOYED)).isTrue();
        assertThat(seen.stands(1, RECOVERED)).isFalse();
        assertThat(seen.stands(2, RECOVERED)).isTrue();
    }
}
