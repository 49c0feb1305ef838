package dev.tidelock.sim.cluster;

import com.sun.management.ThreadMXBean;
import dev.tidelock.model.Value;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Groups of ports on shards of their own, around a hub with one port. {@code Hub SHAPE GROUPS SIZE...} prints what the hub spends. */
final class Hub {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    enum Shape {
        DELTA("{ sync(p[i][j], group[i]) | j : <1..SIZE> } sync(group[i], hub)", 512, 50),
        SIEVE(
                "{ filter<\"value.tonnes <= 30 && value.pad.size() > 8\">(p[i][j], group[i]) | j : <1..SIZE> } sync(group[i], hub)",
                2048,
                50),
        SPRAY("sync(hub, group[i]) { sync(group[i], p[i][j]) | j : <1..SIZE> }", 128, 1);

        final String group;
        final int itemBytes;
        final int putsInATick;

        Shape(String group, int itemBytes, int putsInATick) {
            this.group = group;
            this.itemBytes = itemBytes;
            this.putsInATick = putsInATick;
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
        IntStream.rangeClosed(1, groups).forEach(group -> shards.put("group[" + group + "]", group));
        String definition = "(hub, p[1..%d][1..SIZE]) { { %s | i : <1..%d> } }".formatted(groups, shape.group, groups);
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

    public static void main(String[] arguments) {
        Shape shape = Shape.valueOf(arguments[0].toUpperCase(Locale.ROOT));
        for (int place = 2; place < arguments.length; place++) {
            Hub hub = new Hub(shape, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[place]));
            int ticks = shape == Shape.SPRAY ? 150 : 600;
            var _ = hub.run(ticks);
            Cost cost = hub.run(ticks);
            System.out.printf(
                    "%s %s x %s: %s, %d puts, %d steps, %d negotiated, %d KB kept%n",
                    shape,
                    arguments[1],
                    arguments[place],
                    cost,
                    2 * ticks * shape.putsInATick,
                    hub.cluster.count("steps"),
                    hub.cluster.count("negotiated_steps"),
                    hub.deposeAndWeigh() / 1000);
        }
    }

    /** Random writers put at a steady rate, and every reader always waits. */
    Cost run(int ticks) {
        List<Service> writers = shape == Shape.SPRAY ? atHub : members;
        List<Service> readers = shape == Shape.SPRAY ? members : atHub;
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
