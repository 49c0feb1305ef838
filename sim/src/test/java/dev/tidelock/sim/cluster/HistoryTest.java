package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.engine.HistoryReader.Question;
import dev.tidelock.engine.HistoryReader.Step;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    @Test
    void theHistoryEqualsTheClientsRecordThroughAllFaults() {
        Seeds seeds = Seeds.run(Simulation::runRecorded, 0, 300);

        assertThat(seeds.failures())
                .as("replay one with: sim/seeds history SEED")
                .isEmpty();
        assertThat(seeds.totals().keySet())
                .contains(
                        "operation is recorded",
                        "letter is recorded",
                        "steps are found by key",
                        "history is trimmed",
                        "history has expired",
                        "max-bytes is reached",
                        "redeploy",
                        "restore");
        assertThat(Stream.of("runs", "parts_arrived", "negotiated_steps", "early_votes", "held_drops")
                        .map(seeds.totals()::get))
                .allMatch(count -> count != null && count > 0);
    }

    /** The first two lacked a put that a reason had taken along. The next two had a client's puts out of order. The checker was wrong about the last. */
    @ParameterizedTest
    @ValueSource(longs = {1354, 2266, 1475, 2995, 5029})
    void seedsThatOnceFailed(long seed) {
        assertThat(Simulation.runRecorded(seed).counters()).containsKey("operation is recorded");
    }

    @Test
    void aKeyIsFoundByAllItsDigits() {
        Lockstep cluster = recording("(in, out) { fifo<9>(in, out) }", "in=0 out=0");
        Service writer = cluster.open("in");
        Stream.of("9007199254740992", "9007199254740993", "9007199254740993.0", "1e99999999999")
                .forEach(id -> writer.put(Value.json("{\"id\":" + id + "}")));
        cluster.run(50);

        assertThat(find(cluster, 0, List.of(new BigDecimal("9007199254740993"))))
                .extracting(step -> step.operations().getFirst().seq())
                .containsExactly(2L, 3L);
    }

    private static Lockstep recording(String definition, String placement) {
        return Lockstep.of(
                Scenario.compile(definition), placement, Settings.DEFAULT.withHistory(new Recording(60_000, "id")));
    }

    private static List<Step> find(Lockstep cluster, int shard, List<Object> keys) {
        List<HistoryReader> readers = new ArrayList<>();
        cluster.host(shard).engine.admin().history(1, reader -> reader.ifPresent(readers::add));
        cluster.run(50);
        var question = new Question(
                Place.FIRST,
                Long.MAX_VALUE,
                HistoryReader.Period.ANY,
                "id",
                keys,
                null,
                _ -> true,
                100,
                Long.MAX_VALUE);
        return readers.getFirst().find(question, cluster.chunks::read).steps();
    }
}
