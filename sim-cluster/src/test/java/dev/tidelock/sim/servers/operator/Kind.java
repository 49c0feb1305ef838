package dev.tidelock.sim.servers.operator;

import dev.tidelock.sim.servers.world.World;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Something that a seed may draw. The test fails unless each is drawn. */
interface Kind {
    int weight();

    default String event() {
        return getClass().getSimpleName() + " " + this;
    }

    static List<Kind> all() {
        return Stream.<Kind[]>of(
                        Command.values(), PartitionCommand.values(), Fault.values(), Disaster.values(), Ordeal.values())
                .flatMap(Stream::of)
                .toList();
    }

    /** Leaves out a third of the kinds, so that the others meet more often, and repeats each by its weight. */
    static <K extends Kind> List<K> menu(World world, K[] kinds) {
        return Stream.of(kinds)
                .filter(kind -> kind.equals(kinds[0]) || world.chance(2.0 / 3))
                .flatMap(kind -> Collections.nCopies(kind.weight(), kind).stream())
                .toList();
    }

    static <K extends Kind> K draw(World world, List<K> menu) {
        K kind = world.pick(menu);
        world.note(kind.event(), "");
        return kind;
    }
}
