package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogReportTest {
    private static final Members ABC = Members.of(List.of("a", "b", "c"));

    @Test
    void twoIntactCopiesOfThreeHoldEveryCommitThoughOneIsBehind() {
        assertThat(hold(log(9, 8), log(4, 8))).isTrue();
        assertThat(LogReport.holdEveryCommit(Map.of("a", log(9, 8)))).isFalse();
    }

    @Test
    void notIfOneIsKnownToHaveLostRecords() {
        assertThat(hold(log(9, 8), new LogReport(log(4, 4).history(), ABC, false)))
                .isFalse();
    }

    @Test
    void norIfOneKnowsOfACommitThatNeitherHas() {
        assertThat(hold(log(9, 8), log(4, 12))).isFalse();
    }

    @Test
    void norIfTheyAreOfDifferentHistories() {
        var fork = new History(List.of(new Mark(1, 1, 8)), new Position(1, 4), new Position(1, 4));

        assertThat(hold(log(9, 8), new LogReport(fork, ABC, true))).isFalse();
    }

    @Test
    void norIfTheLaterHasBegunToPassTheGroupOnToOthers() {
        var joint = new Members(List.of("a", "d", "e"), ABC.current());

        assertThat(hold(new LogReport(log(9, 8).history(), joint, true), log(4, 4)))
                .isFalse();
    }

    private static boolean hold(LogReport a, LogReport b) {
        return LogReport.holdEveryCommit(Map.of("a", a, "b", b));
    }

    private static LogReport log(long last, long committed) {
        var history = new History(List.of(new Mark(1, 1, 7)), new Position(1, last), new Position(1, committed));
        return new LogReport(history, ABC, true);
    }
}
