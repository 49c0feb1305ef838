package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.proto.Open;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Connections;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionRoomTest {
    private static final long STREAM_BYTES = ConnectionStreams.STREAM_BYTES;
    private static final Open NEW = Open.getDefaultInstance();
    private static final Open GOING_ON = Open.newBuilder().setCluster("home").build();

    private final SharedPool connections = new SharedPool(() -> 40 << 20);
    private final List<String> reasons = new ArrayList<>();
    private final SessionRoom room = new SessionRoom(connections, reasons::add);
    private final List<Runnable> ends = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 16_000})
    void theSessionsOfAnotherFullServerFitBesideItsOwn(int onEachConnection) {
        seatSessionsOf(2, onEachConnection);

        assertThat(reasons).isNotEmpty().allMatch(reason -> reason.contains("`connections`"));
        room.new Share(STREAM_BYTES).add(GOING_ON).run();
    }

    /** Expected to fail, as the known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void soDoThoseOfTwoOthers() {
        assertThatThrownBy(() -> seatSessionsOf(3, 1)).isInstanceOf(AssertionError.class);
    }

    @Test
    void aConnectionWithVeryManyLeavesRoomForOthersAndEndsGiveItBack() {
        int most = fill(16_000);
        assertThat(fill(1)).isOne();

        ends.forEach(Runnable::run);

        assertThat(fill(16_000)).isEqualTo(most);
    }

    private void seatSessionsOf(int fullServers, int onEachConnection) {
        List<Integer> admitted = new ArrayList<>();
        for (int count = fill(onEachConnection); count > 0; count = fill(onEachConnection)) {
            admitted.add(count);
        }
        for (int server = 0; server < fullServers; server++) {
            for (int count : admitted) {
                long bytes = STREAM_BYTES * count;
                assertThat(connections.new Claim().tryHold("", bytes, Connections.PLACE_BYTES + bytes))
                        .isTrue();
            }
        }
    }

    /** Returns how many new sessions a new connection gets. */
    private int fill(int wanted) {
        SessionRoom.Share share = room.new Share(STREAM_BYTES);
        for (int count = 0; count < wanted; count++) {
            try {
                ends.add(share.add(NEW));
            } catch (ApiException _) {
                return count;
            }
        }
        return wanted;
    }
}
