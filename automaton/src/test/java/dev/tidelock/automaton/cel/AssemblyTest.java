package dev.tidelock.automaton.cel;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AssemblyTest {
    private static final List<String> VARIABLES = List.of("a", "b");
    private static final List<String> SCALARS = List.of(
            "0",
            "-0",
            "7",
            "-12",
            "1.0",
            "1.50",
            "1e2",
            "999999999999999999",
            "-9999999999999999999",
            "true",
            "false",
            "null",
            "\"\"",
            "\"a/b ~\u007f\"",
            "\"\\u0061\"",
            "\"\\\"\"",
            "\"é😀\"",
            "[]",
            "{}",
            " 1",
            "2 ");
    private static final List<String> NAMES = List.of("x", "y", "xy", "", "\\u0078");

    @ParameterizedTest
    @ValueSource(strings = {"[a, b]", "[b]", "[[a.x], a, {'k': b.xy}]", "{'z': a, 'a': [b, b], 'x-1': a.y}"})
    void itGivesTheVeryTextThatTheLibraryDoes(String text) throws ExpressionException, IOException {
        Expression expression = Expressions.compile(text, VARIABLES);
        Assembly assembly = requireNonNull(Assembly.of(expression.syntax(), VARIABLES));
        var random = new SplittableRandom(1);
        int assembled = 0;
        for (int round = 0; round < 50_000; round++) {
            Value[] items = {Value.json(draw(random, 2)), Value.json(draw(random, 2))};
            Value result = assembly.apply(items);
            if (result != null) {
                assembled++;
                assertThat(result).isEqualTo(Items.encode(expression.evaluate(new Effort(), items)));
            }
        }
        assertThat(assembled).isBetween(20, 25_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a",
                "a.x",
                "[]",
                "[a, {}]",
                "[a, 1]",
                "[a.x.y]",
                "[has(a.x)]",
                "{'k': a, 'k': b}",
                "{1: a}",
                "{'\"': a}"
            })
    void otherShapesAreLeftToTheLibrary(String text) {
        assertThat(Assembly.of(Expressions.compile(text, VARIABLES).syntax(), VARIABLES))
                .isNull();
    }

    private static String draw(SplittableRandom random, int depth) {
        int kind = depth == 0 ? 0 : random.nextInt(depth == 2 ? 6 : 3);
        if (kind == 0) {
            return SCALARS.get(random.nextInt(SCALARS.size()));
        }
        StringJoiner parts = kind == 1 ? new StringJoiner(",", "[", "]") : new StringJoiner(",", "{", "}");
        for (int left = random.nextInt(3); left >= 0; left--) {
            parts.add(
                    (kind == 1 ? "" : '"' + NAMES.get(random.nextInt(NAMES.size())) + "\":") + draw(random, depth - 1));
        }
        return parts.toString();
    }
}
