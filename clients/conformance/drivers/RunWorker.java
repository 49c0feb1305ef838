import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Job;
import dev.tidelock.client.Payload;
import dev.tidelock.client.RetryLater;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.client.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;

/** RunWorker WORK RESULT CONCURRENCY: the worker of ../test_workers.py. */
public final class RunWorker {
    private static final ObjectMapper JSON = new ObjectMapper();

    private static final class Unprintable extends IOException {
        private static final long serialVersionUID = 1;

        @Override
        public String getMessage() {
            throw new UnsupportedOperationException();
        }
    }

    private RunWorker() {}

    public static void main(String[] args) {
        String token = System.getenv("TOKEN_BY_FUNCTION");
        ClusterOptions options = ClusterOptions.fromEnvironment();
        try (Tidelock cluster = Tidelock.connect(token == null ? options : options.withTokenSupplier(() -> token))) {
            Worker worker = cluster.worker(args[0], args[1], Integer.parseInt(args[2]), RunWorker::handle);
            CompletableFuture.supplyAsync(new Scanner(System.in)::hasNext).thenRun(cluster::close);
            worker.await();
        } catch (TidelockException e) {
            System.out.println(e.code() + ": " + e.getMessage());
        }
    }

    private static Payload handle(Job job) throws IOException, InterruptedException {
        System.out.println("started");
        JsonNode orders = JSON.readTree(job.value().text());
        String awaited = job.attempt() == 3 && orders.has("lastAwaits") ? "lastAwaits" : "awaits";
        while (!Files.exists(Path.of(orders.path(awaited).asText("/"))) && !job.isCancelled()) {
            Thread.sleep(10);
        }
        if (job.isCancelled()) {
            System.out.println("cancelled");
        }
        long endNanos = System.nanoTime() + orders.path("hogsMs").asLong() * 1_000_000;
        while (System.nanoTime() < endNanos) {
            Thread.sleep(1);
        }
        if (orders.has("kills")) {
            Runtime.getRuntime().halt(1);
        }
        if (orders.has("unprintable")) {
            throw new Unprintable();
        }
        if (job.attempt() <= orders.path("failures").asInt()) {
            String message = "attempt \"" + job.attempt() + "\" på kaj";
            throw orders.has("retryMs")
                    ? new RetryLater(message, Duration.ofMillis(orders.get("retryMs").asLong()))
                    : new IllegalStateException(message);
        }
        if (orders.has("letters")) {
            return Payload.json('"' + "x".repeat(orders.get("letters").asInt()) + '"');
        }
        return Payload.json(orders.path("text").asText(Integer.toString(job.attempt())));
    }
}
