package dev.tidelock.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP CONNECT proxy to named servers on loopback. It delays traffic, or swallows it without closing anything. */
final class TestProxy implements AutoCloseable {
    private static final Pattern CONNECT = Pattern.compile(
            "CONNECT (\\S+) .*authorization: Basic (\\S+).*", Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Map<Integer, String> serverByPort = new ConcurrentHashMap<>();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Duration oneWay;
    private volatile BiPredicate<String, String> cut = (_, _) -> false;

    @SuppressWarnings("ArrayRecordComponent")
    private record Piece(long dueNanos, byte[] bytes) {}

    private interface Job {
        void run() throws IOException, InterruptedException;
    }

    TestProxy(Duration roundTrip) throws IOException {
        oneWay = roundTrip.dividedBy(2);
        spawn(() -> {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                spawn(() -> serve(client));
            }
        });
    }

    InetSocketAddress address() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    void name(String address, String serverId) {
        serverByPort.put(HostAndPort.fromString(address).getPort(), serverId);
    }

    /** Takes the ids of the sender and the receiver. A direction that has lost a byte never works again. */
    void cut(BiPredicate<String, String> fromAndTo) {
        cut = fromAndTo;
    }

    void isolate(String serverId) {
        cut((from, to) -> from.equals(serverId) || to.equals(serverId));
    }

    void heal() {
        cut((_, _) -> false);
    }

    private void serve(Socket client) throws IOException {
        var head = new StringBuilder();
        InputStream input = client.getInputStream();
        for (int next = input.read(); next >= 0; next = input.read()) {
            if (head.append((char) next).toString().endsWith("\r\n\r\n")) {
                break;
            }
        }
        Matcher request = CONNECT.matcher(head);
        int port = request.matches() ? HostAndPort.fromString(request.group(1)).getPort() : 0;
        String to = serverByPort.get(port);
        try {
            if (to == null) {
                throw new IOException("not one of this test's servers");
            }
            String from = new String(Base64.getDecoder().decode(request.group(2)), UTF_8).replace(":", "");
            var target = new Socket(InetAddress.getLoopbackAddress(), port);
            sockets.add(target);
            client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
            relay(client, target, from, to);
            relay(target, client, to, from);
        } catch (IOException e) {
            client.close();
        }
    }

    private void relay(Socket source, Socket sink, String from, String to) throws IOException {
        sink.setTcpNoDelay(true);
        BlockingQueue<Piece> pieces = new LinkedBlockingQueue<>(1024);
        spawn(() -> {
            byte[] buffer = new byte[64 << 10];
            boolean broken = false;
            try {
                for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                    broken |= cut.test(from, to);
                    if (!broken) {
                        pieces.put(new Piece(System.nanoTime() + oneWay.toNanos(), Arrays.copyOf(buffer, length)));
                    }
                }
            } finally {
                boolean passOnClose = !broken && !cut.test(from, to);
                pieces.put(new Piece(passOnClose ? System.nanoTime() + oneWay.toNanos() : 0, new byte[0]));
            }
        });
        spawn(() -> {
            for (Piece piece = pieces.take(); piece.dueNanos() != 0; piece = pieces.take()) {
                TimeUnit.NANOSECONDS.sleep(piece.dueNanos() - System.nanoTime());
                if (piece.bytes().length == 0) {
                    sink.close();
                    return;
                }
                sink.getOutputStream().write(piece.bytes());
            }
        });
    }

    private static void spawn(Job job) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                job.run();
            } catch (IOException | InterruptedException closed) {
                // That is how every job here ends.
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
