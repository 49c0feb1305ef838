package dev.tidelock.sim.cluster;

import com.google.errorprone.annotations.FormatMethod;
import dev.tidelock.compiler.place.Meshes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Connectors with a mesh: rings and grids of <i>cells</i>, each on a shard of its own, and other shapes that are made to negotiate so. */
final class MeshScenarios {
    private final SplittableRandom random;
    private final StringBuilder body = new StringBuilder();
    private final List<String> ports = new ArrayList<>();
    private final Map<String, Integer> shards = new TreeMap<>();

    /** How many kinds of cell it draws from. The last two have lossy channels. */
    private final int kinds;

    private MeshScenarios(SplittableRandom random, int kinds) {
        this.random = random;
        this.kinds = kinds;
    }

    static Scenario draw(SplittableRandom random) {
        return draw(random, 5);
    }

    static Scenario drawWithLosses(SplittableRandom random) {
        return draw(random, 7);
    }

    private static Scenario draw(SplittableRandom random, int kinds) {
        List<Function<SplittableRandom, Scenario>> others =
                List.of(Scenario::drawContested, Scenario::drawCut, Scenario::drawMixed, FoldedScenarios::drawDeep);
        Function<SplittableRandom, Scenario> draw = random.nextBoolean()
                ? dice -> new MeshScenarios(dice, kinds).build()
                : others.get(random.nextInt(others.size()));
        while (true) {
            Scenario drawn = draw.apply(random);
            Scenario scenario = new Scenario(drawn.connector(), Meshes.wherePossible(drawn.plan()));
            if (scenario.hasMesh()) {
                return scenario;
            }
        }
    }

    private Scenario build() {
        int width = random.nextInt(3) == 0 ? 2 + random.nextInt(2) : 3 + random.nextInt(8);
        int cells = width < 4 && random.nextInt(3) > 0 ? width * (2 + random.nextInt(2)) : width;
        // Most have one kind of cell, so that all their steps have rivals.
        int kind = random.nextInt(kinds + 2);
        for (int cell = 0; cell < cells; cell++) {
            List<Integer> next = cells == width
                    ? List.of((cell + 1) % cells)
                    : List.of(cell - cell % width + (cell + 1) % width, (cell + width) % cells);
            addEnds(cell);
            addSteps(kind < kinds ? kind : random.nextInt(kinds), cell, next, (cell + 2) % cells);
        }
        return Scenario.placed(Scenario.compile("(%s) { %s }".formatted(String.join(", ", ports), body)), shards);
    }

    /** Items come to the node p, and leave from d. */
    private void addEnds(int cell) {
        List<String> channels = List.of("sync", "sync", "sync", "fifo<2>");
        add("%s(in%d, p%d)", channels.get(random.nextInt(channels.size())), cell, cell);
        add("%s(d%d, out%d)", channels.get(random.nextInt(channels.size())), cell, cell);
        ports.addAll(List.of("in" + cell, "out" + cell));
        List.of("in", "p", "d", "out").forEach(node -> shards.put(node + cell, cell));
    }

    private void addSteps(int kind, int cell, List<Integer> next, int further) {
        switch (kind) {
            // An item goes to this cell and its neighbours at once.
            case 0 -> {
                add("sync(p%d, d%d)", cell, cell);
                next.forEach(other -> add("sync(p%d, d%d)", cell, other));
            }
            // It goes to any one of them.
            case 1 -> add("xrouter(p%d, d%d, d%d, d%d)", cell, cell, next.getFirst(), next.getLast());
            // Its value says where, and one in five is bad.
            case 2 -> {
                add("filter<\"value %% 2 == 0\">(p%d, d%d)", cell, cell);
                add("filter<\"10 / (value %% 5) > 2\">(p%d, d%d)", cell, next.getLast());
            }
            // It flows only together with a neighbour's.
            case 3 -> {
                add("xrouter(p%d, l%d, r%d) sync(l%d, d%d)", cell, cell, cell, cell, cell);
                add("sync(r%d, w%d) syncdrain(w%d, d%d)", cell, cell, cell, next.getFirst());
                shards.put("w" + cell, next.getFirst());
            }
            // Each of them gets it if it can.
            case 5 ->
                Stream.concat(Stream.of(cell), next.stream()).forEach(other -> add("lossy(p%d, d%d)", cell, other));
            // It is lost unless both can.
            case 6 -> {
                add("lossy(p%d, w%d) sync(w%d, d%d) sync(w%d, d%d)", cell, cell, cell, cell, cell, next.getLast());
                shards.put("w" + cell, cell);
            }
            // It crosses a neighbour on its way.
            default -> {
                add("sync(p%d, d%d) sync(p%d, w%d) sync(w%d, d%d)", cell, cell, cell, cell, cell, further);
                shards.put("w" + cell, next.getFirst());
            }
        }
    }

    @FormatMethod
    private void add(String format, Object... arguments) {
        body.append(format.formatted(arguments)).append(' ');
    }
}
