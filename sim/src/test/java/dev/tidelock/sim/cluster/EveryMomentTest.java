package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Takes one calm run, and repeats it once for each of its moments, with the leader of that moment falling there. */
class EveryMomentTest {
    private static final long LINGER_NANOS = 200 * Clock.MILLISECOND;
    private static final int MOMENTS_AT_A_TIME = 32;

    private static final String OF_A_MOVE = "(source|target|part).*(TRANSFER|START|RECEIPT|RUNNING| seal .*| start .*)";

    private static final List<Scenario> SCENARIOS = List.of(
            // A branching tree with relays, and a split buffer behind it.
            Scenario.placed(
                    Scenario.compile("(in, x, y, z) { sync(in, a) sync(a, b) sync(b, m) sync(m, c) sync(c, x)"
                            + " sync(m, y) fifo<2>(m, z) }"),
                    Map.of("in", 0, "a", 1, "b", 2, "m", 3, "c", 4, "x", 5, "y", 6, "z", 0)),
            // Items flow towards the coordinator, and two rounds want one take.
            Scenario.placed(
                    Scenario.compile("(a, b, out) { sync(a, l) sync(l, m) sync(b, m) sync(m, r) sync(r, out) }"),
                    Map.of("a", 0, "l", 1, "b", 2, "m", 3, "r", 4, "out", 5)),
            // A reason on another shard, and a cell.
            Scenario.placed(
                    Scenario.compile("(in, x, y) { lossy(in, m) sync(m, x) sync(m, n) variable(n, y) }"),
                    Map.of("in", 0, "m", 1, "x", 2, "n", 3, "y", 0)),
            // Absences on two shards, which must look again.
            Scenario.placed(
                    Scenario.compile(
                            "(a, b, x, y) { sync(a, m) sync(b, m) sync(m, l) lossy(l, x) sync(m, r) lossy(r, y) }"),
                    Map.of("a", 0, "b", 0, "m", 0, "l", 1, "x", 2, "r", 3, "y", 4)));

    @Test
    void everyRoleFallsAtEveryMomentOfARound() {
        Map<String, Long> totals = new TreeMap<>();
        int runs = 0;
        for (Scenario scenario : SCENARIOS) {
            for (long lingerNanos : List.of(0L, LINGER_NANOS)) {
                List<Simulation.Summary> summaries = sweep(scenario, 1, false, lingerNanos);
                assertThat(summaries).allMatch(Simulation.Summary::decided);
                summaries.forEach(summary -> World.addCounts(summary.counters(), totals));
                runs += summaries.size();
            }
        }
        System.out.println(runs + " runs with one fall each: " + totals);

        // These need an earlier fault, so the seeded runs must show those.
        assertThat(totals.keySet())
                .containsAll(Moments.all().stream()
                        .filter(moment -> !moment.matches(".*(QUESTION|ABORT|RECOVERY|COPIES)|withdrawal.*")
                                && !moment.matches(OF_A_MOVE))
                        .toList());
    }

    /** The seed chooses which part moves: the coordinator, a relay, or one with ports and half of a buffer. */
    @Test
    void everyRoleFallsAtEveryMomentOfAMove() {
        Scenario scenario = Scenario.placed(
                Scenario.compile("(in, x, z) { sync(in, a) sync(a, m) sync(m, x) fifo<2>(m, z) }"),
                Map.of("in", 0, "a", 1, "m", 2, "x", 2, "z", 0));
        Map<String, Long> totals = new TreeMap<>();
        for (long seed = 1; seed <= 6; seed++) {
            List<Simulation.Summary> summaries = sweep(scenario, seed, true, seed % 2 * LINGER_NANOS);
            assertThat(summaries)
                    .allMatch(summary -> summary.decided() && summary.counters().containsKey("move"));
            summaries.forEach(summary -> World.addCounts(summary.counters(), totals));
        }
        assertThat(totals.keySet())
                .containsAll(Moments.all().stream()
                        .filter(moment -> moment.matches(OF_A_MOVE))
                        .toList());
    }

    private static List<Simulation.Summary> sweep(Scenario scenario, long seed, boolean moving, long lingerNanos) {
        List<Simulation.Summary> summaries = new ArrayList<>();
        for (int first = 0; summaries.size() == first; first += MOMENTS_AT_A_TIME) {
            summaries.addAll(IntStream.range(first, first + MOMENTS_AT_A_TIME)
                    .parallel()
                    .mapToObj(moment -> Simulation.runWithOneFall(scenario, seed, moving, moment, lingerNanos))
                    .flatMap(Optional::stream)
                    .toList());
        }
        return summaries;
    }
}
