package dev.tidelock.cluster.load;

import dev.tidelock.cluster.Output;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import java.nio.LongBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** A part's running totals. They are packed into one array, since the collector copies several samples' worth of them. */
final class PartCounts {
    /** A busy client gathers its operations into about this many requests a second. */
    private static final double REQUESTS_PER_CLIENT = 70;

    /** What has passed one end. */
    record Flow(End.Kind kind, long uses, long bytes, int clients) {}

    private static final List<End.Kind> KINDS = List.of(End.Kind.values());
    private static final int FIGURES_OF_A_FLOW = 4;

    private final long steps;
    private final long[] figures;

    PartCounts(long steps, List<Flow> flows) {
        this.steps = steps;
        figures = new long[FIGURES_OF_A_FLOW * flows.size()];
        LongBuffer packed = LongBuffer.wrap(figures);
        flows.forEach(flow -> packed.put(KINDS.indexOf(flow.kind()))
                .put(flow.uses())
                .put(flow.bytes())
                .put(flow.clients()));
    }

    static PartCounts of(PartReport part) {
        return new PartCounts(
                part.steps(),
                part.ends().stream()
                        .map(end -> new Flow(
                                end.kind(),
                                end.flowed(),
                                end.flowedBytes(),
                                end.clients().size()))
                        .toList());
    }

    /** Totals start afresh in each term, and when a part comes back to a shard. */
    boolean follows(PartCounts earlier) {
        return earlier.steps <= steps
                && earlier.ends() == ends()
                && IntStream.range(0, ends())
                        .allMatch(end -> earlier.flow(end).uses() <= flow(end).uses());
    }

    /** Of its steps and of its ends' uses. It stands still only while nothing flows. */
    long sum() {
        return steps
                + IntStream.range(0, ends()).mapToLong(end -> flow(end).uses()).sum();
    }

    Traffic since(PartCounts earlier, double seconds) {
        double puts = 0;
        double takes = 0;
        double uses = 0;
        double messages = 0;
        double clientBytes = 0;
        double heavyBytes = 0;
        double putBytes = 0;
        double mostBytes = 0;
        for (int end = 0; end < ends(); end++) {
            Flow flow = flow(end);
            double used = (flow.uses() - earlier.flow(end).uses()) / seconds;
            double passed = Math.max(0, flow.bytes() - earlier.flow(end).bytes()) / seconds;
            uses += used;
            mostBytes = Math.max(mostBytes, passed);
            if (flow.kind().port()) {
                messages += Math.min(used, REQUESTS_PER_CLIENT * Math.max(1, flow.clients()));
                clientBytes += passed;
            }
            if (flow.kind() == End.Kind.PUT) {
                puts += used;
                putBytes += passed;
            } else if (flow.kind() == End.Kind.TAKE) {
                takes += used;
                heavyBytes += isHeavy(passed / Math.max(1, flow.clients())) ? passed : 0;
            }
        }
        double stepped = (steps - earlier.steps) / seconds;
        return new Traffic(
                puts, takes, stepped, uses, messages, clientBytes, heavyBytes, Math.max(putBytes, mostBytes));
    }

    private int ends() {
        return figures.length / FIGURES_OF_A_FLOW;
    }

    private Flow flow(int end) {
        int at = FIGURES_OF_A_FLOW * end;
        return new Flow(KINDS.get((int) figures[at]), figures[at + 1], figures[at + 2], (int) figures[at + 3]);
    }

    private static boolean isHeavy(double readerBytes) {
        return Output.HEAVY_READER_BYTES_PER_SECOND > 0 && readerBytes >= Output.HEAVY_READER_BYTES_PER_SECOND;
    }
}
