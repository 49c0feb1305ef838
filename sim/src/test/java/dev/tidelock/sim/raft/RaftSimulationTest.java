package dev.tidelock.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.sim.cluster.Seeds;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RaftSimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 1);
    private static final long SEEDS = Long.getLong("sim.seeds", 5000);

    @Test
    void invariantsHoldUnderFaultsAndEveryRarePathRuns() {
        Seeds seeds = Seeds.run(seed -> RaftSimulation.run(seed, false), FIRST, SEEDS);
        System.out.println(seeds);

        assertThat(seeds.failures()).as("replay one with: sim/seeds raft SEED").isEmpty();
        assertThat(seeds.totals())
                .containsKeys(
                        "all lose power",
                        "bad disk is made good",
                        "bit is flipped",
                        "change of members ends",
                        "change of members is cut short",
                        "copy is destroyed",
                        "copy may give up its log",
                        "crash in a disk call",
                        "disk is empty",
                        "disk is foreign",
                        "disk is old",
                        "disk is old and its seal whole",
                        "good copy is cut off",
                        "good copy is late",
                        "group stops: BEHIND",
                        "group stops: DAMAGED",
                        "group stops: FORKED",
                        "group stops: PUT_BACK",
                        "history forks",
                        "fsync fails",
                        "handover ends",
                        "handover is cut short",
                        "hollow copy acknowledges",
                        "hollow copy has no leader",
                        "logs differ",
                        "promise is lodged",
                        "promise is vouched for",
                        "own machine vouches",
                        "snapshot is fetched",
                        "snapshot is restored",
                        "state is emptied",
                        "stop outlasts its witness",
                        "survivors are named",
                        "term is fenced",
                        "votes are to be confirmed");
    }

    @Test
    void aSeedReplaysExactly() {
        LongStream.range(FIRST, FIRST + 100)
                .parallel()
                .forEach(
                        seed -> assertThat(RaftSimulation.run(seed, false)).isEqualTo(RaftSimulation.run(seed, false)));
    }
}
