package dev.tidelock.cluster.control.place;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.ShardAssignment;
import dev.tidelock.cluster.catalog.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairPlanTest {
    private Catalog catalog = Catalog.EMPTY;

    @ParameterizedTest
    @CsvSource({
        "1,1,1",
        "2,2,1",
        "3,1,1",
        "4,4,3",
        "6,6,3",
        "9,9,3",
        "10,10,3",
        "12,12,2",
        "41,41,1",
        "80,80,3",
        "1000,80,3"
    })
    void aNewClusterIsSpreadAsWideAsItCanBeAndNeedsNoMove(int servers, int machines, int sites) {
        enrol(servers, machines, sites);

        assertThat(catalog.dataShards()).hasSize(servers).allSatisfy(shard -> {
            assertThat(shard.copies())
                    .hasSize(Math.min(3, servers))
                    .doesNotHaveDuplicates()
                    .startsWith(shard.home());
            assertThat(distinct(shard, Server::machine)).isEqualTo(Math.min(3, machines));
            assertThat(distinct(shard, Server::site)).isEqualTo(sites);
        });
        assertThat(held().values()).allMatch(copies -> copies <= 4);
        assertThat(settle()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1000,80,0.307,80", "39,3,0.307,3", "39,3,0.461,6", "24,3,4,24", "9,9,0.1,9"})
    void aCrowdedMachineRunsOnlyAsManyShardsAsItHasCoresFor(int servers, int machines, double cores, int shards) {
        enrol(servers, machines, 3, cores);

        assertThat(catalog.dataShards()).hasSize(shards).allMatch(shard -> distinct(shard, Server::site) == 3);
        assertThat(held()).hasSize(shards);
        assertThat(settle()).isZero();
    }

    @Test
    void aRecoveredCatalogLeavesTheNextIdsToTheShardsThatItMayHaveForgotten() {
        Catalog recovered = Catalogs.edited(Catalogs.crowd(1), edit -> {
            edit.markBeyond(0);
            edit.noteRecovered(Shard.CATALOG);
        });

        int id = ShardIds.free(recovered, LiveServers.EVERYONE).nextInt();
        assertThat(Shard.stepPrefix(id)).isBetween(10_000, 20_000);
        assertThat(Shard.ofGroup(Shard.groupId(id))).hasValue(id);
    }

    @Test
    void noNewShardGetsAnIdOfWhichAServerHasFiles() {
        enrol(3, 3, 3, 4);
        var servers = new Everyone() {
            @Override
            public boolean isStored(int shard) {
                return shard == 4;
            }
        };

        assertThat(ShardIds.free(catalog, servers).nextInt()).isEqualTo(5);
    }

    @Test
    void twoStartsFromOneCatalogGiveOutOtherIds() {
        enrol(3, 3, 3, 4);

        assertThat(ShardIds.free(catalog, LiveServers.EVERYONE).nextInt()).isEqualTo(4);
        assertStartsGiveOutOtherIds(catalog);
    }

    @Test
    void twoStartsFromBeforeTheFirstShardsGiveOutOtherIds() {
        assertStartsGiveOutOtherIds(Catalogs.crowd(3));
    }

    @Test
    void noNewShardGetsThePrefixOfAnother() {
        enrol(3, 3, 3, 4);
        Shard first = catalog.dataShards().getFirst();
        edit(edit -> edit.put(Shard.of(Shard.STEP_PREFIXES + 4, first.site(), false, null, first.copies())));

        assertThat(ShardIds.free(catalog, LiveServers.EVERYONE).nextInt()).isEqualTo(5);
    }

    /** Among 10,000 ids, about 180 of these starts would share one. Among 76 million, ten do so less than once in 10^20 runs. */
    private static void assertStartsGiveOutOtherIds(Catalog stored) {
        assertThat(distinctIdsOfStarts(stored, 2000)).isGreaterThan(1990);
    }

    /** Expected to fail, as the known issues say: about 42 of these starts share an id. */
    @Test
    void noTwoHistoriesGiveOutTheSameId() {
        long distinct = distinctIdsOfStarts(catalog, 80_000);

        assertThatThrownBy(() -> assertThat(distinct).isEqualTo(80_000)).isInstanceOf(AssertionError.class);
    }

    private static long distinctIdsOfStarts(Catalog stored, int starts) {
        return Stream.generate(() -> Catalogs.edited(stored, edit -> edit.markBeyond(0)))
                .limit(starts)
                .map(started -> ShardIds.free(started, LiveServers.EVERYONE).nextInt())
                .distinct()
                .count();
    }

    @Test
    void aMachineWhoseShardsAreFullGetsAnotherFromItsReserve() {
        enrol(39, 3, 3, 0.3);
        Shard full = catalog.dataShards().getFirst();
        var part = new Layout.PartPlace(full.id(), 2500, List.of(), null, null);
        var layout = Catalogs.layout(1, List.of(part));

        edit(edit -> edit.put(new Deployment("large", new State.Running(layout))));
        edit(edit -> RepairPlan.house(edit, LiveServers.EVERYONE));

        assertThat(catalog.dataShards()).hasSize(4);
        assertThat(catalog.dataShards().getLast().site()).isEqualTo(full.site());
        assertThat(new ShardAssignment(catalog).waiting()).isEmpty();
    }

    @Test
    void aThirdOfAThousandServersVanishAndReturnWithoutWakingTheReserve() {
        enrol(1000, 80, 3, 0.307);
        Set<String> working = held().keySet();
        Catalog before = catalog;
        String[] site = catalog.members().stream()
                .map(Enrolment::server)
                .filter(server -> server.site().equals("site0"))
                .map(Server::id)
                .toArray(String[]::new);

        setState(Enrolment.State.AWAY, site);
        assertThat(settle()).isEqualTo(80);
        assertThat(held()).doesNotContainKeys(site);
        assertThat(working).containsAll(held().keySet());
        assertThat(catalog.dataShards())
                .as("no lead is handed to a new copy")
                .allMatch(shard ->
                        before.copies(shard.id()).contains(shard.copies().getFirst()));

        setState(Enrolment.State.ACTIVE, site);
        settle();
        assertThat(held().keySet()).isEqualTo(working);
        assertThat(new ShardAssignment(catalog).waiting()).isEmpty();
    }

    @Test
    void theReserveStandsInForItsMachinesWorkingServerOnlyUntilThatReturns() {
        enrol(9, 3, 3, 0.5);

        setState(Enrolment.State.AWAY, "s0");
        settle();
        assertThat(held()).containsOnlyKeys("s1", "s2", "s3", "s6");

        setState(Enrolment.State.ACTIVE, "s0");
        settle();
        assertThat(held()).containsOnlyKeys("s0", "s1", "s2");
    }

    @Test
    void aShardMadeWithTooFewCopiesGrowsOnlyOnceItHasFormed() {
        enrol(2, 2, 2);
        edit(edit -> edit.put(
                new Enrolment(new Server("late", "site2", "late", "", "", "", 0), Enrolment.State.ACTIVE, "0.2.0")));
        LiveServers onlyFirstLed = new Everyone() {
            @Override
            public boolean wasLed(Shard shard) {
                return shard.id() == 1;
            }
        };

        edit(edit -> RepairPlan.move(edit, onlyFirstLed));

        assertThat(catalog.dataShards()).extracting(Shard::moving).containsExactly(true, false);
    }

    @Test
    void aLostSiteIsCoveredByTheOthersAndUsedAgainWhenItReturns() {
        enrol(9, 9, 3);

        setState(Enrolment.State.AWAY, "s2", "s5", "s8");
        settle();
        assertThat(held()).doesNotContainKeys("s2", "s5", "s8");
        assertThat(catalog.dataShards()).allMatch(shard -> distinct(shard, Server::site) == 2);

        setState(Enrolment.State.ACTIVE, "s2", "s5", "s8");
        settle();
        assertThat(catalog.dataShards())
                .allMatch(shard -> distinct(shard, Server::site) == 3)
                .allMatch(shard -> shard.copies().getFirst().equals(shard.home()));
    }

    @Test
    void aLostCopyIsNotReplacedOnAMachineThatHasAnother() {
        enrol(6, 3, 3);

        setState(Enrolment.State.AWAY, "s0", "s3");

        assertThat(settle()).isZero();
    }

    @Test
    void aMoveToAServerThatGoesAwayIsRedirectedAndItsCopyKept() {
        enrol(9, 9, 3);
        setState(Enrolment.State.AWAY, "s0");
        edit(edit -> RepairPlan.move(edit, LiveServers.EVERYONE));
        Shard first = catalog.dataShards().getFirst();
        String newcomer = first.target().getFirst();

        setState(Enrolment.State.AWAY, newcomer);
        edit(edit -> RepairPlan.move(edit, LiveServers.EVERYONE));

        Shard redirected = catalog.dataShards().getFirst();
        assertThat(redirected.target()).hasSize(3).doesNotContain("s0", newcomer);
        assertThat(redirected.holders()).contains(newcomer);
    }

    @Test
    void aDrainEndsThoughAnotherCopyHasNowhereToGo() {
        for (String drained : List.of("s0", "s3")) {
            catalog = Catalog.EMPTY;
            enrol(4, 3, 3);

            setState(Enrolment.State.AWAY, "s1");
            setState(Enrolment.State.DRAINING, drained);
            settle();

            assertThat(held()).doesNotContainKey(drained);
        }
    }

    @Test
    void aServerThatChangesItsSiteGetsAShardThereAndLeavesItsOwnToTheOldSite() {
        enrol(6, 6, 3);
        int left = catalog.dataShards().stream()
                .filter(shard -> "s0".equals(shard.home()))
                .findFirst()
                .orElseThrow()
                .id();

        moveToNewSite("s0");

        assertThat(catalog.dataShards())
                .filteredOn(shard -> "s0".equals(shard.home()))
                .extracting(Shard::site)
                .containsExactly("new");
        assertThat(catalog.copies(left)).startsWith("s3");
    }

    @Test
    void aShardWithAllItsCopiesAtOneSiteLeavesAServerThatChangesItsSite() {
        enrol(4, 4, 1);
        edit(edit -> edit.put(Shard.of(9, "site0", true, "s0", List.of("s0", "s1", "s2"))));

        moveToNewSite("s1");

        assertThat(catalog.copies(9)).containsExactlyInAnyOrder("s0", "s2", "s3");
    }

    @ParameterizedTest
    @CsvSource({"5,5,3", "6,6,3", "9,9,3", "12,6,3", "8,8,2", "7,7,1", "10,10,4", "80,80,3"})
    void aConversionIsOneMoveForEachShardAndSpreadsEvenly(int servers, int machines, int sites) {
        enrol(servers, machines, sites);
        for (int copies : new int[] {5, 3}) {
            Catalog before = catalog;
            edit(edit -> edit.setCopyCount(copies));
            assertThat(settle()).isBetween(servers, servers + servers / 4);
            assertThat(catalog.dataShards()).allSatisfy(shard -> {
                assertThat(shard.copies())
                        .hasSize(copies)
                        .startsWith(before.copies(shard.id()).getFirst());
                assertThat(distinct(shard, Server::machine)).isEqualTo(copies);
                assertThat(mostAtASite(shard)).isEqualTo(Math.ceilDiv(copies, sites));
            });
        }
    }

    @Test
    void fiveCopiesLeaveALostSiteAndReturnToIt() {
        edit(edit -> edit.setCopyCount(5));
        enrol(9, 9, 3);

        setState(Enrolment.State.AWAY, "s0", "s3", "s6");
        settle();
        assertThat(held()).hasSize(6);
        assertThat(catalog.dataShards()).allMatch(shard -> shard.copies().size() == 5 && mostAtASite(shard) == 3);

        setState(Enrolment.State.ACTIVE, "s0", "s3", "s6");
        settle();
        assertThat(catalog.dataShards()).allMatch(shard -> shard.copies().size() == 5 && mostAtASite(shard) == 2);
    }

    @Test
    void shardsKeepThreeCopiesWhileOneSiteWouldGetThreeOfFive() {
        enrol(7, 7, 3);
        setState(Enrolment.State.DRAINING, "s4", "s5");
        settle();

        edit(edit -> edit.setCopyCount(5));
        assertThat(settle()).isZero();

        setState(Enrolment.State.ACTIVE, "s4");
        settle();
        assertThat(catalog.dataShards()).allMatch(shard -> shard.copies().size() == 5 && mostAtASite(shard) == 2);
    }

    @Test
    void aShardWithSiteDurabilityKeepsThreeOfFive() {
        edit(edit -> edit.setCopyCount(5));
        enrol(18, 18, 3);
        Server home = catalog.requireServer("s0").server();
        edit(edit -> edit.put(new CopyPlacer(catalog, LiveServers.EVERYONE).create(99, home, true)));
        settle();
        assertThat(catalog.copies(99)).hasSize(3);
    }

    @Test
    void aMoveToFewerCopiesDropsOneThatDiesMeanwhile() {
        enrol(5, 5, 3);
        Shard first = catalog.dataShards().getFirst();
        Shard five = first.restingOn(List.of("s0", "s1", "s2", "s3", "s4"));
        edit(edit -> edit.put(five.movingTo(List.of("s0", "s1", "s2"))));
        setState(Enrolment.State.AWAY, "s2");

        edit(edit -> RepairPlan.move(edit, allBut("s2")));

        assertThat(targetOf(first)).hasSize(3).doesNotContain("s2");
    }

    @Test
    void aReplacementThatWasTurnedBackGoesOnWhenItsSpareReturns() {
        enrol(4, 4, 1);
        Shard first = catalog.dataShards().getFirst();
        edit(edit -> edit.put(first.restingOn(List.of("s0", "s1", "s2")).movingTo(List.of("s0", "s1", "s3"))));
        setState(Enrolment.State.AWAY, "s2", "s3");
        edit(edit -> RepairPlan.move(edit, allBut("s2", "s3")));
        assertThat(targetOf(first)).contains("s2");

        setState(Enrolment.State.ACTIVE, "s3");
        edit(edit -> RepairPlan.move(edit, allBut("s2")));

        assertThat(targetOf(first)).containsExactlyInAnyOrder("s0", "s1", "s3");
    }

    @Test
    void aCopyGoesToADiskWithRoomAndLeavesOneThatFillsUp() {
        enrol(6, 6, 1);
        Shard first = catalog.dataShards().getFirst();
        edit(edit -> edit.put(first.restingOn(List.of("s0", "s1", "s2"))));
        setState(Enrolment.State.AWAY, "s2");
        Map<String, LiveServers.Room> rooms =
                new HashMap<>(Map.of("s3", new LiveServers.Room(0, 99), "s4", new LiveServers.Room(99, 200)));
        LiveServers servers = new Everyone() {
            @Override
            public Room roomOn(String server) {
                return rooms.getOrDefault(server, Room.UNKNOWN);
            }

            @Override
            public long chunkBytes(Shard shard) {
                return shard.id() == first.id() ? 100 : 0;
            }
        };

        edit(edit -> RepairPlan.move(edit, servers));
        assertThat(targetOf(first)).containsExactlyInAnyOrder("s0", "s1", "s5");

        rooms.put("s5", new LiveServers.Room(0, 0));
        edit(edit -> RepairPlan.move(edit, servers));
        assertThat(targetOf(first)).containsExactlyInAnyOrder("s0", "s1", "s4");
    }

    private List<String> targetOf(Shard shard) {
        return Objects.requireNonNull(catalog.shards().get(shard.id())).target();
    }

    private static LiveServers allBut(String... dead) {
        return new Everyone() {
            @Override
            public boolean present(String server) {
                return !List.of(dead).contains(server);
            }
        };
    }

    private long mostAtASite(Shard shard) {
        return shard.copies().stream()
                .map(id -> catalog.requireServer(id).server().site())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private void moveToNewSite(String id) {
        Server moved = new Server(id, "new", catalog.requireServer(id).server().machine(), "", "", "", 0);
        edit(edit -> edit.put(new Enrolment(moved, Enrolment.State.ACTIVE, "0.2.0")));
        edit(RepairPlan::evict);
        edit(edit -> RepairPlan.house(edit, LiveServers.EVERYONE));
        settle();
    }

    private void enrol(int servers, int machines, int sites) {
        enrol(servers, machines, sites, 0);
    }

    private void enrol(int servers, int machines, int sites, double cores) {
        edit(edit -> {
            for (int i = 0; i < servers; i++) {
                int machine = i % machines;
                Server server = new Server("s" + i, "site" + machine % sites, "machine" + machine, "", "", "", cores);
                edit.put(new Enrolment(server, Enrolment.State.ACTIVE, "0.2.0"));
            }
        });
        edit(edit -> RepairPlan.house(edit, LiveServers.EVERYONE));
    }

    private void setState(Enrolment.State state, String... servers) {
        edit(edit -> List.of(servers)
                .forEach(id -> edit.put(catalog.requireServer(id).in(state))));
    }

    /** Carries out moves until none is wanted, and returns how many there were. */
    private int settle() {
        for (int moves = 0; ; ) {
            edit(edit -> RepairPlan.move(edit, LiveServers.EVERYONE));
            List<Shard> moving = catalog.shards().stream().filter(Shard::moving).toList();
            if (moving.isEmpty()) {
                return moves;
            }
            moves += moving.size();
            assertThat(moves).as("moves, which must come to an end").isLessThan(1000);
            edit(edit -> moving.forEach(shard -> edit.put(shard.restingOn(shard.target()))));
        }
    }

    private void edit(Consumer<Edit> change) {
        catalog = Catalogs.edited(catalog, change);
    }

    private long distinct(Shard shard, Function<Server, String> trait) {
        return shard.copies().stream()
                .map(id -> trait.apply(catalog.requireServer(id).server()))
                .distinct()
                .count();
    }

    private Map<String, Long> held() {
        return catalog.dataShards().stream()
                .flatMap(shard -> shard.copies().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    private static class Everyone implements LiveServers {
        @Override
        public boolean present(String server) {
            return EVERYONE.present(server);
        }

        @Override
        public boolean canTake(String server, Shard shard) {
            return EVERYONE.canTake(server, shard);
        }
    }
}
