package dev.tidelock.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Layout.PartPlace;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.State;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalancerTest {
    private static final int TEN_MINUTES = 600;

    /** For when one part sets the limit, and for when the mean does. The balancer's costs are not the world's. */
    private static final double ALONE = 1.12;

    private static final double EVEN = 1.4;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void eightyMachinesAreBalancedSoonAndStaySo(long seed) {
        World world = new World(seed, 80, 300_000);
        world.run(30);

        assertThat(world.excess()).isLessThan(ALONE);
        assertRulesHold(world);
        assertCalmsDown(world);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itFollowsEachReshuffleWithinTwentySeconds(long seed) {
        World world = new World(seed, 80, 240_000);
        for (int minute = 0; minute < 6; minute++) {
            world.run(40);
            world.reshuffle();
            world.run(20);
            assertThat(world.excess()).isLessThan(ALONE);
        }
        assertRulesHold(world);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theHottestConnectorStaysAndItsNeighboursGo(long seed) {
        World world = new World(seed, 80, 300_000);
        int shard = world.layout(world.hottest()).parts().getFirst().shard();
        world.put("berthing-1", world.layout("berthing-1").moved(shardOf(world, "berthing-1"), shard));
        world.shares.put("berthing-1", 0.01);
        world.run(30);

        assertThat(shardOf(world, world.hottest())).isEqualTo(shard);
        assertThat(shardOf(world, "berthing-1")).isNotEqualTo(shard);
    }

    @Test
    void aMachineWhosePartsAreAllSmallIsRelievedToo() {
        var world = new World(1, 3, 20_000);
        world.shares.replaceAll((_, _) -> 1.0 / world.shares.size());
        world.run(60);
        world.speeds.put("s0", 0.5);
        world.run(60);

        assertThat(world.excess()).isLessThan(1.5);
    }

    @Test
    void aSlowProcessorIsNoticedThoughPartsNeverStopMoving() {
        assertThat(IntStream.rangeClosed(1, 3)
                        .mapToDouble(BalancerTest::loadOfASlowProcessor)
                        .average()
                        .orElseThrow())
                .isLessThan(1.45);
    }

    /** Over the mean machine's, in the second minute. Other machines are slowed in turn, so some part is always moving. */
    private static double loadOfASlowProcessor(int seed) {
        var world = new World(seed, 80, 600_000);
        world.dearness.put("s6", 1.6);
        double load = 0;
        for (int spell = 0; spell < 40; spell++) {
            world.speeds.remove("s" + (7 + spell));
            world.speeds.put("s" + (12 + spell), 0.3);
            world.run(3);
            double mean =
                    world.cores().values().stream().mapToDouble(cores -> cores).sum() / 80;
            load += spell < 20 ? 0 : world.cores().getOrDefault("s6", 0.0) / mean / 20;
        }
        return load;
    }

    @Test
    void aNeighbourWhoseBacklogCostsMoreToCopyThanItsMoveSavesStays() {
        World world = new World(1, 80, 300_000);
        int shard = shardOf(world, world.hottest());
        world.put("berthing-1", world.layout("berthing-1").moved(shardOf(world, "berthing-1"), shard));
        world.shares.put("berthing-1", 0.01);
        world.backlogs.put("berthing-1", 20L << 30);
        world.run(30);

        assertThat(shardOf(world, "berthing-1")).isEqualTo(shard);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void theBusiestMachineLosesHalfItsSpeedAndItsWorkLeaves(long seed) {
        World world = new World(seed, 80, 240_000);
        world.run(90);
        world.speeds.put(world.busiest(), 0.5);
        assertThat(world.excess()).isGreaterThan(1.9);
        world.run(25);

        assertThat(world.excess()).isLessThan(ALONE);
        assertCalmsDown(world);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aLargePartLeavesASlowedMachineAlthoughAllOthersAreBusy(long seed) {
        World world = new World(seed, 80, 600_000);
        world.run(90);
        String dispatch = world.hottest("dispatch");
        String slowed = world.shard(shardOf(world, dispatch)).preferred();
        world.speeds.put(slowed, 0.5);
        world.run(20);

        assertThat(world.shard(shardOf(world, dispatch)).preferred()).isNotEqualTo(slowed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void sixNewServersDoMostOfTheWork(long seed) {
        World world = new World(seed, 3, 60_000);
        world.run(30);
        world.grow(6);
        world.run(45);

        double moved = world.shares.entrySet().stream()
                .filter(connector -> shardOf(world, connector.getKey()) > 3)
                .mapToDouble(Map.Entry::getValue)
                .sum();
        assertThat(moved).isGreaterThan(0.55);
        assertCalmsDown(world);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itGrowsToFortyMachinesAndDrainsBack(long seed) {
        World world = new World(seed, 12, 100_000);
        world.run(60);
        world.grow(28);
        world.run(60);
        assertThat(world.excess()).isLessThan(EVEN);

        world.drainTo(12);
        world.run(60);
        assertThat(world.excess()).isLessThan(EVEN);
        assertThat(parts(world).filter(part -> part.shard() > 12)).isEmpty();
        assertRulesHold(world);
        assertCalmsDown(world);
    }

    @Test
    void aThousandServersAreBalanced() {
        World world = new World(1, 999, 300_000);
        world.run(30);
        world.reshuffle();
        world.run(20);

        assertThat(world.excess()).isLessThan(ALONE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void heavyNoiseCausesFewMoves(long seed) {
        World world = new World(seed, 40, 200_000);
        world.noise = 0.3;
        world.run(60);

        assertCalmsDown(world);
    }

    @Test
    void aLightLoadIsLeftAlone() {
        World world = new World(1, 80, 2_000);
        world.run(120);

        assertThat(world.made).isEmpty();
    }

    @Test
    void nothingMovesWhileItIsOff() {
        World world = new World(1, 3, 60_000);
        world.edit(edit -> edit.setBalancing(false));
        world.grow(6);
        world.run(60);
        assertThat(world.made).isEmpty();

        world.edit(edit -> edit.setBalancing(true));
        world.run(10);
        assertThat(world.made).isNotEmpty();
    }

    @Test
    void aConnectorThatAnOperatorMovedKeepsItsShardAndItsLeader() {
        World world = new World(1, 80, 300_000);
        String hottest = world.hottest();
        String server = world.serverOf(world.layout(hottest).parts().getFirst()).id();
        world.put(hottest, world.layout(hottest).withKeptAt(server));
        world.speeds.put(server, 0.3);
        world.run(120);

        assertThat(world.serverOf(world.layout(hottest).parts().getFirst()).id())
                .isEqualTo(server);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5})
    void aSlowMachineLendsItsLeadBeforeAnyDataMovesAndGetsItBack(double speed) {
        World world = new World(1, 9, 0);
        world.catalog.deployments().stream()
                .skip(1)
                .toList()
                .forEach(deployment ->
                        world.edit(edit -> edit.put(deployment.in(State.Stopped.after(deployment.layout(), 0)))));
        String connector =
                world.catalog.deployments().stream().findFirst().orElseThrow().name();
        world.shares.replaceAll((name, _) -> name.equals(connector) ? 1.0 : 0);
        world.rate = 6_000;
        world.run(30);
        Shard shard = world.shard(shardOf(world, connector));
        world.speeds.put(shard.preferred(), speed);
        world.run(30);

        assertThat(world.made.getFirst().decision()).isInstanceOf(Decision.Lead.class);
        assertThat(world.made).hasSizeLessThanOrEqualTo(2);
        assertThat(world.shard(shard.id()).lentTo()).isNotNull();

        world.speeds.clear();
        world.run(TEN_MINUTES);
        assertThat(world.shard(shard.id()).lentTo()).isNull();
    }

    @Test
    void aLocalServerIsJudgedByItsShareOfTheCores() {
        World world = new World(1, 6, 0);
        world.shares.replaceAll((name, _) -> name.startsWith("manifest") && shardOf(world, name) == 1 ? 1.0 : 0);
        world.catalog.deployments().stream()
                .filter(deployment -> world.shares.getOrDefault(deployment.name(), 0.0) == 0)
                .toList()
                .forEach(deployment ->
                        world.edit(edit -> edit.put(deployment.in(State.Stopped.after(deployment.layout(), 0)))));
        world.rate = 300;
        world.machineCores = 32;
        world.run(30);
        assertThat(world.made).isEmpty();

        world.edit(edit -> world.catalog.members().forEach(member -> {
            Server whole = member.server();
            Server sharing = new Server(whole.id(), whole.site(), whole.machine(), "", "", "", 1);
            edit.put(new Enrolment(sharing, Enrolment.State.ACTIVE, "0.2.0"));
        }));
        world.run(30);

        assertThat(world.made)
                .isNotEmpty()
                .first()
                .matches(made -> made.decision().from().equals("s0"));
    }

    @Test
    void aSilentServerIsGivenNothing() {
        World world = new World(1, 3, 60_000);
        world.grow(6);
        world.silent.add("s4");
        world.run(60);

        assertThat(world.made).isNotEmpty();
        assertThat(parts(world))
                .noneMatch(part -> world.shard(part.shard()).copies().contains("s4"));
    }

    @Test
    void aDemotedServerIsGivenNothing() {
        World world = new World(1, 3, 60_000);
        world.grow(6);
        world.demoted.add("s4");
        world.run(60);

        assertThat(world.made)
                .isNotEmpty()
                .noneMatch(made -> made.decision().to().equals("s4"));
    }

    @Test
    void movesThatFailAreTriedEverMoreSeldom() {
        World world = new World(1, 3, 60_000);
        world.movesFail = true;
        world.grow(6);
        world.run(TEN_MINUTES);
        double since = world.now;
        world.run(TEN_MINUTES);

        assertThat(world.decisionsSince(since)).isBetween(1L, 60L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void connectorsGoToTheirClients(long seed) {
        World world = new World(seed, 80, 120_000);
        List<String> free = world.shares.keySet().stream()
                .filter(name -> world.layout(name).parts().size() == 1)
                .toList();
        free.forEach(name -> world.clientSites.put(name, World.SITES.get(Math.floorMod(name.hashCode(), 3))));
        world.run(60);

        assertThat(free.stream()
                        .filter(name -> world.serverOf(
                                        world.layout(name).parts().getFirst())
                                .site()
                                .equals(world.clientSites.get(name))))
                .hasSizeGreaterThan(free.size() * 8 / 10);
        assertCalmsDown(world);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void withPartitionsNoServerSendsMuchMoreThanTheMean(long seed) {
        World world = new World(seed, 80, 1_500_000);
        world.partitionEvery(25_000);
        world.run(60);

        assertThat(world.unevennessOfUplinks()).isLessThan(1.3);
        assertCalmsDown(world);
    }

    @Test
    void aLoadThatComesBackAsItWasCausesFewMoves() {
        World world = new World(1, 80, 1_500_000);
        world.partitionEvery(25_000);
        world.run(40);
        world.rate = 0;
        world.run(20);
        double began = world.now;
        // The host takes most of two machines meanwhile, which must be relieved.
        List.of("s5", "s50").forEach(server -> world.speeds.put(server, 0.4));
        for (int second = 1; second <= 40; second++) {
            world.rate = 1_500_000 * Math.min(1, second / 20.0);
            world.run(1);
        }

        assertThat(world.decisionsSince(began)).isBetween(2L, 50L);
    }

    @Test
    void partitionsStayApartThoughTheirClientsAreAtOneSite() {
        World world = new World(1, 12, 20_000);
        String hottest = world.hottest("manifest");
        world.partitionEvery(200);
        List<String> partitions = world.shares.keySet().stream()
                .filter(name -> name.startsWith(hottest + "@"))
                .toList();
        partitions.forEach(name -> world.clientSites.put(name, "a"));
        world.run(120);

        assertThat(partitions.stream()
                        .map(name -> world.serverOf(world.layout(name).parts().getFirst())))
                .hasSize(9)
                .doesNotHaveDuplicates();
    }

    @Test
    void clientsThatAlwaysSeemToBeElsewhereAreFollowedOnlyOnce() {
        World world = new World(1, 12, 2_000);
        String connector = world.hottest();
        for (int second = 0; second < 300; second++) {
            String site =
                    world.serverOf(world.layout(connector).parts().getFirst()).site();
            world.clientSites.put(connector, site.equals("a") ? "b" : "a");
            world.run(1);
        }

        assertThat(world.made.stream().filter(made -> made.decision().reason().contains("clients")))
                .hasSize(1);
    }

    @Test
    void fragmentsGoWhereMachinesTalkAlready() {
        World world = new World(1, 12, 100_000);
        world.run(60);
        world.grow(28);
        world.run(60);

        Set<Set<String>> raft = new HashSet<>();
        world.catalog
                .dataShards()
                .forEach(shard -> shard.copies().stream()
                        .skip(1)
                        .forEach(follower -> raft.add(Set.of(shard.copies().getFirst(), follower))));
        List<Set<String>> cuts = world.catalog.deployments().stream()
                .map(Deployment::layout)
                .flatMap(layout -> layout.parts().stream()
                        .skip(1)
                        .map(spoke -> Set.of(
                                world.serverOf(spoke).id(),
                                world.serverOf(layout.parts().getFirst()).id())))
                .toList();
        Set<Set<String>> added =
                cuts.stream().filter(pair -> !raft.contains(pair)).collect(Collectors.toSet());
        // By chance, about three in four would need a connection of their own.
        assertThat(added).hasSizeLessThan(cuts.size() / 2);
    }

    private static void assertCalmsDown(World world) {
        world.run(30);
        double since = world.now;
        world.run(TEN_MINUTES);
        assertThat(world.decisionsSince(since)).as("moves in ten minutes").isLessThan(10);
    }

    private static void assertRulesHold(World world) {
        parts(world)
                .filter(part -> Objects.requireNonNull(part.ties()).site())
                .forEach(part -> assertThat(world.serverOf(part).site())
                        .isEqualTo(world.shard(part.origin()).site()));
    }

    private static Stream<PartPlace> parts(World world) {
        return world.catalog.deployments().stream()
                .map(Deployment::layout)
                .map(Layout::parts)
                .flatMap(List::stream);
    }

    private static int shardOf(World world, String connector) {
        return world.layout(connector).parts().getFirst().shard();
    }
}
