package dev.tidelock.automaton.search;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Prints the processor time and the allocation of a step, for regions of several shapes. A used source has a new item
 * at once. Between steps, sinks get requests at random.
 */
final class StepBenchmark implements Ends {
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long RUN_NANOS = 700_000_000;
    static final ByteString ITEM =
            ByteString.copyFromUtf8("{\"id\":\"a-17\",\"tonnes\":18,\"pad\":\"" + "x".repeat(478) + "\"}");

    private final SplittableRandom random = new SplittableRandom(1);
    private final int sources;
    private final int takesPerStep;
    private final boolean[] ready;
    private final long[] since;
    private final Value[] items;
    private long clock;

    private StepBenchmark(Fragment fragment, int takesPerStep) {
        this.takesPerStep = takesPerStep;
        sources = (int)
                fragment.ends().stream().filter(end -> end.kind().source()).count();
        ready = new boolean[fragment.ends().size()];
        since = new long[ready.length];
        items = new Value[sources];
        Arrays.fill(ready, 0, sources, true);
        Arrays.setAll(items, _ -> new Value(ITEM, false));
    }

    public static void main(String[] arguments) {
        for (int pass = 0; pass < 2; pass++) {
            for (int width : new int[] {1, 3, 25, 1000}) {
                measure("funnel " + width, Shapes.funnel(width), 1, Automaton::of);
                measure("bays " + width, Shapes.bays(width), 1, Automaton::of);
                measure("broadcast " + width, Shapes.broadcast(width), (width + 1) / 2, Automaton::of);
                measure("barrier " + width, Shapes.barrier(width), 1, Automaton::of);
                measure("lanes " + width, Shapes.lanes(width), 1, Automaton::of);
            }
            measure("screening 8", Shapes.screening(8), 4, Automaton::of);
        }
    }

    static void measure(String name, Rig shape, int takesPerStep, BiFunction<List<Fragment>, Ends, Automaton> maker) {
        StepBenchmark ends = new StepBenchmark(shape.fragment(), takesPerStep);
        long start = THREAD.getCurrentThreadCpuTime();
        Automaton automaton = maker.apply(List.of(shape.fragment()), ends);
        long built = THREAD.getCurrentThreadCpuTime();
        long bytes = THREAD.getCurrentThreadAllocatedBytes();
        long steps = 0;
        long nanos = 0;
        for (int batch = 1; nanos < RUN_NANOS; batch = Math.min(2 * batch, 4096)) {
            steps += ends.run(automaton, batch);
            nanos = THREAD.getCurrentThreadCpuTime() - built;
        }
        System.out.printf(
                "%-26s built in %7d us, %8d ns and %6d bytes a step%n",
                name, (built - start) / 1000, nanos / steps, (THREAD.getCurrentThreadAllocatedBytes() - bytes) / steps);
    }

    private int run(Automaton automaton, int rounds) {
        Step step = new Step();
        int steps = 0;
        for (int round = 0; round < rounds; round++) {
            for (int take = 0; take < takesPerStep; take++) {
                int sink = sources + random.nextInt(ready.length - sources);
                if (!ready[sink]) {
                    ready[sink] = true;
                    since[sink] = ++clock;
                    automaton.wake(sink);
                }
            }
            if (automaton.next(step)) {
                steps++;
                for (int use = 0; use < step.uses(); use++) {
                    int end = step.end(use);
                    ready[end] = end < sources;
                    since[end] = ++clock;
                    if (end < sources) {
                        items[end] = new Value(ITEM, false);
                    }
                }
            }
        }
        return steps;
    }

    @Override
    public boolean ready(int end) {
        return ready[end];
    }

    @Override
    public boolean drops(int end) {
        return false;
    }

    @Override
    public boolean certain(int end) {
        return true;
    }

    @Override
    public long since(int end) {
        return since[end];
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        return choice == 0 ? items[end] : null;
    }

    @Override
    public @Nullable Value cell(int end) {
        return null;
    }
}
