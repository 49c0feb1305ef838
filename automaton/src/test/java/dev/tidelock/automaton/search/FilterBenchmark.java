package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.model.Value;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;

/** Prints the processor time that 16 filters take on a new item of 512 bytes, with the short cut and without. */
final class FilterBenchmark {
    private static final int ITEMS = 200_000;

    private FilterBenchmark() {}

    public static void main(String[] arguments) throws ExpressionException {
        List<Expression> filters = IntStream.range(0, 16)
                .mapToObj(i -> Expressions.compile(
                        "value.tonnes " + (i % 2 == 0 ? "> " : "<= ") + i / 2 * 4, List.of("value")))
                .toList();
        for (String way : List.of("library, parsing each time", "library", "short cut", "library", "short cut")) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            int passed = 0;
            for (int i = 0; i < ITEMS; i++) {
                Value item = new Value(StepBenchmark.ITEM, false);
                for (Expression filter : filters) {
                    boolean holds = switch (way) {
                        case "short cut" -> filter.holds(new Effort(), item);
                        case "library" -> filter.evaluate(new Effort(), item).equals(true);
                        default ->
                            filter.evaluate(new Effort(), new Value(StepBenchmark.ITEM, false))
                                    .equals(true);
                    };
                    passed += holds ? 1 : 0;
                }
            }
            long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
            System.out.printf("%-28s %6d ns an item, %d passed%n", way, nanos / ITEMS, passed / ITEMS);
        }
    }
}
