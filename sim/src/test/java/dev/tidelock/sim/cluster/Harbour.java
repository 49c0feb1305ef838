package dev.tidelock.sim.cluster;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.Meshes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rings and grids in {@link Lockstep}, with a writer and a reader on each shard. A hop takes 2 ms each way, and a commit 4 to 7 ms.
 * Its main method compares a tree with a mesh.
 */
final class Harbour {
    /** The channels of cell # of so many, between the ports in# and out#. */
    record Shape(String name, int cells, IntFunction<String> channels) {
        /** A put goes to its own reader and the next. */
        static Shape ring(int cells) {
            return new Shape("ring", cells, cell -> copiesTo(cell, (cell + 1) % cells));
        }

        /** A put goes to its own reader, and those to the right and below. The edges meet. */
        static Shape grid(int side) {
            return new Shape(
                    "grid",
                    side * side,
                    cell -> copiesTo(cell, cell - cell % side + (cell + 1) % side, (cell + side) % (side * side)));
        }

        /** A put flows together with either neighbour's, and the reader gets one of the two. */
        static Shape pairs(int cells) {
            return new Shape("pairs", cells, _ -> "xrouter(in#, l#, r#) sync(r#, out#) syncdrain(r#, l+)");
        }

        /** As a ring, but each of the two readers gets the item only if it waits. */
        static Shape lossy(int cells) {
            return new Shape("lossy ring", cells, _ -> "lossy(in#, out#) lossy(in#, out+)");
        }

        /** A put goes to the readers of so many cells in a row, which are as many rivals for each. */
        static Shape wide(int cells, int rivals) {
            return new Shape(
                    "ring with " + rivals + " rivals",
                    cells,
                    cell -> copiesTo(
                            cell,
                            IntStream.range(1, rivals)
                                    .map(ahead -> (cell + ahead) % cells)
                                    .toArray()));
        }

        private static String copiesTo(int cell, int... others) {
            return IntStream.concat(IntStream.of(cell), IntStream.of(others))
                    .mapToObj(other -> "sync(in#, out" + other + ")")
                    .collect(Collectors.joining(" "));
        }

        Plan plan() {
            Map<String, Integer> shards = new TreeMap<>();
            List<String> ports = new ArrayList<>();
            StringBuilder body = new StringBuilder();
            for (int cell = 0; cell < cells; cell++) {
                String text = channels.apply(cell).replace("#", "" + cell).replace("+", "" + (cell + 1) % cells);
                body.append(text).append(' ');
                ports.add("in%1$d, out%1$d".formatted(cell));
                for (String node : List.of("in", "out", "l", "r")) {
                    if (node.length() > 1 || text.contains(" " + node + cell)) {
                        shards.put(node + cell, cell);
                    }
                }
            }
            return Scenario.placed(Scenario.compile("(%s) { %s }".formatted(String.join(", ", ports), body)), shards)
                    .plan();
        }
    }

    /** @param fairness the fewest completions of a cell's writers over the most */
    record Figures(long putsPerSecond, long medianMillis, long longestMillis, double fairness, long bytesPerPut) {}

    /** A client that keeps so many puts open, and notes how long each takes. */
    private final class Writer {
        final Service service;
        final Deque<Long> sentMillis = new ArrayDeque<>();
        int completed;

        Writer(int cell, int number) {
            service = cluster.open("in" + cell, "writer " + number);
        }

        void proceed(List<Long> waits) {
            for (; completed < service.completions(); completed++) {
                waits.add(cluster.millis() - sentMillis.remove());
            }
            // Clients take a moment to answer.
            if (random.nextBoolean()) {
                service.keepOpen(window);
                while (sentMillis.size() < window) {
                    sentMillis.add(cluster.millis());
                }
            }
        }
    }

    final Lockstep cluster;
    private final SplittableRandom random = new SplittableRandom(1);
    private final int window;
    private final int takes;
    private final List<List<Writer>> writers = new ArrayList<>();
    private final List<Service> readers = new ArrayList<>();

    /** Each cell has so many clients with so many puts each, and a reader with so many takes. */
    Harbour(Plan plan, int clients, int window, int takes) {
        this.cluster = new Lockstep(plan);
        this.window = window;
        this.takes = takes;
        for (int cell : cluster.shards()) {
            cluster.host(cell).distance = 1;
            readers.add(cluster.open("out" + cell));
            writers.add(IntStream.range(0, clients)
                    .mapToObj(number -> new Writer(cell, number))
                    .toList());
        }
        cluster.run(200);
    }

    int completions(int cell) {
        return writers.get(cell).stream().mapToInt(writer -> writer.completed).sum();
    }

    Figures run(int millis) {
        int[] before = IntStream.range(0, writers.size()).map(this::completions).toArray();
        long bytesBefore = receivedBytes();
        List<Long> waits = new ArrayList<>();
        cluster.run(millis, () -> {
            cluster.shards().forEach(cell -> cluster.host(cell).saveMillis = 3 + random.nextInt(4));
            readers.forEach(reader -> reader.keepOpen(takes));
            writers.forEach(cell -> cell.forEach(writer -> writer.proceed(waits)));
        });
        waits.sort(null);
        var counts = IntStream.range(0, writers.size())
                .map(cell -> completions(cell) - before[cell])
                .summaryStatistics();
        return new Figures(
                1000L * waits.size() / millis,
                waits.get(waits.size() / 2),
                waits.getLast(),
                Math.round(100.0 * counts.getMin() / counts.getMax()) / 100.0,
                (receivedBytes() - bytesBefore) / waits.size());
    }

    private long receivedBytes() {
        return cluster.shards().stream()
                .mapToLong(cell -> cluster.host(cell).receivedBytes)
                .sum();
    }

    /** The arguments are a cell's clients, their window, and its reader's. */
    public static void main(String[] arguments) {
        int[] load = List.of(arguments).stream().mapToInt(Integer::parseInt).toArray();
        for (Shape shape : List.of(
                Shape.ring(3),
                Shape.ring(4),
                Shape.ring(6),
                Shape.ring(12),
                Shape.ring(36),
                Shape.grid(4),
                Shape.grid(6),
                Shape.pairs(12),
                Shape.pairs(36),
                Shape.lossy(12),
                Shape.wide(18, 5),
                Shape.wide(18, 8))) {
            Plan tree = shape.plan().withFragments(fragment -> fragment.in(null));
            System.out.printf("%-20s %2d", shape.name, shape.cells);
            for (Plan plan : List.of(tree, Meshes.wherePossible(tree))) {
                Harbour harbour = new Harbour(plan, load[0], load[1], load[2]);
                var _ = harbour.run(2000);
                Figures figures = harbour.run(3000);
                System.out.printf(
                        " | %6d/s, p50 %3d, max %4d ms, fairness %.2f, %5d bytes",
                        figures.putsPerSecond,
                        figures.medianMillis,
                        figures.longestMillis,
                        figures.fairness,
                        figures.bytesPerPut);
            }
            System.out.println();
        }
    }
}
