package dev.tidelock.server.relief;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Feed;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.model.Value;
import dev.tidelock.server.ports.Completions;
import dev.tidelock.server.ports.PortResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A model of a leader whose six connections share an uplink that cannot carry each item six times. An item is put each millisecond, and one of the
 * two followers stalls every five seconds.
 */
class CappedUplinkTest {
    private static final Value ITEM = new Value(ByteString.copyFrom(new byte[27_000]), true);
    private static final int STOCK = 600;
    private static final int MOST_UNCOMMITTED = 100;
    private static final int BACKED_UP = 40;

    private final List<Wire> wires = new ArrayList<>();
    private final List<Wire> followers = List.of(new Wire(), new Wire());
    private final List<Reader> readers =
            IntStream.range(0, 4).mapToObj(Reader::new).toList();
    private long nowMillis;
    private long appended;
    private long committed;
    private int turn;

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 300", "4, 0", "4, 300", "4, 800"})
    void theLeaderKeepsUp(int itemsPerMilli, int stallMillis) {
        long longestWaitMillis = 0;
        for (nowMillis = 1; nowMillis <= 60_000; nowMillis++) {
            append();
            transmit(itemsPerMilli, nowMillis % 5_000 < stallMillis);
            while (committed < Math.max(followers.getFirst().arrived, followers.getLast().arrived)) {
                committed++;
                readers.forEach(Reader::answer);
            }
            readers.forEach(Reader::act);
            if (nowMillis > 10_000 && nowMillis % 5_000 > 3_000) {
                longestWaitMillis = Math.max(longestWaitMillis, nowMillis - slowestReader());
            }
        }
        assertThat(longestWaitMillis).isLessThan(100);
    }

    private long slowestReader() {
        return readers.stream().mapToLong(reader -> reader.got).min().orElseThrow();
    }

    private void append() {
        while (appended < Math.min(nowMillis, Math.min(committed + MOST_UNCOMMITTED, slowestReader() + STOCK))) {
            appended++;
            followers.forEach(follower -> follower.unsent.add(appended));
        }
    }

    private void transmit(int items, boolean stalled) {
        for (int left = items, tries = items * wires.size(); left > 0 && tries > 0; tries--) {
            Wire wire = wires.get(turn++ % wires.size());
            if (!wire.unsent.isEmpty() && !(stalled && wire.equals(followers.getLast()))) {
                wire.arrived = wire.unsent.remove();
                left--;
            }
        }
    }

    private final class Wire {
        final ArrayDeque<Long> unsent = new ArrayDeque<>();
        long arrived;

        Wire() {
            wires.add(this);
        }
    }

    private final class Reader implements ReaderRelief.Surroundings {
        private final Wire direct = new Wire();
        private final Wire follower;
        private final ReaderRelief relief = new ReaderRelief(this, 3 << 20, this::send);
        private long got;
        private long asked;
        private long firstFedSeq = Long.MAX_VALUE;

        Reader(int number) {
            follower = followers.get(number % 2);
        }

        void answer() {
            var completions = new Completions();
            completions.add(committed, committed, false, ITEM);
            relief.answer(new PortResponse(completions, Response.getDefaultInstance()));
        }

        void act() {
            long fed = follower.arrived >= firstFedSeq ? follower.arrived : 0;
            got = Math.max(got, direct.arrived);
            got = got + 1 >= firstFedSeq ? Math.max(got, fed) : got;
            if (nowMillis % 50 == 1) {
                Takes.Builder takes = Takes.newBuilder().setFirstSeq(asked + 1).setCount((int) (got + STOCK - asked));
                relief.hear(Request.newBuilder()
                        .setReceived(Math.min(fed, got))
                        .addTakes(takes)
                        .build());
                asked = got + STOCK;
            }
            if (nowMillis % ReaderRelief.TICK_MILLIS == 0) {
                relief.tick();
            }
        }

        private void send(PortResponse response) {
            if (response.completions().count() > 0) {
                direct.unsent.add(response.completions().highestSeq());
            }
        }

        @Override
        public long nowNanos() {
            return nowMillis * 1_000_000;
        }

        @Override
        public boolean isBackedUp() {
            return appended - committed > BACKED_UP;
        }

        @Override
        public Feed reserve(long firstSeq, long bytesPerSecond) {
            firstFedSeq = firstSeq;
            return Feed.getDefaultInstance();
        }

        @Override
        public boolean beginMove(long bytesPerSecond) {
            return false;
        }

        @Override
        public void giveBack(boolean failed) {
            firstFedSeq = Long.MAX_VALUE;
        }

        @Override
        public void announceCommits() {}

        @Override
        public void lapsed() {}
    }
}
