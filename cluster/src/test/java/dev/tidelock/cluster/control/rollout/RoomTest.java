package dev.tidelock.cluster.control.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.control.carry.Bequest;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.engine.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every connector holds 30 MiB on the source, and the target has room for 100. */
class RoomTest {
    private static final int SOURCE = 1;
    private static final int TARGET = 2;
    private static final long HELD = 30 << 20;

    private final List<Deployment> deployments = new ArrayList<>();
    private long targetRoom = 100 << 20;
    private final Room room = new Room(
            deployments::stream,
            (shard, _) -> shard == SOURCE ? new Space(HELD, HELD, Map.of()) : new Space(0, targetRoom, Map.of()));

    @Test
    void whatJustFitsIsLetIn() {
        assertThat(room.reserve("a", 1, Map.of(TARGET, targetRoom + 1))).hasSize(1);
        assertThat(room.reserve("a", 1, Map.of(TARGET, targetRoom))).isEmpty();
    }

    @Test
    void whatIsUnderWayCountsUntilItEnds() {
        assertThat(List.of("a", "b", "c")).allMatch(this::admits);
        assertThat(room.reserve("d", 1, Map.of(TARGET, HELD)))
                .containsExactly("30 MiB would go to shard 2, which has room for 10 MiB");

        room.release("a");

        assertThat(admits("e")).as("the refused one has kept nothing").isTrue();
        assertThat(admits("e")).as("nor is it in its own way").isTrue();
    }

    @Test
    void soDoesWhatAnEarlierLeaderLetIn() {
        Layout layout = Layouts.of(1, "", Bequest.define("main(in, out) { fifo1(in, out) }"));
        for (String name : List.of("a", "b")) {
            deployments.add(new Deployment(name, new Moving.Sending(layout, new Moving.Trip(SOURCE, TARGET), null)));
        }

        assertThat(admits("c")).isTrue();
        assertThat(admits("d")).isFalse();
    }

    @Test
    void noAmountIsTooSmallToAskAbout() {
        targetRoom = 0;

        assertThat(room.reserve("a", 1, Map.of(TARGET, 1L))).hasSize(1);
    }

    @Test
    void whatStaysOnItsShardNeedsNoMoreRoom() {
        assertThat(List.of("a", "b"))
                .allMatch(name -> room.reserve(name, 1, Map.of(SOURCE, HELD)).isEmpty());
    }

    private boolean admits(String name) {
        return room.reserve(name, 1, Map.of(TARGET, HELD)).isEmpty();
    }
}
