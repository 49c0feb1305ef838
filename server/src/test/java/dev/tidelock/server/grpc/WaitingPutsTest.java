package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.ports.Completions;
import dev.tidelock.server.ports.PortResponse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitingPutsTest {
    private static final long MEBIBYTE = 1 << 20;

    private final SharedPool budget = new SharedPool(() -> 4 * MEBIBYTE / 3 + 4);
    private final WaitingPuts greedy = new WaitingPuts(budget);
    private final WaitingPuts modest = new WaitingPuts(budget);

    @Test
    void pastTheBudgetOnlyStreamsThatHoldMuchAreHeldBackUntilTheyAreAnswered() {
        greedy.add(puts(10), MEBIBYTE);
        assertThat(greedy.hasRoom()).isTrue();
        greedy.add(puts(11), MEBIBYTE);
        modest.add(puts(1), WaitingPuts.ASSURED_BYTES);
        assertThat(modest.hasRoom()).isTrue();

        greedy.answered(completed(10));
        assertThat(greedy.hasRoom()).isFalse();
        greedy.answered(PortResponse.of(Response.newBuilder()
                .addNotCompleted(NotCompleted.newBuilder().setSeq(11).setUnknown("timeout"))
                .build()));
        assertThat(greedy.hasRoom()).isTrue();
        assertThat(budget.usedBytes()).isEqualTo(WaitingPuts.ASSURED_BYTES);
    }

    @Test
    void aStreamIsReadWhileItsNextPutIsMissing() {
        greedy.answered(PortResponse.of(Response.newBuilder()
                .setOpened(Opened.newBuilder().setNextSeq(1))
                .build()));
        greedy.add(puts(1), 10);
        greedy.add(puts(2), 10);
        greedy.add(puts(3), 2 * MEBIBYTE);
        greedy.answered(PortResponse.of(Response.newBuilder()
                .addNotCompleted(NotCompleted.newBuilder().setSeq(2).setUnknown("an earlier seq is still waiting"))
                .build()));
        assertThat(greedy.hasRoom()).isFalse();

        greedy.answered(completed(1));
        assertThat(greedy.hasRoom()).isTrue();
        greedy.add(puts(4), 10);
        assertThat(greedy.hasRoom()).isTrue();
        greedy.add(puts(2), 10);
        assertThat(greedy.hasRoom()).isFalse();
    }

    @Test
    void aStreamIsReadWhenItsNextPutIsRejectedAfterTheStartOfItsRequestHasCompleted() {
        greedy.add(puts(1, 3), 10);
        greedy.add(puts(4), 2 * MEBIBYTE);
        greedy.answered(completed(1));
        assertThat(greedy.hasRoom()).isFalse();

        greedy.answered(PortResponse.of(Response.newBuilder()
                .addNotCompleted(NotCompleted.newBuilder().setSeq(2).setRejected(Failure.TOO_MANY.error("no room")))
                .build()));
        assertThat(greedy.hasRoom()).isTrue();

        greedy.add(puts(2), 10);
        assertThat(greedy.hasRoom()).isFalse();
        greedy.answered(completed(4));
        assertThat(budget.usedBytes()).isZero();
    }

    private static List<Puts> puts(long seq) {
        return puts(seq, 1);
    }

    private static List<Puts> puts(long firstSeq, int count) {
        return List.of(Puts.newBuilder()
                .setFirstSeq(firstSeq)
                .addAllValues(Collections.nCopies(count, ByteString.EMPTY))
                .build());
    }

    private static PortResponse completed(long seq) {
        var completions = new Completions();
        completions.add(seq, 1, false, null);
        return new PortResponse(completions, Response.getDefaultInstance());
    }
}
