import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * The clients of {@code benchmarks/backlog}: one writer or reader for each of the connectors {@code backlog0} and so on. Its
 * arguments are {@code fill} or {@code drain}, the number of connectors, the items of each, and an item's bytes.
 *
 * <p>It prints the seconds that passed and those of processor time. It exits with 1 at the first item that is not the next.
 */
final class BacklogLoad {
    private static final int BYTES_IN_FLIGHT = 16 << 20;
    private static final int NOISE_BYTES = 1 << 20;

    private final Tidelock cluster = Tidelock.connect();
    private final int buffers;
    private final long items;
    private final int itemBytes;
    private final byte[] noise;

    private BacklogLoad(int buffers, long items, int itemBytes) {
        this.buffers = buffers;
        this.items = items;
        this.itemBytes = itemBytes;
        this.noise = new byte[NOISE_BYTES + itemBytes];
        new SplittableRandom(1).nextBytes(noise);
    }

    public static void main(String[] args) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> fail(thrown.toString()));
        var load = new BacklogLoad(Integer.parseInt(args[1]), Long.parseLong(args[2]), Integer.parseInt(args[3]));
        Duration usedBefore = processorTime();
        long startNanos = System.nanoTime();
        List<Thread> clients = IntStream.range(0, load.buffers)
                .<Runnable>mapToObj(
                        buffer -> args[0].equals("fill") ? () -> load.fill(buffer) : () -> load.drain(buffer))
                .map(Thread.ofPlatform()::start)
                .toList();
        for (Thread client : clients) {
            client.join();
        }
        System.out.println((System.nanoTime() - startNanos) / 1e9 + " "
                + processorTime().minus(usedBefore).toMillis() / 1e3);
        load.cluster.close();
    }

    private void fill(int buffer) {
        Semaphore room = new Semaphore(Math.max(1, BYTES_IN_FLIGHT / buffers / itemBytes));
        Completions puts = new Completions((_, _) -> room.release());
        try (PortWriter writer = cluster.writer("backlog" + buffer + "/in", "writer")) {
            for (long number = 0; number < items; number++) {
                room.acquireUninterruptibly();
                writer.put(new Payload(item(buffer, number), true), null, puts);
            }
            puts.all.join();
        }
    }

    private void drain(int buffer) {
        try (PortReader reader = cluster.reader("backlog" + buffer + "/out", "reader")) {
            Completions takes = new Completions((take, number) -> {
                if (!take.item().bytes().asReadOnlyByteBuffer().equals(item(buffer, number).asReadOnlyByteBuffer())) {
                    fail("item " + number + " of " + reader.port() + " is not what was put");
                }
                reader.acknowledge(take.seq());
            });
            reader.subscribe(takes);
            takes.all.join();
        }
    }

    /** No two are equal, and they do not compress. */
    private ByteString item(int buffer, long number) {
        long id = number * buffers + buffer;
        int from = (int) (id * 1031 % NOISE_BYTES);
        byte[] bytes = Arrays.copyOfRange(noise, from, from + itemBytes);
        ByteBuffer.wrap(bytes).putLong(id);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static void fail(String problem) {
        System.err.println("error: " + problem);
        Runtime.getRuntime().halt(1);
    }

    private final class Completions implements Callback {
        final CompletableFuture<Void> all = new CompletableFuture<>();
        private final ObjLongConsumer<Outcome.Completed> each;
        private long count;

        Completions(ObjLongConsumer<Outcome.Completed> each) {
            this.each = each;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            if (outcome instanceof Outcome.Completed completed) {
                each.accept(completed, count++);
                if (count == items) {
                    all.complete(null);
                }
            } else if (!all.isDone()) {
                fail(outcome.toString());
            }
        }

        @Override
        public void onError(long seq, TidelockException error) {
            if (!all.isDone()) {
                fail(error.getMessage());
            }
        }
    }
}
