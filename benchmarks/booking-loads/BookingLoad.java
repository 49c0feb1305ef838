import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The Java clients of {@code benchmarks/booking}, which says what they do.
 *
 * <pre>
 *   BookingLoad REQUESTS RATE   the load
 *   BookingLoad REQUESTS        puts each request as a client of its own, says so, and stays
 * </pre>
 */
final class BookingLoad {
    private static final long SECOND = 1_000_000_000;
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Callback IGNORED = onCompletion(_ -> {});

    private record Booking(long nanos, Outcome.Completed take) {}

    private BookingLoad() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> fail(thrown.toString()));
        List<String> requests = Files.readAllLines(Path.of(args[0]));
        Tidelock cluster = Tidelock.connect();
        if (args.length == 1) {
            requests.forEach(request -> cluster.writer("booking/ask").put(Payload.json(request), null, IGNORED));
            System.out.println("sent");
            Thread.currentThread().join();
        }
        book(cluster, requests, Integer.parseInt(args[1])).forEach(System.out::println);
        cluster.close();
        System.exit(0);
    }

    private static List<String> book(Tidelock cluster, List<String> requests, int rate)
            throws IOException, InterruptedException {
        List<PortWriter> pools = IntStream.rangeClosed(1, 3)
                .mapToObj(pool -> cluster.writer("booking/add[" + pool + "]"))
                .toList();
        PortWriter ask = cluster.writer("booking/ask");
        PortReader reader = cluster.reader("booking/booked");
        BlockingQueue<Booking> bookings = new LinkedBlockingQueue<>();
        reader.subscribe(onCompletion(take -> bookings.add(new Booking(System.nanoTime(), take))));
        long startNanos = System.nanoTime();
        Thread.ofPlatform().start(() -> {
            for (int sent = 0; sent < requests.size(); LockSupport.parkNanos(SECOND / 2000)) {
                long due = Math.min((System.nanoTime() - startNanos) * rate / SECOND, requests.size());
                for (; sent < due; sent++) {
                    ask.put(Payload.json(requests.get(sent)), null, IGNORED);
                }
            }
        });
        List<String> lines = new ArrayList<>();
        while (lines.size() < requests.size()) {
            Booking booking = bookings.take();
            String text = booking.take().item().text();
            JsonNode parts = JSON.readTree(text);
            for (int pool = 0; pool < pools.size(); pool++) {
                ObjectNode resource = (ObjectNode) parts.get(pool + 1);
                resource.put("use", resource.get("use").asInt() + 1);
                pools.get(pool).put(Payload.json(JSON.writeValueAsString(resource)), null, IGNORED);
            }
            reader.acknowledge(booking.take());
            lines.add((booking.nanos() - startNanos) / 1000 + " " + text);
        }
        return lines;
    }

    private static Callback onCompletion(Consumer<Outcome.Completed> each) {
        return new Callback() {
            @Override
            public void onOutcome(Outcome outcome) {
                if (outcome instanceof Outcome.Completed completed) {
                    each.accept(completed);
                }
            }

            @Override
            public void onError(long seq, TidelockException error) {
                System.err.println("error: " + error.getMessage());
            }
        };
    }

    private static void fail(String problem) {
        System.err.println("error: " + problem);
        Runtime.getRuntime().halt(1);
    }
}
