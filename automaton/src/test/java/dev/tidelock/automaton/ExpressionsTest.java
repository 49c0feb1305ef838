package dev.tidelock.automaton;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExpressionsTest {
    private static final List<String> VALUE = List.of("value");

    @Test
    void namesWhatIsWrongWithAnExpression() {
        assertThat(Expressions.problem("value.tonnes > 4 && value.tags.all(t, t != 'x')", VALUE))
                .isEmpty();
        assertThat(Expressions.problem("valeu > 4", VALUE).orElseThrow()).contains("valeu");
        assertThat(Expressions.problem("value >", VALUE)).isPresent();
        assertThat(Expressions.problem("1 + ".repeat(2000) + "1", VALUE).orElseThrow())
                .contains("4096");
    }
}
