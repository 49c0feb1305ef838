package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.engine.Session;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StampTest {
    private static final String TWO_READERS = "(in, x, y) { stamp(in, m) sync(m, x) sync(m, y) }";

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 m=1 x=1 y=2", "in=1 m=0 x=1 y=0", "in=0 m=0 x=1 y=2"})
    void itemsThatWaitedHaveTheTimeOfTheirStepAtEveryReader(String placement) {
        Lockstep cluster = new Lockstep(TWO_READERS, placement);
        Service writer = cluster.open("in", "firm \"a\"");
        Service first = cluster.open("x");
        Service second = cluster.open("y");
        writer.putAll(IntStream.range(0, 20).mapToObj(Service::item).toList());
        first.takeAll(20);
        cluster.run(3000);
        long askedMillis = cluster.millis();
        second.takeAll(20);
        cluster.run(100);

        assertThat(first.taken).hasSize(20).isEqualTo(second.taken);
        assertThat(cluster.count("steps_in_runs")).isPositive();
        for (int item = 0; item < 20; item++) {
            String at = Values.tree(first.taken.get(item)).path("at").asText();
            assertThat(TimesOfDay.parse(at).orElseThrow()).isBetween(askedMillis, cluster.millis());
            assertThat(first.taken.get(item))
                    .hasToString("{\"client\":\"firm \\\"a\\\"\",\"seq\":%d,\"at\":\"%s\",\"value\":%d}"
                            .formatted(item + 1, at, item));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=1 out=0"})
    void aRepeatIsComparedWithWhatWasPut(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { stamp(in, out) }", placement);
        Value bytes = new Value(ByteString.copyFromUtf8("\0,\"at\":\""), true);
        Service reader = cluster.open("out");
        Service writer = cluster.open("in");
        reader.takeAll(2);
        writer.put(Value.json(" [1.0] "));
        writer.put(bytes);
        assertThat(writer.hears()).containsExactly("1 completed", "2 completed");
        assertThat(reader.taken.getFirst().toString()).endsWith("\"value\": [1.0] }");
        assertThat(reader.taken.getLast().toString()).endsWith("\"opaque\":true,\"value\":\"ACwiYXQiOiI=\"}");

        cluster.elect(cluster.shardOf("in"));
        cluster.run(100);
        Service again = cluster.open("in");
        again.session.put(1, Value.json("[1]"), Session.NO_TIMEOUT);
        again.session.put(2, bytes, Session.NO_TIMEOUT);
        assertThat(again.hears()).contains("1 CONFLICT", "2 completed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(in, out) { fifo1(in, m) stamp(m, out) }", "(in, out, raw) { stamp(in, out) sync(in, raw) }"})
    void itsInputIsAPortOfItsOwn(String definition) {
        assertThatThrownBy(() -> new Lockstep(definition, ""))
                .isInstanceOf(PlanException.class)
                .hasMessageContaining("stamp");
    }
}
