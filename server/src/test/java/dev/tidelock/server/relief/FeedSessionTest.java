package dev.tidelock.server.relief;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Value;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class FeedSessionTest {
    private static final Value ITEM = new Value(ByteString.copyFrom(new byte[100_000]), true);
    private static final int ITEMS = 50;

    private final EmbeddedChannel thread = new EmbeddedChannel();
    private long sentSeq;
    private final FeedSession session = new FeedSession(
            thread.eventLoop(), response -> sentSeq = response.completions().highestSeq());
    private long nextSeq = 1;

    @Test
    void aRecordOfSeveralResponsesIsSentWithoutWaitingForTheNext() {
        serve();
        thread.runPendingTasks();
        while (sentSeq < ITEMS) {
            long before = sentSeq;
            session.onDrained();
            thread.runPendingTasks();
            assertThat(sentSeq).isGreaterThan(before);
        }
    }

    private void serve() {
        for (; nextSeq <= ITEMS && session.hasRoom(); nextSeq++) {
            session.completed(nextSeq, nextSeq, false, ITEM);
        }
        session.flush(() -> thread.eventLoop().execute(this::serve));
    }
}
