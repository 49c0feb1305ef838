import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Seek;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The clients of {@code benchmarks/log}, at a connector with one log. Item n is at offset n, and every subscriber checks each
 * of its bytes. It exits with 1 at the first that is wrong. The arguments are the connector, and then one of:
 *
 * <pre>
 *   live RATE WARM_SECONDS SECONDS SUBSCRIBERS   puts on a fixed schedule; waits count from when each was due
 *   fill ITEMS                                   puts as fast as it can
 *   replay ITEMS                                 takes from offset 0
 *   idle SUBSCRIBERS                             makes so many, which never take
 * </pre>
 */
final class LogLoad {
    private static final int ITEM_BYTES = 1024;
    private static final int NOISE_BYTES = 1 << 20;
    private static final int NUMBER_BYTES = 12;
    private static final long SECOND = 1_000_000_000;
    private static final byte[] NOISE = new byte[NOISE_BYTES + ITEM_BYTES];

    private final Tidelock cluster = Tidelock.connect();
    private final String in;
    private final String out;

    private LogLoad(String connector) {
        in = connector + "/in";
        out = connector + "/out";
    }

    public static void main(String[] args) {
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> fail(thrown.toString()));
        var random = new SplittableRandom(1);
        for (int index = 0; index < NOISE.length; index++) {
            NOISE[index] = (byte) random.nextInt(']', '~' + 1);
        }
        var load = new LogLoad(args[0]);
        int[] numbers = Arrays.stream(args).skip(2).mapToInt(Integer::parseInt).toArray();
        switch (args[1]) {
            case "live" -> load.live(numbers[0], numbers[1], numbers[2], numbers[3]);
            case "fill" -> load.fill(numbers[0]);
            case "replay" -> load.replay(numbers[0]);
            case "idle" -> load.idle(numbers[0]);
            default -> fail("there is no phase " + args[1]);
        }
        load.cluster.close();
        System.exit(0);
    }

    private void live(int rate, int warmSeconds, int seconds, int subscribers) {
        int items = rate * (warmSeconds + seconds);
        long first = nextOffset();
        List<Waits> readers = new ArrayList<>();
        for (int index = 0; index < subscribers; index++) {
            readers.add(subscribe("live-" + index, first, items));
        }
        Waits puts = new Waits(items, _ -> {});
        long startNanos = System.nanoTime() + SECOND / 5;
        try (PortWriter writer = cluster.writer(in, "writer")) {
            for (int sent = 0; sent < items; LockSupport.parkNanos(SECOND / 2000)) {
                for (long due = (System.nanoTime() - startNanos) * rate / SECOND; sent < Math.min(due, items); sent++) {
                    writer.put(new Payload(item(first + sent), false), null, puts);
                }
            }
            puts.all.join();
        }
        readers.forEach(reader -> reader.all.join());
        double putMillis = puts.p99Millis(startNanos, rate, rate * warmSeconds);
        double deliveryMillis = readers.stream()
                .mapToDouble(reader -> reader.p99Millis(startNanos, rate, rate * warmSeconds))
                .max()
                .orElse(0);
        System.out.printf(
                "%,d a second %s: put p99 %.1f ms, delivery p99 %.1f ms%n",
                rate, putMillis <= 100 && deliveryMillis <= 200 ? "held" : "MISSED", putMillis, deliveryMillis);
        IntStream.range(0, subscribers).forEach(index -> cluster.forget(out, "live-" + index));
    }

    private void fill(int items) {
        long first = nextOffset();
        Waits puts = new Waits(items, _ -> {});
        long startNanos = System.nanoTime();
        try (PortWriter writer = cluster.writer(in, "writer")) {
            for (int sent = 0; sent < items; sent++) {
                writer.put(new Payload(item(first + sent), false), null, puts);
            }
            puts.all.join();
        }
        System.out.printf("%,d a second%n", items * SECOND / (System.nanoTime() - startNanos));
    }

    private void replay(int items) {
        long startNanos = System.nanoTime();
        subscribe("replay", 0, items).all.join();
        System.out.printf("%,d a second%n", items * SECOND / (System.nanoTime() - startNanos));
        cluster.forget(out, "replay");
    }

    private void idle(int subscribers) {
        try (var threads = Executors.newFixedThreadPool(64)) {
            IntStream.range(0, subscribers)
                    .forEach(index -> threads.execute(() -> cluster.seek(out, "idle-" + index, Seek.newest())));
        }
        System.out.printf("%,d subscribers%n", subscribers);
    }

    private long nextOffset() {
        long offset = cluster.seek(out, "probe", Seek.newest()).getFirst().offset();
        cluster.forget(out, "probe");
        return offset;
    }

    /** Each has a connection of its own. */
    private Waits subscribe(String name, long first, int items) {
        cluster.seek(out, name, Seek.offset(first));
        PortReader reader = Tidelock.connect().reader(out, name);
        long[] next = {first};
        byte[] expected = new byte[ITEM_BYTES];
        Waits takes = new Waits(items, take -> {
            check(take.item().bytes(), next[0]++, expected);
            reader.acknowledge(take);
        });
        reader.subscribe(takes);
        return takes;
    }

    private static void check(ByteString taken, long offset, byte[] expected) {
        int from = taken.size() - 1 - ITEM_BYTES;
        write(offset, expected);
        if (!taken.startsWith(ByteString.copyFromUtf8("{\"offset\":" + offset + ","))
                || !taken.asReadOnlyByteBuffer().slice(from, ITEM_BYTES).equals(ByteBuffer.wrap(expected))) {
            fail("the item at offset " + offset + " is not what was put");
        }
    }

    private static ByteString item(long offset) {
        byte[] bytes = new byte[ITEM_BYTES];
        write(offset, bytes);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** A JSON string. No two are equal. */
    private static void write(long offset, byte[] bytes) {
        System.arraycopy(NOISE, (int) (offset * 1031 % NOISE_BYTES), bytes, 0, ITEM_BYTES);
        ByteBuffer.wrap(bytes, 1, NUMBER_BYTES).put(Long.toString(offset).getBytes(StandardCharsets.US_ASCII));
        bytes[0] = '"';
        bytes[ITEM_BYTES - 1] = '"';
    }

    private static void fail(String problem) {
        System.err.println("error: " + problem);
        Runtime.getRuntime().halt(1);
    }

    /** When each of a session's operations completed. */
    private static final class Waits implements Callback {
        final CompletableFuture<Void> all = new CompletableFuture<>();
        private final long[] nanos;
        private final Consumer<Outcome.Completed> each;
        private int count;

        Waits(int items, Consumer<Outcome.Completed> each) {
            this.nanos = new long[items];
            this.each = each;
        }

        double p99Millis(long startNanos, int rate, int skipped) {
            long[] waits = IntStream.range(skipped, count)
                    .mapToLong(index -> nanos[index] - startNanos - index * SECOND / rate)
                    .sorted()
                    .toArray();
            return waits[waits.length / 100 * 99] / 1e6;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            if (all.isDone()) {
                return;
            }
            if (outcome instanceof Outcome.Completed completed) {
                each.accept(completed);
                nanos[count++] = System.nanoTime();
                if (count == nanos.length) {
                    all.complete(null);
                }
            } else {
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
