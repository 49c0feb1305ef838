package dev.tidelock.sim.cluster;

import com.google.common.primitives.Doubles;
import com.sun.management.ThreadMXBean;
import dev.tidelock.model.Value;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Groups of ports on shards of their own, around a hub with one port. {@code benchmarks/hub} prints what the hub spends. */
final class Hub {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private static final double MOST_GROWTH = 1.5;
    private static final int RUNS = 4;
    private static final int CACHE_BYTES = 32 << 20;

    enum Shape {
        DELTA("{ sync(p[i][j], group[i]) | j : <1..SIZE> } sync(group[i], hub)", 512, 50),
        SIEVE(
                "{ filter<\"value.tonnes <= 30 && value.pad.size() > 8\">(p[i][j], group[i]) | j : <1..SIZE> } sync(group[i], hub)",
                2048,
                50),
        SPRAY("sync(hub, group[i]) { sync(group[i], p[i][j]) | j : <1..SIZE> }", 128, 1),
        DEEP_DELTA(DELTA.group.replace("hub", "mid[i % 2 + 1]"), 512, 50),
        DEEP_SPRAY(SPRAY.group.replace("hub", "mid[i % 2 + 1]"), 128, 1);

        final String group;
        final int itemBytes;
        final int putsInATick;

        Shape(String group, int itemBytes, int putsInATick) {
            this.group = group;
            this.itemBytes = itemBytes;
            this.putsInATick = putsInATick;
        }

        boolean spreads() {
            return this == SPRAY || this == DEEP_SPRAY;
        }

        /** Then each shard has two groups, which reach the hub through different middle nodes. Those share shards with groups. */
        boolean isDeep() {
            return this == DEEP_DELTA || this == DEEP_SPRAY;
        }
    }

    /** The hub's, for each put, and what all shards and clients allocate. */
    record Cost(long allocatedBytes, long receivedBytes, long cpuNanos, long allAllocatedBytes) {}

    final Lockstep cluster;

    private final Shape shape;
    private final List<Service> members = new ArrayList<>();
    private final List<Service> atHub = new ArrayList<>();
    private final List<Value> items;
    private final SplittableRandom random = new SplittableRandom(1);
    private long allocatedBytes;
    private long cpuNanos;

    Hub(Shape shape, int groups, int size) {
        Map<String, Integer> shards = new TreeMap<>(Map.of("hub", 0));
        IntStream.rangeClosed(1, groups)
                .forEach(group -> shards.put("group[" + group + "]", shape.isDeep() ? (group + 1) / 2 : group));
        String middle = "";
        if (shape.isDeep()) {
            shards.putAll(Map.of("mid[1]", 1, "mid[2]", 2));
            middle = "{ sync(%s) | k : <1..2> }".formatted(shape.spreads() ? "hub, mid[k]" : "mid[k], hub");
        }
        String definition =
                "(hub, p[1..%d][1..SIZE]) { { %s | i : <1..%d> } %s }".formatted(groups, shape.group, groups, middle);
        this.shape = shape;
        this.cluster = new Lockstep(Scenario.compile(definition.replace("SIZE", "" + size)), shards);
        this.items = IntStream.of(9, 35, 40, 45, 50)
                .mapToObj(tonnes ->
                        Value.json("{\"tonnes\":%d,\"pad\":\"%s\"}".formatted(tonnes, "x".repeat(shape.itemBytes))))
                .toList();
        for (int member = 0; member < groups * size; member++) {
            members.add(cluster.open("p[%d][%d]".formatted(1 + member / size, 1 + member % size)));
        }
        atHub.add(cluster.open("hub"));
        cluster.run(100);
        cluster.host(0).meter = work -> {
            allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
            cpuNanos -= THREADS.getCurrentThreadCpuTime();
            work.run();
            cpuNanos += THREADS.getCurrentThreadCpuTime();
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        };
    }

    /** Takes the number of groups and their size. It exits with 1 if ten times that size costs any hub too much more. */
    public static void main(String[] arguments) {
        int groups = Integer.parseInt(arguments[0]);
        int size = Integer.parseInt(arguments[1]);
        double worst = 0;
        System.out.printf("The hub of %d groups of %d, and of %d:%n", groups, size, 10 * size);
        for (Shape shape : Shape.values()) {
            List<Hub> hubs = List.of(new Hub(shape, groups, size), new Hub(shape, groups, 10 * size));
            hubs.forEach(Hub::keepCachesCold);
            long[] nanos = {Long.MAX_VALUE, Long.MAX_VALUE};
            long[] allocated = new long[2];
            for (int run = 0; run < 2 * RUNS; run++) {
                Cost cost = hubs.get(run % 2).run(shape.spreads() ? 100 : 200);
                nanos[run % 2] = Math.min(nanos[run % 2], cost.cpuNanos);
                allocated[run % 2] = cost.allocatedBytes;
            }
            long[] kept =
                    hubs.stream().mapToLong(hub -> hub.deposeAndWeigh() / 1000).toArray();
            System.out.printf("%-10s", shape);
            worst = Doubles.max(
                    worst, print(nanos, "ns a put"), print(allocated, "bytes a put"), print(kept, "KB kept"));
            System.out.println();
        }
        System.out.printf("The largest ratio is %.2f, and may be %.1f.%n", worst, MOST_GROWTH);
        System.exit(worst <= MOST_GROWTH ? 0 : 1);
    }

    /** Large groups on the same thread push the hub's data out of the processor's caches, so the same is done beside small ones. */
    private void keepCachesCold() {
        byte[] filler = new byte[CACHE_BYTES];
        cluster.host(Collections.max(cluster.shards())).meter = work -> {
            work.run();
            if (filler[0] != (byte) cluster.millis()) {
                Arrays.fill(filler, (byte) cluster.millis());
            }
        };
    }

    private static double print(long[] pair, String unit) {
        double ratio = (double) pair[1] / pair[0];
        System.out.printf(" | %d, %d %s (%.2f)", pair[0], pair[1], unit, ratio);
        return ratio;
    }

    /** Random writers put at a steady rate, and every reader always waits. */
    Cost run(int ticks) {
        List<Service> writers = writers();
        List<Service> readers = readers();
        allocatedBytes = 0;
        cpuNanos = 0;
        cluster.host(0).receivedBytes = 0;
        long allBefore = THREADS.getCurrentThreadAllocatedBytes();
        cluster.run(ticks, () -> {
            readers.forEach(reader -> reader.keepOpen(32 * shape.putsInATick));
            for (int put = 0; put < shape.putsInATick; put++) {
                writers.get(random.nextInt(writers.size())).put(items.get(random.nextInt(items.size())));
            }
        });
        long puts = (long) ticks * shape.putsInATick;
        long all = THREADS.getCurrentThreadAllocatedBytes() - allBefore;
        return new Cost(allocatedBytes / puts, cluster.host(0).receivedBytes / puts, cpuNanos / puts, all / puts);
    }

    /** Whether a new item reaches every reader, with a new client at the hub. */
    boolean passesAnItem() {
        atHub.forEach(service -> service.session.close());
        atHub.clear();
        atHub.add(cluster.open("hub", "newcomer"));
        Value item = Value.json("{\"tonnes\":1,\"pad\":\"unlike the others\"}");
        readers().forEach(Service::take);
        writers().getFirst().put(item);
        cluster.run(500);
        return readers().stream().allMatch(reader -> reader.taken.contains(item));
    }

    private List<Service> writers() {
        return shape.spreads() ? atHub : members;
    }

    private List<Service> readers() {
        return shape.spreads() ? members : atHub;
    }

    /** What the hub's leader keeps beyond a new one, which has heard no offer. */
    private long deposeAndWeigh() {
        atHub.forEach(service -> service.session.close());
        atHub.clear();
        long before = usedHeap();
        cluster.elect(0);
        try {
            return before - usedHeap();
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private static long usedHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
