package dev.tidelock.automaton.cel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The stack and the memory that an evaluation takes. */
class EvaluationLimitsTest {
    private static final List<String> VALUE = List.of("value");

    /** With compiled code, a usual stack would hide most overflows. */
    private static <T> T onSmallStack(Callable<T> work) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().stackSize(400 << 10).start(task);
        return task.get(2, TimeUnit.MINUTES);
    }

    private static Value apply(String expression, Value item) throws Exception {
        return onSmallStack(() -> Expressions.compile(expression, VALUE).apply(new Effort(), item));
    }

    private static Value nested(String leaf) {
        return Value.json("{\"a\":".repeat(1000) + leaf + "}".repeat(1000));
    }

    @Test
    void theDeepestItemIsEvaluated() throws Exception {
        assertThat(apply("value", nested("1"))).isEqualTo(nested("1"));
        assertThat(apply("value == value && value.a != value", nested("1"))).hasToString("true");
        assertThatThrownBy(() -> apply("[value]", nested("1"))).hasCauseInstanceOf(ExpressionException.class);
    }

    @Test
    void theDeepestItemsAreCompared() throws Exception {
        assertThat(onSmallStack(() -> Items.same(nested("1"), nested("1.0"), new Effort())))
                .isTrue();
        assertThat(onSmallStack(() -> Items.same(nested("1"), nested("[1]"), new Effort())))
                .isFalse();
    }

    @Test
    void aDeepPatternFailsOnlyItsExpression() {
        String pattern = "(|a".repeat(800) + "b{0,120}" + ")*".repeat(800);
        assertThatThrownBy(() -> apply("'a'.matches(value)", Value.json('"' + pattern + '"')))
                .hasCauseInstanceOf(ExpressionException.class)
                .hasMessageContaining("program size");
    }

    @Test
    void twoOfTheLargestItemsAreReadTogetherButNotThree() throws ExpressionException {
        Value item = Value.json("[" + "1,".repeat((1 << 20) - 2) + "1]");
        assertThat(Expressions.compile("size(a) == size(b)", List.of("a", "b")).apply(new Effort(), item, item))
                .hasToString("true");
        assertThatThrownBy(() -> Expressions.compile("size(a) == size(b) + size(c)", List.of("a", "b", "c"))
                        .apply(new Effort(), item, item, item))
                .hasMessageContaining(Expression.TOO_MUCH_TO_READ);
    }

    @Test
    void anEvaluationIsPausedOnlyWhileItHasAPermit() throws ExpressionException {
        Value large = Value.json("{\"n\":1,\"list\":[" + "1,".repeat(100_000) + "1]}");
        assertThat(dealings("size(value.list) > 1", large)).containsExactly("take", "ask", "return");
        assertThat(dealings("value.n > 0", large)).containsExactly("take", "ask", "return");
        assertThat(dealings("size([value]" + ".map(a, a + a)".repeat(16) + ") > 0", Value.json("\"text\"")))
                .containsExactly("take", "ask", "return");
        assertThat(dealings("size(value) > 1", Value.json("[" + "1,".repeat(5_000) + "1]")))
                .isEmpty();
    }

    @Test
    void aSearchWithLargeResultsKeepsAReservationButNoPermit() throws ExpressionException {
        List<String> dealings = new ArrayList<>();
        Effort effort = new Effort();
        effort.beginSearch(recording(dealings));
        Value large = Value.json('"' + "x".repeat(500_000) + '"');

        for (int result = 0; result < 2; result++) {
            effort.keep(10 << 20);
            var _ = Expressions.compile("value + ''", VALUE).apply(effort, large);
        }
        effort.endSearch();

        assertThat(dealings).containsExactly("reserve", "take", "ask", "return", "take", "ask", "return", "clear");
    }

    /** What an evaluation does with its patience, without repeats. */
    private static List<String> dealings(String expression, Value item) throws ExpressionException {
        List<String> dealings = new ArrayList<>();
        Effort effort = new Effort();
        effort.begin(recording(dealings));
        assertThat(Expressions.compile(expression, VALUE).holds(effort, item)).isTrue();
        return dealings;
    }

    private static Patience recording(List<String> dealings) {
        return new Patience() {
            @Override
            public boolean runsOut(long aheadNanos) {
                if (dealings.isEmpty() || !dealings.getLast().equals("ask")) {
                    dealings.add("ask");
                }
                return false;
            }

            @Override
            public void takePermit() {
                dealings.add("take");
            }

            @Override
            public void returnPermit() {
                dealings.add("return");
            }

            @Override
            public void reserveResults(long bytes) {
                dealings.add("reserve");
            }

            @Override
            public void releaseResults() {
                dealings.add("clear");
            }
        };
    }
}
