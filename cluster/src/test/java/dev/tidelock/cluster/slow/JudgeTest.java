package dev.tidelock.cluster.slow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.slow.Judge.Own;
import dev.tidelock.cluster.slow.Report.Standing;
import dev.tidelock.cluster.slow.Symptom.Cause;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JudgeTest {
    private static final Own WELL = new Own(2, 0, 0.3, 0, true, true);
    private static final Own SLOW_DISK = new Own(150, 0, 0.3, 0, true, true);
    private static final Own UNVISITED = new Own(2, 0, 0.3, 1_000_000, true, true);
    private static final Report CONTENT = seeing(1, 1);
    private static final Report DELAYED = seeing(200, 1);
    private static final Report MISSING = new Report(Standing.SOUND, null, 2, 0.3, 1, 1, 2000);
    private static final Report NO_CLIENTS = new Report(Standing.SOUND, null, 2, 0.3, 1, 1, Samples.NONE);

    private final Judge judge = new Judge();
    private long nowMillis;

    private static Report seeing(long delayMillis, long othersDelayMillis) {
        return new Report(Standing.SOUND, null, 2, 0.3, delayMillis, othersDelayMillis, 0);
    }

    private @Nullable Symptom after(int seconds, Own own, Report... peers) {
        for (int i = 0; i < 4 * seconds; i++) {
            nowMillis += 250;
            judge.review(own, List.of(peers), nowMillis);
        }
        return judge.verdict();
    }

    @Test
    void aDelayIsLaidToTheLinksUnlessTheLoopIsLateToo() {
        assertThat(after(4, WELL, DELAYED, DELAYED)).isEqualTo(new Symptom(Cause.LINKS, 200, 1));
        assertThat(after(1, new Own(2, 120, 0.2, 0, true, true), DELAYED, DELAYED))
                .isEqualTo(new Symptom(Cause.PROCESSOR, 200, 1));
    }

    @Test
    void aThinLinkCountsThoughItsQueueIsOnOneConnection() {
        assertThat(after(3, WELL, seeing(400, 9), seeing(40, 9))).isEqualTo(new Symptom(Cause.LINKS, 220, 9));
    }

    @Test
    void aServerThatHasJustStartedIsOnlySuspectUnlessItLeads() {
        assertThat(after(60, new Own(150, 0, 0.3, 0, false, false), DELAYED, DELAYED))
                .isNull();
        assertThat(after(20, new Own(2, 120, 0.3, 0, false, true), DELAYED, DELAYED))
                .isNull();
        assertThat(judge.standing()).isEqualTo(Standing.SUSPECT);
        assertThat(after(3, new Own(2, 120, 0.3, 0, true, true), DELAYED, DELAYED))
                .isNotNull();
    }

    @Test
    void aDiskIsComparedOnlyWithDisksThatWork() {
        Report idle = new Report(Standing.SOUND, null, Samples.NONE, 0.3, 1, 1, 0);
        assertThat(after(60, SLOW_DISK, idle, idle)).isNull();
        assertThat(after(4, SLOW_DISK, CONTENT, CONTENT)).isEqualTo(new Symptom(Cause.DISK, 150, 2));
    }

    @Test
    void complaintsCountOnlyAgainstALeaderThatNoClientReaches() {
        assertThat(after(60, WELL, MISSING, MISSING)).isNull();
        assertThat(after(60, UNVISITED, CONTENT, CONTENT)).isNull();
        assertThat(after(60, UNVISITED, MISSING, NO_CLIENTS))
                .as("clients reach only one server")
                .isNull();
        assertThat(after(60, new Own(2, 0, 0.3, 1_000_000, false, true), MISSING, MISSING))
                .isNull();
        assertThat(after(1, UNVISITED, MISSING, CONTENT))
                .as("clients have yet to find a new leader")
                .isNull();
        assertThat(after(1, UNVISITED, MISSING, CONTENT)).isEqualTo(new Symptom(Cause.CLIENTS, 1_000_000, 0));
    }

    @Test
    void anUnreachedServerReturnsSoonerOnceAClientGetsThrough() {
        assertThat(after(3, UNVISITED, MISSING, CONTENT)).isNotNull();
        assertThat(after(50, UNVISITED, CONTENT, CONTENT)).isNotNull();
        assertThat(after(1, WELL, CONTENT, CONTENT)).isNull();
    }

    @Test
    void itReturnsAfterAMinuteThoughNoClientOfItsPeersVisits() {
        assertThat(after(3, UNVISITED, MISSING, CONTENT)).isNotNull();
        assertThat(after(59, UNVISITED, CONTENT, NO_CLIENTS)).isNotNull();
        assertThat(after(1, UNVISITED, CONTENT, NO_CLIENTS)).isNull();
    }

    @Test
    void evenOverloadMakesNobodySuspect() {
        Report overloaded = new Report(Standing.SOUND, null, 200, 1, 3000, 250, 0);
        assertThat(after(1800, new Own(400, 20, 1, 0, true, true), overloaded, overloaded))
                .isNull();
        assertThat(judge.standing()).isEqualTo(Standing.SOUND);
    }

    /** The figures are from a run on two crowded cores. */
    @Test
    void inOverloadTheBusiestIsExcusedThoughItGetsLittle() {
        Report crowded = new Report(Standing.SOUND, null, 2, 0.28, 260, 38, 0);
        assertThat(after(60, new Own(2, 197, 0.38, 0, true, true), crowded, crowded))
                .isNull();
        assertThat(after(60, new Own(2, 60, 0.39, 0, true, true), crowded, crowded))
                .isNull();
        assertThat(after(3, new Own(2, 197, 0.28, 0, true, true), crowded, crowded))
                .as("one that is starved")
                .isNotNull();
    }

    /** Expected to fail, as the known issues say. The first is even overload, and the second a leader that fills its links. */
    @ParameterizedTest
    @CsvSource({"400, 868, 87", "0, 200, 1"})
    void noHealthyServerIsCalledSlow(long lateMillis, long delayMillis, long othersDelayMillis) {
        Report peer = seeing(delayMillis, othersDelayMillis);
        Symptom verdict = after(3, new Own(2, lateMillis, 0.35, 0, true, true), peer, peer);
        assertThatThrownBy(() -> assertThat(verdict).isNull()).isInstanceOf(AssertionError.class);
    }

    @Test
    void itsOwnWorkExcusesALateLoopButNoSlowLink() {
        assertThat(after(60, new Own(2, 120, 1.5, 0, true, true), DELAYED, DELAYED))
                .isNull();
        assertThat(after(4, new Own(2, 5, 1.5, 0, true, true), DELAYED, DELAYED))
                .isNotNull();
    }

    @Test
    void oneLinkOrAMinorityOfPeersProvesNothing() {
        assertThat(after(60, WELL, DELAYED)).isNull();
        assertThat(after(60, WELL, DELAYED, CONTENT)).isNull();
        assertThat(after(60, WELL, DELAYED, DELAYED, CONTENT, CONTENT)).isNull();
    }

    @Test
    void pausesThatPassOnlyMakeItSuspect() {
        for (int i = 0; i < 10; i++) {
            assertThat(after(2, WELL, DELAYED, DELAYED)).isNull();
            assertThat(judge.standing()).isEqualTo(Standing.SUSPECT);
            assertThat(after(1, WELL, CONTENT, CONTENT)).isNull();
        }
    }

    @Test
    void timeInWhichItWasPausedIsNoEvidence() {
        assertThat(after(1, UNVISITED, DELAYED, DELAYED)).isNull();
        nowMillis += 5000;
        assertThat(after(1, UNVISITED, DELAYED, DELAYED, MISSING)).isNull();
    }

    @Test
    void neitherSilenceNorBriefCalmRestoresIt() {
        assertThat(after(4, WELL, DELAYED, DELAYED)).isNotNull();
        assertThat(after(60, WELL)).isNotNull();
        for (int i = 0; i < 5; i++) {
            assertThat(after(8, WELL, CONTENT, CONTENT)).isNotNull();
            assertThat(after(1, WELL, DELAYED, DELAYED)).isNotNull();
        }
    }

    @Test
    void onlyOneOfThreeIsSlow() {
        assertThat(after(60, UNVISITED, MISSING, new Report(Standing.SLOW, null, 2, 0.3, 1, 1, 0)))
                .isNull();
    }

    @Test
    void eachRelapseDoublesTheCalmThatRestoresIt() {
        for (int calmSeconds : List.of(10, 20, 40)) {
            assertThat(after(4, WELL, DELAYED, DELAYED)).isNotNull();
            assertThat(after(calmSeconds - 1, WELL, CONTENT, CONTENT)).isNotNull();
            assertThat(after(1, WELL, CONTENT, CONTENT)).isNull();
        }
    }
}
