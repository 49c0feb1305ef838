package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Failures that a healthy cluster must ride out with no operator, while its clients go on, and while the dead stay dead. */
enum Ordeal implements Kind {
    TWO_OF_FIVE_DIE,
    SITE_OF_FIVE_DIES,
    ONE_OF_FIVE_DIES_AND_ANOTHER_RESTARTS,
    POWER_CUT_KILLS_ONE_OF_FIVE,
    /** The dead server's site must have another, as a witness. */
    ONE_OF_THREE_DIES_AND_A_SITE_RESTARTS;

    private static final long PATIENCE_NANOS = 15_000 * MILLISECOND;

    @Override
    public int weight() {
        return 1;
    }

    /** Those that a cluster in this state is promised to ride out. */
    static List<Ordeal> promisedTo(Stage stage, Status.Reply status) {
        List<List<String>> groups =
                shards(status).map(Status.ShardStatus::copies).toList();
        long mostAtASite = groups.stream()
                .flatMap(copies -> Cluster.SITES.stream()
                        .map(site -> copies.stream()
                                .filter(id -> id.startsWith(site))
                                .count()))
                .reduce(0L, Math::max);
        boolean five = groups.stream().allMatch(copies -> copies.size() == Shard.MOST_COPIES);
        return Stream.of(values())
                .filter(ordeal -> switch (ordeal) {
                    case ONE_OF_THREE_DIES_AND_A_SITE_RESTARTS ->
                        mostAtASite == 1 && !withSiteMates(stage).isEmpty();
                    case SITE_OF_FIVE_DIES -> five && mostAtASite <= 2;
                    default -> five;
                })
                .toList();
    }

    /** Returns once every shard has served without the dead, which are then free to start again. */
    void undergo(Stage stage) {
        World world = stage.world;
        Cluster cluster = stage.cluster;
        List<Machine> machines = new ArrayList<>(cluster.machines());
        Collections.shuffle(machines, world.random);
        Machine second = machines.get(1);
        Map<Path, byte[]> oldFiles = world.chance(0.5) ? Map.of() : second.files(Machine.DATA);
        world.rest(2000);
        List<Machine> dead = switch (this) {
            case TWO_OF_FIVE_DIE -> machines.subList(0, 2);
            case SITE_OF_FIVE_DIES -> atSiteOf(cluster, machines.getFirst());
            case ONE_OF_THREE_DIES_AND_A_SITE_RESTARTS -> List.of(world.pick(withSiteMates(stage)));
            default -> machines.subList(0, 1);
        };
        world.trace(this + " without " + dead);
        dead.forEach(Machine::losePower);
        List<Machine> restarting = switch (this) {
            case ONE_OF_FIVE_DIES_AND_ANOTHER_RESTARTS -> {
                world.rest(3000);
                yield List.of(second);
            }
            case POWER_CUT_KILLS_ONE_OF_FIVE -> machines.subList(1, machines.size());
            case ONE_OF_THREE_DIES_AND_A_SITE_RESTARTS -> {
                world.sleep(3000 * MILLISECOND);
                machines.removeAll(atSiteOf(cluster, dead.getFirst()));
                yield atSiteOf(cluster, machines.getFirst());
            }
            default -> List.of();
        };
        restarting.forEach(Machine::losePower);
        if (restarting.contains(second) && world.chance(0.6)) {
            world.note("disk is replaced in an ordeal", second + " by " + oldFiles.size() + " files");
            second.putBack(Machine.DATA, oldFiles);
        }
        for (Machine machine : restarting) {
            world.rest(1500);
            machine.start();
        }
        awaitService(stage, dead);
    }

    /** Every copy that is alive must take part again, so that the next failure finds the shard as strong as it can be. */
    private void awaitService(Stage stage, List<Machine> dead) {
        World world = stage.world;
        long beganNanos = world.clock.nanos();
        while (true) {
            world.sleep(1000 * MILLISECOND);
            Answer<Status.Reply> answer = stage.status();
            List<Status.ShardStatus> unwell = answer.reply().stream()
                    .flatMap(Ordeal::shards)
                    .filter(shard -> shard.leader() == null
                            || String.valueOf(shard.waitingFor()).contains("the copy on"))
                    .toList();
            if (answer.reply().isPresent() && unwell.isEmpty()) {
                return;
            }
            World.require(
                    world.clock.nanos() - beganNanos < PATIENCE_NANOS,
                    "the cluster does not ride out " + this + " without " + dead + ": " + unwell);
        }
    }

    private static Stream<Status.ShardStatus> shards(Status.Reply status) {
        return Stream.concat(Stream.of(status.catalog()), status.shards().stream());
    }

    private static List<Machine> withSiteMates(Stage stage) {
        return stage.cluster.machines().stream()
                .filter(machine -> atSiteOf(stage.cluster, machine).size() > 1)
                .toList();
    }

    private static List<Machine> atSiteOf(Cluster cluster, Machine one) {
        return cluster.machines().stream()
                .filter(machine -> machine.id.charAt(0) == one.id.charAt(0))
                .toList();
    }
}
