import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Caller;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.NoReplyException;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortSession;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Seek;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Carries out the suite's commands with the Java client. See ../driver.py. */
public final class Driver {
    private record Listener(Consumer<Object> hear) implements Callback {
        @Override
        public void onOutcome(Outcome outcome) {
            hear.accept(outcome);
        }

        @Override
        public void onError(long seq, TidelockException error) {
            hear.accept(error);
        }
    }

    private final Map<String, PortSession> sessions = new HashMap<>();
    private final Map<String, Caller> callers = new HashMap<>();
    private final Map<PortReader, BlockingQueue<Object>> inboxes = new HashMap<>();
    private final List<CompletableFuture<Object>> started = new ArrayList<>();
    private Tidelock cluster = Tidelock.connect(ClusterOptions.DEFAULT_ADDRESS);

    public static void main(String[] args) throws IOException, InterruptedException {
        ObjectMapper json = new ObjectMapper();
        Driver driver = new Driver();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        PrintStream out = new PrintStream(System.out, true, UTF_8);
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            Object reply;
            try {
                reply = driver.run(json.readTree(line));
            } catch (TidelockException | IllegalArgumentException | CompletionException e) {
                reply = failure(e);
            }
            out.println(json.writeValueAsString(reply));
        }
        driver.cluster.close();
    }

    private Object run(JsonNode command) throws InterruptedException {
        PortSession session = sessions.get(command.path("session").asText());
        Duration timeout = command.has("timeoutMs") ? millis(command, "timeoutMs") : null;
        long seq = command.path("seq").asLong();
        int count = command.path("count").asInt();
        Object reply = Map.of();
        switch (command.get("do").asText()) {
            case "connect" -> connect(command);
            case "seek" -> reply = cluster.seek(
                            command.get("port").asText(),
                            command.get("client").asText(),
                            new Seek(command.get("to").asText(), command.path("where").asText()))
                    .stream()
                    .map(position -> Map.of("offset", position.offset()))
                    .toList();
            case "forget" -> reply =
                    Map.of("known", cluster.forget(command.get("port").asText(), command.get("client").asText()));
            case "open" -> reply = open(command);
            case "openEach" -> reply = openEach(command);
            case "caller" -> callers.put(
                    command.get("session").asText(),
                    cluster.caller(command.get("ask").asText(), command.get("reply").asText(), command.get("client").asText()));
            case "ask" -> started.add(callers.get(command.get("session").asText())
                    .callAsync(payload(command.get("value")), timeout)
                    .handle((item, error) -> error == null ? Map.of("reply", item.text()) : failure(error)));
            case "put" -> reply = describe(((PortWriter) session).put(payload(command.get("value")), timeout));
            case "take" -> reply = describe(((PortReader) session).take(timeout));
            case "where" -> reply = Map.of("partition", ((PortWriter) session).partitionOf(payload(command.get("value"))));
            case "fetch" -> {
                Outcome taken = ((PortReader) session).take(timeout);
                if (taken instanceof Outcome.Completed) {
                    ((PortReader) session).acknowledge(taken);
                }
                reply = describe(taken);
            }
            case "repeat" -> reply = describe(((PortWriter) session).repeat(seq, timeout));
            case "kept" -> reply = ((PortWriter) session).keptOutcomes().stream().map(Driver::describe).toList();
            case "submit" -> command.get("values").forEach(value -> submit((PortWriter) session, payload(value)));
            case "enqueue" -> enqueue((PortWriter) session, payload(command.get("value")));
            case "takes" -> {
                for (int i = 0; i < count; i++) {
                    start(((PortReader) session).takeAsync(timeout));
                }
            }
            case "abandon" -> ((PortReader) session).takeAsync().cancel(true);
            case "outcomes" -> {
                reply = started.stream().map(CompletableFuture::join).toList();
                started.clear();
            }
            case "consume" -> {
                List<Object> described = new ArrayList<>();
                iterate((PortReader) session, count, taken -> described.add(describe(taken)));
                reply = described;
            }
            case "acknowledge" -> ((PortReader) session).acknowledge(seq);
            case "cancel" -> session.cancel();
            case "save" -> session.saveDone().join();
            case "receipt" -> reply = Map.of("saved", session.receipt().join());
            case "close" -> session.close();
            case "flood" -> flood((PortWriter) session, payloads(command), count);
            case "drain" -> drain((PortReader) session, payloads(command), count);
            case "clock" -> {
                Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
                reply = Map.of("cpuSeconds", cpu.toNanos() / 1e9);
            }
            default -> throw new IllegalStateException("no such command: " + command);
        }
        return reply;
    }

    private void connect(JsonNode command) {
        // What an earlier test left unsaved is no concern of this one.
        cluster.closeAsync().exceptionally(unsaved -> null).join();
        String authority = command.get("authority").asText();
        String token = command.get("token").asText();
        ClusterOptions options = ClusterOptions.of(command.get("cluster").asText())
                .withAuthority(authority.isEmpty() ? null : Path.of(authority))
                .withToken(token.isEmpty() ? null : token)
                .withConnectTimeout(millis(command, "connectTimeoutMs"));
        if (command.has("tokenFile")) {
            options = options.withTokenSupplier(() -> read(Path.of(command.get("tokenFile").asText())));
        }
        cluster = Tidelock.connect(options);
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Object open(JsonNode command) {
        SessionOptions options =
                command.has("client") ? SessionOptions.named(command.get("client").asText()) : SessionOptions.throwaway();
        if (command.has("startingAt")) {
            options = options.startingAt(command.get("startingAt").asLong());
        }
        if (command.path("keepOutcomes").asBoolean()) {
            options = options.keepingOutcomes();
        }
        if (command.has("partitions")) {
            options = options.inPartitions(command.get("partitions").valueStream().map(JsonNode::asInt).collect(toSet()));
        }
        options = options.withWindow(command.path("window").asInt(SessionOptions.MAX_WINDOW));
        String port = command.get("port").asText();
        boolean writes = command.get("kind").asText().equals("writer");
        PortSession session = writes ? cluster.writer(port, options) : cluster.reader(port, options);
        sessions.put(command.get("session").asText(), session);
        if (session.partitionIndexes().size() > 1) {
            return Map.of("client", session.client());
        }
        return Map.of(
                "client", session.client(),
                "nextSeq", session.nextSeq(),
                "doneAtOpen", session.doneAtOpen(),
                "nextSeqAtOpen", session.nextSeqAtOpen());
    }

    private Object openEach(JsonNode command) {
        SessionOptions named = SessionOptions.named(command.get("client").asText());
        List<CompletableFuture<PortReader>> openings = command.get("partitions")
                .valueStream()
                .map(index -> cluster.readerAsync(command.get("port").asText(), named.inPartitions(Set.of(index.asInt()))))
                .toList();
        return openings.stream().map(opening -> opening.join().partitionIndexes()).toList();
    }

    private void submit(PortWriter writer, Payload value) {
        start(writer.putAsync(value));
    }

    private void start(CompletableFuture<Outcome> operation) {
        started.add(operation.thenApply(Driver::describe).exceptionally(Driver::failure));
    }

    private void enqueue(PortWriter writer, Payload value) throws InterruptedException {
        Thread[] caller = new Thread[1];
        start(CompletableFuture.supplyAsync(() -> writer.put(value), task -> caller[0] = new Thread(task)));
        caller[0].start();
        while (caller[0].getState() != Thread.State.TIMED_WAITING && caller[0].isAlive()) {
            Thread.sleep(1);
        }
    }

    private void iterate(PortReader reader, int count, Consumer<Outcome> handle) throws InterruptedException {
        BlockingQueue<Object> inbox = inboxes.computeIfAbsent(reader, key -> {
            BlockingQueue<Object> queue = new LinkedBlockingQueue<>();
            reader.subscribe(new Listener(queue::add));
            return queue;
        });
        for (int i = 0; i < count; i++) {
            Object word = inbox.take();
            if (word instanceof TidelockException error) {
                throw error;
            }
            handle.accept((Outcome) word);
            reader.acknowledge((Outcome) word);
        }
    }

    private void drain(PortReader reader, List<Payload> values, int count) throws InterruptedException {
        iterate(reader, count, taken -> {
            if (!values.contains(((Outcome.Completed) taken).item())) {
                throw new IllegalStateException("another item came");
            }
        });
    }

    private static void flood(PortWriter writer, List<Payload> values, int count) {
        Callback ignore = new Listener(word -> {});
        for (int i = 1; i < count; i++) {
            writer.put(values.get(i % values.size()), null, ignore);
        }
        if (!(writer.put(values.get(0)) instanceof Outcome.Completed)) {
            throw new IllegalStateException("the last put did not complete");
        }
    }

    private static Duration millis(JsonNode command, String field) {
        return Duration.ofMillis(command.get(field).asLong());
    }

    private static List<Payload> payloads(JsonNode command) {
        return command.get("values").valueStream().map(Driver::payload).toList();
    }

    private static Payload payload(JsonNode value) {
        return value.has("hex")
                ? Payload.opaque(HexFormat.of().parseHex(value.get("hex").asText()))
                : Payload.json(value.get("json").asText());
    }

    private static Object describe(Outcome outcome) {
        Map<String, Object> described = new HashMap<>(fields(outcome));
        if (outcome.partition() != 0) {
            described.put("partition", outcome.partition());
        }
        return described;
    }

    private static Map<String, Object> fields(Outcome outcome) {
        if (outcome instanceof Outcome.Refused refused) {
            return Map.of("outcome", "refused", "seq", refused.seq(), "reason", refused.reason());
        }
        if (outcome instanceof Outcome.Unknown unknown) {
            return Map.of("outcome", "unknown", "seq", unknown.seq(), "reason", unknown.reason());
        }
        Outcome.Completed completed = (Outcome.Completed) outcome;
        Map<String, Object> described =
                new HashMap<>(Map.of("outcome", "completed", "seq", completed.seq(), "step", completed.stepId()));
        Payload item = completed.value();
        if (item != null && item.opaque()) {
            described.put("value", Map.of("hex", HexFormat.of().formatHex(item.bytes().toByteArray())));
        } else if (item != null) {
            described.put("value", Map.of("json", item.text()));
        }
        return described;
    }

    private static Object failure(Throwable thrown) {
        Throwable error = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        String code = error instanceof TidelockException known ? known.code().name() : "ARGUMENT";
        code = error instanceof NoReplyException ? "NO_REPLY" : code;
        return Map.of("error", code, "message", String.valueOf(error.getMessage()));
    }
}
