package dev.tidelock.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Layout.PartPlace;
import dev.tidelock.cluster.catalog.Shard;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the balancer acts: at once where a connector suffers, and otherwise hardly. */
class ReliefTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorThatKeepsUpIsLeftAlone(boolean ledTheCatalog) {
        World world = settled(9, 40_000);
        double killed = world.now;
        world.kill(world.busiest());
        if (ledTheCatalog) {
            world.replaceBalancer();
        }
        world.run(60);

        assertThat(world.decisionsSince(killed)).isZero();
    }

    @Test
    void aSuccessorThatFallsBehindIsRelievedInTwoSeconds() {
        World world = settled(9, 300_000);
        double killed = world.now;
        world.kill(world.busiest());
        world.run(2);
        assertThat(world.decisionsSince(killed)).isPositive();

        world.run(30);
        assertThat(world.behind.values()).allMatch(seconds -> seconds < 0.5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theHottestPartLeavesASlowedMachineForOneThatIsClearedForIt(long seed) {
        World world = new World(seed, 80, 800_000);
        world.run(60);
        String hottest = world.hottest("clearance");
        String slowed = world.serverOf(hub(world, hottest)).id();
        world.steal.put(slowed, 0.4);
        world.run(6);

        assertThat(world.serverOf(hub(world, hottest)).id()).isNotEqualTo(slowed);
        assertThat(world.catalog.deployments().on(hub(world, hottest).shard()))
                .filteredOn(other -> world.rate * world.shares.getOrDefault(other.name(), 0.0) > 3_000)
                .hasSize(1);
    }

    @Test
    void noPartIsPausedForASlowFollower() {
        World world = settled(80, 800_000);
        String hottest = world.hottest("clearance");
        Shard shard = world.shard(hub(world, hottest).shard());
        world.steal.put(shard.copies().getLast(), 0.7);
        world.run(40);

        assertThat(hub(world, hottest).shard()).isEqualTo(shard.id());
    }

    @Test
    void butALargeOneLeavesAFollowerThatKeepsItLate() {
        World world = settled(80, 800_000);
        int shard = world.layout(world.hottest()).parts().getFirst().shard();
        String follower = world.shard(shard).copies().getLast();
        world.steal.put(follower, 0.5);
        world.hobbling.add(follower);
        world.run(15);
        assertThat(world.layout(world.hottest()).shards()).containsExactly(shard);

        world.run(15);
        assertThat(world.layout(world.hottest()).shards()).doesNotContain(shard);
    }

    @Test
    void aMachineWithNoTimeToSpareIsRelievedWhateverTakesIt() {
        World world = settled(80, 800_000);
        String dispatch = world.hottest("dispatch");
        String full = world.serverOf(world.layout(dispatch).parts().getFirst()).id();
        world.unexplained.put(full, 0.5);
        world.run(10);

        assertThat(world.serverOf(world.layout(dispatch).parts().getFirst()).id())
                .isNotEqualTo(full);
    }

    @Test
    void slowSpellsThatDelayNobodyCauseNoMoves() {
        World world = settled(80, 300_000);
        double began = world.now;
        List<String> light = world.cores().entrySet().stream()
                .filter(server -> server.getValue() < 0.5)
                .map(server -> server.getKey())
                .sorted()
                .toList();
        for (String server : light.subList(0, 5)) {
            world.steal.put(server, 0.3);
            world.run(12);
            world.steal.clear();
        }

        assertThat(world.decisionsSince(began)).isZero();
    }

    @Test
    void aClusterThatIsBehindEverywhereIsNotShuffled() {
        World world = settled(9, 300_000);
        double stopped = world.now;
        world.noise = 0.3;
        world.shares.keySet().forEach(connector -> world.behind.put(connector, 10.0));
        world.run(15);

        assertThat(world.decisionsSince(stopped)).isZero();
    }

    @Test
    void addedServersGetWorkThoughNoMachineIsOverloaded() {
        World world = settled(9, 100_000);
        double added = world.now;
        world.grow(3);
        world.run(5);

        assertThat(world.decisionsSince(added)).isPositive();
    }

    private static World settled(int machines, double rate) {
        World world = new World(1, machines, rate);
        world.run(60);
        return world;
    }

    private static PartPlace hub(World world, String connector) {
        return world.layout(connector).parts().stream()
                .filter(part -> part.neighbours().size() > 1)
                .findAny()
                .orElseThrow();
    }
}
