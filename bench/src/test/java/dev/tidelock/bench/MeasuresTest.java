package dev.tidelock.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeasuresTest {
    @ParameterizedTest
    @ValueSource(ints = {100, 101, 512})
    void anItemIsJsonOfItsSizeAndAChangeToAnyByteShows(int size) throws IOException {
        ItemShape shape =
                new ItemShape(List.of(size), Map.of("teu", List.of(IntNode.valueOf(1), IntNode.valueOf(2))), null);
        byte[] item = shape.make(1, new SplittableRandom(size));
        ItemId id = new ItemId();
        id.checkedId = Long.MAX_VALUE;
        id.dueMicros = 86_400_000_000L;
        int at = ItemShape.OPENING.length();
        id.stamp(item, at);

        JsonNode json = Json.MAPPER.readTree(item);
        assertThat(item).hasSize(size);
        assertThat(json.path("teu").asInt()).isEqualTo(2);
        ItemId read = new ItemId();
        assertThat(read.read(item, ItemId.find(item, size), size)).isTrue();
        assertThat(List.of(read.checkedId, read.dueMicros)).containsExactly(id.checkedId, id.dueMicros);
        for (int i = 0; i < size; i++) {
            item[i] ^= 1;
            assertThat(read.read(item, at, size)).as("byte %d", i).isFalse();
            item[i] ^= 1;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200_000, 10_000_000})
    void overlappingStepsAreCountedOnce(int steps) {
        StepCounter one = new StepCounter();
        StepCounter other = new StepCounter();
        for (long step = 0; step < steps; step++) {
            one.add(step / 2);
            other.add(step);
        }
        one.merge(other.registers());

        assertThat(one.estimate()).isCloseTo(steps, withinPercentage(1.5));
    }

    @Test
    void aPutInFlightAtTheEndHasKeptUpUnlessItIsLate() {
        Timeline timeline = new Timeline(Instant.now(), Duration.ofSeconds(1), Duration.ofSeconds(4));
        long millis = 1_000_000;

        assertThat(timeline.keptUp(4_990 * millis, 5_030 * millis)).isTrue();
        assertThat(timeline.keptUp(4_990 * millis, 5_130 * millis)).isFalse();
        assertThat(timeline.keptUp(990 * millis, 1_030 * millis))
                .as("a put of the warm-up")
                .isFalse();
    }

    @Test
    void anItemIsDeliveredWhenItsLastReaderInAnyProcessHasIt() {
        Deliveries here = new Deliveries(100);
        Deliveries elsewhere = new Deliveries(100);
        for (int index = 0; index < 800; index++) {
            here.time(index, 10);
            if (index < 200) {
                elsewhere.time(index, 90);
            }
        }
        here.takenAfterStop(798);
        elsewhere.takenAfterStop(798);
        elsewhere.takenAfterStop(799);

        here.merge(elsewhere.save(0));

        Histogram waits = Tally.histogram();
        here.addTo(waits);
        assertThat(List.of(waits.getCountAtValue(10), waits.getCountAtValue(90)))
                .containsExactly(600L, 200L);
        assertThat(here.backlog(799)).isEqualTo(1);
    }

    @Test
    void aBurstSqueezesArrivalsIntoItsActiveTime() {
        Burst burst = new Burst(20, 80);

        assertThat(List.of(burst.after(19), burst.after(20), burst.after(45))).containsExactly(19L, 100L, 205L);
        assertThat(List.of(burst.nextChange(105), burst.nextChange(120))).containsExactly(120L, 200L);
    }
}
