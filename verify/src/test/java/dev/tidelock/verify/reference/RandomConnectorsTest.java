package dev.tidelock.verify.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeType;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Expression;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.Values;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RandomConnectorsTest {
    private static final Set<Class<?>> MADE_BY_THE_PLANNER =
            Set.of(Primitive.InletCheck.class, Primitive.ResultCheck.class);

    private static final List<Primitive> DRAWN = LongStream.range(0, 300)
            .boxed()
            .flatMap(seed -> Stream.of(RandomConnectors.generateMixed(seed), RandomConnectors.generateWithRacks(seed)))
            .flatMap(connector -> connector.channels().stream())
            .map(Connector.Channel::primitive)
            .toList();

    @Test
    void everyKindOfChannelIsDrawn() {
        assertThat(kinds(Primitive.class))
                .allMatch(kind ->
                        MADE_BY_THE_PLANNER.contains(kind) || DRAWN.stream().anyMatch(kind::isInstance));
    }

    @Test
    void soAreExpressionsOfSeveralArguments() {
        assertThat(DRAWN)
                .anyMatch(primitive -> primitive instanceof Primitive.Rules automaton
                        && automaton.rules().stream()
                                .flatMap(rule -> rule.outputs().stream())
                                .anyMatch(output -> output.term() instanceof Term.Cel cel
                                        && cel.arguments().size() > 1));
    }

    @Test
    void andItemsOfEveryType() {
        Set<JsonNodeType> types = EnumSet.noneOf(JsonNodeType.class);
        for (Primitive primitive : DRAWN) {
            try {
                if (primitive instanceof Primitive.Transformer(String text)) {
                    types.add(Values.exactTree(Expression.overItem(text).apply(List.of(Value.json("6"))))
                            .getNodeType());
                }
            } catch (ExpressionFailure _) {
                // It makes no item.
            }
        }
        assertThat(types).map(JsonNodeType::name).contains("ARRAY", "BOOLEAN", "NULL", "NUMBER", "OBJECT", "STRING");
    }

    private static Stream<Class<?>> kinds(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(RandomConnectorsTest::kinds)
                : Stream.of(type);
    }
}
