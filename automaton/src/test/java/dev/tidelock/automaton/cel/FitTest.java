package dev.tidelock.automaton.cel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FitTest {
    private static final List<Value> ITEMS = Stream.concat(
                    Stream.of(
                                    "0",
                                    "-0.0",
                                    "1",
                                    "1.0",
                                    "1e0",
                                    "-1",
                                    "1.5",
                                    "9007199254740992",
                                    "9007199254740993",
                                    "9007199254740992.0",
                                    "9223372036854775807",
                                    "9223372036854775808",
                                    "1e400",
                                    "'1'",
                                    "'a'",
                                    "'\\u0061'",
                                    "'b'",
                                    "'ab'",
                                    "'\\uff5e'",
                                    "'\\ud83d\\ude00'",
                                    "true",
                                    "null",
                                    "[1]",
                                    "[1.0]",
                                    "{'x':1}")
                            .flatMap(field -> Stream.of(
                                            "{'k':%1$s,'n':1}", "{'k':1,'n':%1$s}", "{ 'n' : %1$s, 'k':0, 'k':%1$s}")
                                    .map(form -> form.formatted(field))),
                    Stream.of("{}", "1", "{'x':{'k':1,'n':1}}", "{'\\u006b':1,'n':1}"))
            .map(text -> Value.json(text.replace('\'', '"')))
            .toList();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.k == b.k",
                "b.k == a.k && b.n >= a.n",
                "a.n > b.n && a.k == b.k",
                "b.n > a.n",
                "a.n <= b.n && a.k != b.k",
                "b.k == a.k + 1 && b.n < 2",
                "a.k == b.k || a.n < b.n"
            })
    void neitherTheIndexNorAShortCutChangesWhatFits(String fits) {
        Fit fit = Fit.ofPool(fits);
        Expression whole = Expressions.compile(fits, Guard.Fits.VARIABLES);
        for (Value asking : ITEMS) {
            for (Value offered : ITEMS) {
                boolean expected =
                        isTrue(effort -> whole.apply(effort, asking, offered).equals(Value.json("true")));
                assertThat(List.of(
                                isTrue(effort -> fit.holds(asking, offered, effort)),
                                expected
                                        && isTrue(effort -> {
                                            Fit.Mark wanted = fit.markAsking(asking, effort);
                                            Fit.Mark given = fit.markOffered(offered, effort);
                                            return wanted.key() == given.key() && given.level() >= wanted.level();
                                        }),
                                expected && !fit.rulesOut(asking, offered, false, new Effort())))
                        .as("%s and %s", asking, offered)
                        .containsOnly(expected);
            }
        }
    }

    private interface Question {
        boolean ask(Effort effort) throws ExpressionException;
    }

    private static boolean isTrue(Question question) {
        try {
            return question.ask(new Effort());
        } catch (ExpressionException _) {
            return false;
        }
    }
}
