package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A writer that counts into a connector's {@code in}, and a reader that expects each number once at {@code out}. */
final class Traffic implements AutoCloseable {
    /** A negotiated step between two sites, and then a buffer that is read at a third. */
    static final String CONNECTOR = "main(in, out) { sync(in, mid) fifo<8>(mid, out) }";

    private static final String LAST = "\"last\"";

    private final AtomicLong taken = new AtomicLong();
    private final CompletableFuture<Void> writer;
    private final CompletableFuture<Void> reader;
    private volatile boolean stopping;
    private long written;

    Traffic(TestCluster cluster, String connector) {
        Executor threads = Thread::startVirtualThread;
        writer = CompletableFuture.runAsync(() -> write(new TestClient(cluster, connector, "in")), threads);
        reader = CompletableFuture.runAsync(() -> read(new TestClient(cluster, connector, "out")), threads);
        awaitProgress();
    }

    static Traffic acrossSites(TestCluster cluster) {
        cluster.deploy(
                "flow", CONNECTOR, TestCluster.at("in", "a"), TestCluster.at("mid", "b"), TestCluster.at("out", "c"));
        return new Traffic(cluster, "flow");
    }

    private void write(TestClient in) {
        while (!stopping) {
            assertThat(in.put(written)).isEqualTo(TestClient.COMPLETED);
            written++;
            if (written % 100 == 0) {
                in.done();
            }
        }
        assertThat(in.put(LAST)).isEqualTo(TestClient.COMPLETED);
    }

    private void read(TestClient out) {
        for (String item = out.take(); !item.equals(LAST); item = out.take()) {
            assertThat(item).isEqualTo(Long.toString(taken.get()));
            if (taken.incrementAndGet() % 100 == 0) {
                out.done();
            }
        }
    }

    /** Waits for more items than the buffer can have held, so that the whole path is shown to work. */
    void awaitProgress() {
        long goal = taken.get() + 30;
        TestCluster.await(taken::get, count -> count >= goal || writer.isDone() || reader.isDone());
        writer.getNow(null);
        reader.getNow(null);
    }

    @Override
    public void close() {
        stopping = true;
        writer.join();
        reader.join();
        assertThat(taken.get()).isEqualTo(written);
    }
}
