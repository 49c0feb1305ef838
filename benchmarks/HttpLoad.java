import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The HTTP clients of benchmarks/interfaces: {@code HttpLoad CONNECTOR CLIENTS ITEMS_EACH BYTES BATCH URL...}. They fill a queue and then drain it,
 * each on one connection with one request at a time. It fails unless every item comes once, whole and in its writer's order.
 * If the connector has partitions by writer, each client learns its own from a 421, and later drains that one.
 * It prints the seconds of each phase of its last round.
 */
final class HttpLoad {
    private static final int ROUNDS = 2;
    private static final String ITEM_START = "\"value\":[";

    private final String connector;
    private final int clients;
    private final int itemsEach;
    private final int batch;
    private final String itemEnd;
    private final List<String> urls;
    private final Set<Integer> taken = ConcurrentHashMap.newKeySet();
    private final Map<String, String> partitions = new ConcurrentHashMap<>();
    private final String name = "load-" + System.nanoTime();

    private interface Phase {
        void run(Connection connection, int client) throws IOException;
    }

    private HttpLoad(List<String> arguments) {
        connector = arguments.get(0);
        clients = Integer.parseInt(arguments.get(1));
        itemsEach = Integer.parseInt(arguments.get(2));
        itemEnd = ",\"" + "x".repeat(Integer.parseInt(arguments.get(3)) - 10) + "\"]";
        batch = Integer.parseInt(arguments.get(4));
        urls = arguments.subList(5, arguments.size());
    }

    public static void main(String[] arguments) throws Exception {
        String seconds = "";
        for (int round = 0; round < ROUNDS; round++) {
            var load = new HttpLoad(List.of(arguments));
            seconds = load.time(load::fill) + " " + load.time(load::drain);
        }
        System.out.println(seconds);
    }

    private double time(Phase phase) throws Exception {
        List<Callable<Void>> tasks = new ArrayList<>();
        for (int i = 0; i < clients; i++) {
            int client = i;
            tasks.add(() -> {
                URI url = URI.create(urls.get(client % urls.size()));
                try (var socket = new Socket(url.getHost(), url.getPort())) {
                    socket.setTcpNoDelay(true);
                    phase.run(new Connection(socket, name + "-" + client), client);
                }
                return null;
            });
        }
        long began = System.nanoTime();
        for (Future<Void> task : Executors.newVirtualThreadPerTaskExecutor().invokeAll(tasks)) {
            task.get();
        }
        return (System.nanoTime() - began) / 1e9;
    }

    private void fill(Connection connection, int client) throws IOException {
        for (int first = client * itemsEach; first < (client + 1) * itemsEach; first += batch) {
            var fields =
                    batch == 1 ? new StringJoiner("", ",\"value\":", "") : new StringJoiner(",", ",\"values\":[", "]");
            for (int id = first; id < first + batch; id++) {
                fields.add("[" + id + itemEnd);
            }
            connection.complete("put", "in", fields.toString());
        }
    }

    private void drain(Connection connection, int client) throws IOException {
        int[] leastNext = new int[clients];
        for (int i = 0; i < itemsEach; i += batch) {
            String answer = connection.complete("take", "out", batch == 1 ? "" : ",\"count\":" + batch);
            for (int left = batch, comma = 0; left > 0; left--) {
                int start = answer.indexOf(ITEM_START, comma) + ITEM_START.length();
                comma = answer.indexOf(',', start);
                int id = Integer.parseInt(answer, start, comma, 10);
                if (!answer.startsWith(itemEnd, comma) || id < leastNext[id / itemsEach] || !taken.add(id)) {
                    throw new IllegalStateException("item " + id + " was changed, out of order or doubled");
                }
                leastNext[id / itemsEach] = id + 1;
            }
        }
    }

    /** The JDK's client costs more than the servers do, and would be what is timed. */
    private final class Connection {
        private static final String LENGTH = "content-length: ";
        private static final String PORT = "\"port\":\"";

        private final Socket socket;
        private final String client;
        private final byte[] buffer = new byte[batch * (itemEnd.length() + 100) + 4096];
        private long done;

        Connection(Socket socket, String client) {
            this.socket = socket;
            this.client = client;
        }

        String complete(String method, String port, String fields) throws IOException {
            String body = "{\"port\":\"" + partitions.getOrDefault(client, connector) + "/" + port + "\",\"client\":\""
                    + client + "\",\"done\":" + done + ",\"seq\":" + (done + 1) + fields + "}";
            String request =
                    "POST /v1/" + method + " HTTP/1.1\r\nhost: localhost\r\n" + LENGTH + body.length() + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            String response = read();
            if (response.startsWith("HTTP/1.1 421") && !partitions.containsKey(client)) {
                int start = response.indexOf(PORT) + PORT.length();
                partitions.put(client, response.substring(start, response.indexOf('/', start)));
                return complete(method, port, fields);
            }
            done += batch;
            if (!response.startsWith("HTTP/1.1 200") || !response.contains("\"outcome\":\"completed\"")) {
                throw new IllegalStateException(response);
            }
            return response;
        }

        private String read() throws IOException {
            int filled = 0;
            for (int whole = Integer.MAX_VALUE; filled < whole; ) {
                int count = socket.getInputStream().read(buffer, filled, buffer.length - filled);
                if (count <= 0) {
                    throw new EOFException("the response is cut off, or longer than its item");
                }
                filled += count;
                String head = whole == Integer.MAX_VALUE ? new String(buffer, 0, filled, ISO_8859_1) : "";
                if (head.contains("\r\n\r\n")) {
                    int at = head.indexOf(LENGTH) + LENGTH.length();
                    whole = head.indexOf("\r\n\r\n") + 4 + Integer.parseInt(head, at, head.indexOf('\r', at), 10);
                }
            }
            return new String(buffer, 0, filled, ISO_8859_1);
        }
    }
}
