package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the simulator does not reach: above all, logs of releases that wrote no marks. */
class ForksTest {
    private static final Members ABC = Members.of(List.of("a", "b", "c"));
    private static final boolean PUT_BACK = true;
    private static final boolean INTACT = false;

    private static Answer answer(History history, boolean putBack) {
        Position last = history.last();
        return new Answer(
                last.term(), last, history, false, ABC, Answer.Change.none(ABC), false, putBack, Fingerprints.NONE);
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

    /** Three unmarked logs. The others have 5,000 entries, and those of c differ from theirs in a range. */
    private static Stage started(int lengthOfC, int firstOther, int lastOther, int snapshotIndex) {
        var stage = new Stage();
        stage.play("group a b c; disk a" + " 1".repeat(5000) + "; disk b" + " 1".repeat(5000) + "; disk c"
                + " 1".repeat(lengthOfC));
        for (long index = firstOther; index <= lastOther; index++) {
            stage.actor("c").entries.put(index, new Entry(index, 1, false, ByteBuffer.wrap(new byte[] {7})));
        }
        stage.actor("c").snapshot = new Checkpoint(new Position(1, snapshotIndex), ABC, List.of());
        stage.play("start a b c");
        return stage;
    }

    private static Forks overTheWire(Stage stage) {
        return new Forks(Maps.toMap(ABC.current(), server -> {
            var sent = new Envelope(
                    "g", new Message.Reply(1, stage.actor(server).raft().answer()));
            return ((Message.Reply) Envelope.decode(sent.encode().toByteArray()).message()).answer();
        }));
    }

    @ParameterizedTest
    @CsvSource({"5000,5000,5000", "5000,4801,4801", "4999,4990,4999", "900,800,900", "9000,4900,9000"})
    void anUnmarkedForkStopsItsGroupUntilAnOperatorChooses(int length, int firstOther, int lastOther) {
        Stage stage = started(length, firstOther, lastOther, 10);
        assertStops(overTheWire(stage));
        assertThat(stage.play("quietly deliver; pass 100; quietly deliver; state"))
                .hasSize(3)
                .allMatch(line -> line.contains("stranded"));

        assertThat(
                        stage.play(
                                "survivors a b c; survivors b a c; survivors c a b; quietly deliver; campaign a; quietly deliver"))
                .anyMatch(line -> line.startsWith("c is set aside"))
                .anyMatch(line -> line.startsWith("a leads"));
    }

    @ParameterizedTest
    @CsvSource({"5000,10", "900,10", "9000,4990", "5000,5000"})
    void unmarkedLogsOfOneHistoryAgree(int length, int snapshotIndex) {
        assertThat(overTheWire(started(length, 1, 0, snapshotIndex)).exist()).isFalse();
    }

    /** Releases before 0.4.0 stored nothing that tells these logs from those of one history. */
    @Test
    void anUnmarkedForkInsideASnapshotLooksLikeOneHistory() {
        Forks forks = overTheWire(started(5000, 4000, 5000, 5000));

        assertThat(forks.exist()).isFalse();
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
