package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the simulator does not reach: above all, logs of releases that wrote no marks. */
class ForksTest {
    private static final Members ABC = Members.of(List.of("a", "b", "c"));
    private static final boolean PUT_BACK = true;
    private static final boolean INTACT = false;

    private static Answer answer(History history, boolean putBack) {
        Position last = history.last();
        return new Answer(last.term(), last, history, false, ABC, Answer.Change.none(ABC), false, putBack);
    }

    private static Answer unmarked(long term, long index, boolean putBack) {
        return answer(new History(List.of(), new Position(term, index), Position.EMPTY), putBack);
    }

    /** The upgrade came after entry 10. */
    private static Answer upgraded(boolean putBack) {
        return answer(new History(List.of(new Mark(3, 11, 77)), new Position(3, 20), new Position(3, 11)), putBack);
    }

    private static Forks of(Answer a, Answer b, Answer c) {
        return new Forks(Map.of("a", a, "b", b, "c", c));
    }

    private static void assertStops(Forks forks) {
        assertThat(forks.exist()).isTrue();
        assertThat(forks.strays()).isEmpty();
    }

    @Test
    void intactLogsAreAllKept() {
        assertThat(of(unmarked(2, 10, INTACT), unmarked(2, 9, INTACT), unmarked(1, 3, INTACT))
                        .exist())
                .isFalse();
    }

    @Test
    void oneBackupAtTheUpgradeIsSetAsideThoughItSeemsNewer() {
        assertThat(of(unmarked(9, 90, PUT_BACK), unmarked(2, 10, INTACT), unmarked(2, 9, INTACT))
                        .strays())
                .containsExactly("a");
    }

    @Test
    void twoBackupsAtTheUpgradeStop() {
        assertStops(of(unmarked(9, 90, PUT_BACK), unmarked(9, 90, PUT_BACK), unmarked(2, 10, INTACT)));
    }

    @Test
    void aBackupBesideACopyThatHasYetToFollowTheUpgradeStops() {
        assertStops(of(upgraded(INTACT), unmarked(2, 10, INTACT), unmarked(2, 10, PUT_BACK)));
    }

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void anUnmarkedForkThatEndsWhereTheOthersDoIsNoticed() {
        Answer fork = unmarked(2, 10, INTACT);
        Forks forks = of(fork, unmarked(2, 10, INTACT), unmarked(2, 10, INTACT));

        assertThatThrownBy(() -> assertThat(forks.exist()).isTrue()).isInstanceOf(AssertionError.class);
    }

    @Test
    void twoUnmarkedLogsBesideAnUpgradedOneStopHoweverLongTheyAre() {
        assertStops(of(upgraded(INTACT), unmarked(1, 4, INTACT), unmarked(1, 4, INTACT)));
        assertStops(of(upgraded(INTACT), unmarked(9, 90, INTACT), unmarked(9, 90, INTACT)));
    }

    @Test
    void aBackupOfAnUpgradeThatWasTakenBackIsSetAside() {
        assertThat(of(upgraded(PUT_BACK), unmarked(1, 4, INTACT), unmarked(1, 4, INTACT))
                        .strays())
                .containsExactly("a");
    }

    @Test
    void noSurvivorYieldsUntilThoseBeforeItHaveAnswered() {
        var forks = new Forks(Map.of("b", upgraded(INTACT), "c", unmarked(1, 4, INTACT)));
        assertThat(forks.straysAmong(List.of("a", "b", "c"))).isEmpty();
        assertThat(forks.straysAmong(List.of("b", "c", "a"))).containsExactly("c");
    }

    @Test
    void aCopyThatMissedMoreTermsThanMarksAreKeptIsSetAsideButNeverOutranksTheOthers() {
        List<Mark> kept = LongStream.range(100, 100 + History.MAX_MARKS)
                .mapToObj(n -> new Mark(n, n, n))
                .toList();
        var end = new Position(kept.getLast().term(), 1000);
        Answer recent = answer(new History(kept, end, end), INTACT);

        Forks forks = of(upgraded(INTACT), recent, recent);
        assertThat(forks.strays()).containsExactly("a");
        assertThat(forks.straysAmong(ABC.current())).isEmpty();
    }
}
