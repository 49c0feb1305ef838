package dev.tidelock.sim.servers.operator;

import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.sim.cluster.Clock;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Losses past the promises. The cluster must then stop what it cannot trust, and name commands that make it go on. */
enum Disaster implements Kind {
    SHARD_IS_PUT_BACK,
    CATALOG_IS_PUT_BACK,
    ALL_FOLDERS_ARE_PUT_BACK,
    TWO_SERVERS_ARE_LOST,
    /** The others were cut off from them at the end, and one of the two returns after the recovery. */
    TWO_SERVERS_ARE_GIVEN_UP;

    private static final long APART_NANOS = 3_000 * Clock.MILLISECOND;

    @Override
    public int weight() {
        return this == SHARD_IS_PUT_BACK ? 3 : 1;
    }

    /** Whether the catalog keeps all that it had, and so can say which connectors have lost something. */
    boolean sparesCatalog() {
        return this == SHARD_IS_PUT_BACK;
    }

    /** Copies now what will be put back. The result strikes. */
    Runnable prepare(Stage stage) {
        return switch (this) {
            case SHARD_IS_PUT_BACK -> putBack(stage, Machine.folderOf(stage.anyShard()));
            case CATALOG_IS_PUT_BACK -> putBack(stage, Machine.folderOf(Shard.CATALOG));
            case ALL_FOLDERS_ARE_PUT_BACK -> putBack(stage, Machine.DATA);
            case TWO_SERVERS_ARE_LOST -> () -> lose(stage, twoOf(stage));
            case TWO_SERVERS_ARE_GIVEN_UP -> () -> giveUp(stage, twoOf(stage));
        };
    }

    static Runnable putBack(Stage stage, Path folder) {
        Map<Machine, Map<Path, byte[]>> saved = new LinkedHashMap<>();
        stage.cluster.machines().forEach(machine -> saved.put(machine, machine.files(folder)));
        return () -> {
            stage.world.trace("putting back " + folder);
            for (Machine machine : stage.cluster.machines()) {
                machine.kill();
                machine.putBack(folder, saved.getOrDefault(machine, Map.of()));
            }
            stage.cluster.machines().forEach(Machine::start);
        };
    }

    private static List<Machine> twoOf(Stage stage) {
        List<Machine> machines = new ArrayList<>(stage.cluster.machines());
        Collections.shuffle(machines, stage.world.random);
        return machines.subList(0, 2);
    }

    private static void giveUp(Stage stage, List<Machine> two) {
        List<Machine> others = stage.cluster.machines().stream()
                .filter(machine -> !two.contains(machine))
                .toList();
        stage.cluster.network.cut(two, others, APART_NANOS);
        stage.cluster.network.cut(others, two, APART_NANOS);
        stage.world.sleep(APART_NANOS / 2);
        lose(stage, two);
        stage.givenUp.add(two.getFirst());
    }

    private static void lose(Stage stage, List<Machine> two) {
        Cluster cluster = stage.cluster;
        for (Machine lost : two) {
            stage.world.trace(lost + " is lost");
            lost.losePower();
            cluster.retire(lost);
        }
        cluster.add();
        cluster.add();
    }
}
