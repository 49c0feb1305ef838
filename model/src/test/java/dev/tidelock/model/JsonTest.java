package dev.tidelock.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector.Channel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void readsBackEveryKindOfSealedType() {
        Term sum = new Term.Cel(
                "a + b", List.of("a", "b"), List.of(new Term.Input(0), new Term.Constant(Value.json("1"))));
        Guard full = new Guard.Not(List.of(new Guard.Equal(new Term.Memory(0), new Term.Empty())));
        Rule rule = new Rule(List.of(0), List.of(new Rule.Assignment(0, sum)), List.of(full), List.of());
        List<Channel> channels = Stream.of(
                        new Primitive.Sync(),
                        new Primitive.Fifo(2, List.of(Value.json("\"token\""), Value.NULL)),
                        new Primitive.Rules(List.of(new Primitive.Cell("m", null)), List.of(rule)))
                .map(primitive -> new Channel(primitive, List.of(0), List.of(1), "t.treo:1:1"))
                .toList();
        Connector connector = new Connector(List.of("a", "b"), List.of(), channels);

        assertThat(Json.read(Json.write(connector), Connector.class)).isEqualTo(connector);
    }
}
