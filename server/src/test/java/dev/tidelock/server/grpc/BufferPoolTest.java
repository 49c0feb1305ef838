package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
    private static final int BURST_BYTES = 32 << 20;
    private static final int BUFFER_BYTES = 64 << 10;

    private final BufferPool pool = new BufferPool(() -> {});
    private final List<ByteBuf> stragglers = new ArrayList<>();

    @Test
    void burstsOnOneThreadAfterAnotherShareTheirMemory() throws InterruptedException {
        var threads = new DefaultEventExecutorGroup(4);
        try {
            for (EventExecutor thread : threads) {
                var _ = thread.submit(this::burst).sync();
            }
            assertThat(pool.metric().usedDirectMemory()).isBetween((long) BURST_BYTES, BURST_BYTES * 5L / 4);
        } finally {
            stragglers.forEach(ByteBuf::release);
            var _ = threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    /** Leaves one buffer of each mebibyte in use. */
    private void burst() {
        List<ByteBuf> buffers = Stream.generate(() -> pool.directBuffer(BUFFER_BYTES))
                .limit(BURST_BYTES / BUFFER_BYTES)
                .toList();
        for (int i = 0; i < buffers.size(); i++) {
            if (i % 16 == 0) {
                stragglers.add(buffers.get(i));
            } else {
                buffers.get(i).release();
            }
        }
    }
}
