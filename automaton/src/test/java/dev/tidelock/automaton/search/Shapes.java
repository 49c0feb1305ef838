package dev.tidelock.automaton.search;

import static dev.tidelock.automaton.search.AutomatonTest.DRAIN;
import static dev.tidelock.automaton.search.AutomatonTest.LOSSY;
import static dev.tidelock.automaton.search.AutomatonTest.PRIORITY;
import static dev.tidelock.automaton.search.AutomatonTest.ROUTER;
import static dev.tidelock.automaton.search.AutomatonTest.SYNC;

import dev.tidelock.model.Primitive;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Regions of any width. In each, the sources come first among the ends. */
final class Shapes {
    private Shapes() {}

    static String row(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).collect(Collectors.joining(" "));
    }

    static Rig funnel(int width) {
        Rig rig = new Rig();
        IntStream.range(0, width).forEach(index -> rig.add(SYNC, "in" + index, "out"));
        return rig.ports(row("in", width), "out");
    }

    static Rig bays(int width) {
        return new Rig().add(ROUTER, "in", row("out", width)).ports("in", row("out", width));
    }

    static Rig broadcast(int width) {
        Rig rig = new Rig();
        IntStream.range(0, width).forEach(index -> rig.add(LOSSY, "in", "out" + index));
        return rig.ports("in", row("out", width));
    }

    static Rig barrier(int width) {
        Rig rig = new Rig();
        IntStream.range(1, width).forEach(index -> rig.add(DRAIN, "in" + (index - 1) + " in" + index, ""));
        return rig.add(SYNC, "in0", "out").ports(row("in", width), "out");
    }

    /** Many writers at the low input of a priority merger, and the last at its high input. */
    static Rig lanes(int width) {
        Rig rig = new Rig();
        IntStream.range(0, width).forEach(index -> rig.add(SYNC, "in" + index, "low"));
        return rig.add(PRIORITY, "high low", "out").ports(row("in", width) + " high", "out");
    }

    /** Stages of two opposite filters that rejoin. */
    static Rig screening(int stages) {
        Rig rig = new Rig();
        for (int stage = 1; stage <= stages; stage++) {
            rig.add(new Primitive.Filter("value.tonnes > " + 4 * stage), "s" + (stage - 1), "s" + stage);
            rig.add(new Primitive.Filter("value.tonnes <= " + 4 * stage), "s" + (stage - 1), "s" + stage);
        }
        IntStream.range(0, 4).forEach(index -> rig.add(SYNC, "s" + stages, "out" + index));
        return rig.ports("s0", row("out", 4));
    }
}
