package dev.tidelock.engine.turn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LogSharesTest {
    private static final int SLICE_BYTES = 64 << 10;
    private static final long COMMIT_NANOS = 100_000_000;

    private long records;
    private final LogShares shares = new LogShares(() -> SLICE_BYTES, () -> records);

    /** A part whose every step takes a slice. */
    private final class Flood {
        final LogShares.Share share;
        boolean held;
        int steps;

        Flood(long waitingBytes) {
            share = shares.new Share(() -> waitingBytes);
        }

        void fire() {
            while (!held && share.hasRoom(() -> held = false)) {
                share.spend(SLICE_BYTES);
                steps++;
            }
            held = true;
        }
    }

    @Test
    void aBacklogAwaitsTheLogWhileAQuietPartGoesOn() {
        Flood flood = new Flood(0);
        flood.fire();
        assertThat(flood.steps).isEqualTo(1 + BulkWindow.FIRST_SLICES);
        assertThat(shares.awaitRecord()).isTrue();

        LogShares.Share quiet = shares.new Share(() -> 0);
        for (int record = 0; record < 10; record++) {
            assertThat(quiet.hasRoom(() -> {})).isTrue();
            quiet.spend(SLICE_BYTES);
            shares.window.recordCut(0);
            records++;
        }
        assertThat(shares.awaitRecord()).isFalse();
        assertThat(flood.held).isTrue();

        shares.window.recordCommitted();
        shares.advanceTo(COMMIT_NANOS);
        assertThat(flood.held).isFalse();
    }

    @Test
    void aLargerBacklogGetsMoreOfTheLogButNotAll() {
        List<Flood> floods = List.of(new Flood(100 << 10), new Flood(4 << 20), new Flood(1 << 30));
        floods.forEach(Flood::fire);
        floods.forEach(flood -> flood.steps = 0);

        shares.window.recordCut(0);
        shares.window.recordCommitted();
        shares.advanceTo(COMMIT_NANOS);
        new Flood(0).fire();
        floods.forEach(Flood::fire);

        assertThat(floods).extracting(flood -> flood.steps).containsExactly(1, 4, 6);
    }
}
