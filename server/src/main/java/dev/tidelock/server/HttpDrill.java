package dev.tidelock.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import dev.tidelock.cluster.Health;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.shard.warm.MockUp;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.http.HttpServer;
import dev.tidelock.server.http.Routes;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards made-up HTTP requests to an engine of its own before a server says that it is ready. Cold code would keep the
 * first real ones on their way for many commits, while a {@code lossy} or a priority passed them over.
 */
final class HttpDrill {
    private static final Logger LOG = LoggerFactory.getLogger(HttpDrill.class);
    private static final String NAME = "drill";

    /** A server that only follows never loads the compiler of Treo, so this is {@code fifo<64>(in, out) lossy(in, tap)} by hand. */
    private static final Connector CONNECTOR = new Connector(
            List.of("in", "out", "tap"),
            List.of(
                    new Connector.Port("in", 0, Operation.PUT),
                    new Connector.Port("out", 1, Operation.TAKE),
                    new Connector.Port("tap", 2, Operation.TAKE)),
            List.of(
                    new Connector.Channel(new Primitive.Fifo(64, List.of()), List.of(0), List.of(1), NAME),
                    new Connector.Channel(new Primitive.Lossy(), List.of(0), List.of(2), NAME)));

    /** Enough for the quick compiler, which takes up a method after 200 calls. */
    private static final int ROUNDS = 24;

    private static final int CLIENTS = 5;
    private static final int PATIENCE_MILLIS = 10_000;

    private final Server self;
    private final Network network;
    private final AdminApi admin;
    private final OwnToken token = new OwnToken();

    HttpDrill(Server self, Network network, AdminApi admin) {
        this.self = self;
        this.network = network;
        this.admin = admin;
    }

    /** Returns how many requests completed. A failure only leaves the server cold. */
    int run(BooleanSupplier mustStop) {
        long beganNanos = System.nanoTime();
        int completed = 0;
        var metrics = new Metrics(_ -> List.of(), () -> true);
        try (var mockUp = new MockUp(network.loop(), self, NAME, CONNECTOR, List.of());
                var door = listen(new Ports(mockUp, metrics), metrics)) {
            for (int round = 1; round <= ROUNDS && !mustStop.getAsBoolean(); round++) {
                completed += play(door.port(), round);
            }
            LOG.info("Warmed up for requests in {} ms", (System.nanoTime() - beganNanos) / 1_000_000);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not warm up for requests: {}", e.toString());
        }
        return completed;
    }

    private HttpServer listen(Ports ports, Metrics metrics) throws IOException {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var routes = new Routes(
                address.getHostString(),
                token.authenticator(),
                Forwarder.toItself(ports, network),
                admin,
                metrics,
                new HealthCheck(network.loop(), () -> new Health(true, NAME)));
        return HttpServer.start(address, null, network, routes, admin, metrics);
    }

    /** The takes at the lossy are given up, whether or not an item has reached them. */
    private int play(int port, int round) throws IOException {
        try (Closer sockets = Closer.create()) {
            List<Socket> awaited = new ArrayList<>();
            for (int number = 0; number < CLIENTS; number++) {
                String fields = "\"client\": \"c" + round + "-" + number + "\", \"seq\": 1";
                send(sockets, port, "take", "tap", fields);
                awaited.add(send(sockets, port, "take", "out", fields + ", \"timeoutMs\": " + PATIENCE_MILLIS));
                awaited.add(send(sockets, port, "put", "in", fields + ", \"value\": {\"round\": " + round + "}"));
            }
            int completed = 0;
            for (Socket socket : awaited) {
                completed +=
                        new String(socket.getInputStream().readAllBytes(), UTF_8).contains("\"completed\"") ? 1 : 0;
            }
            return completed;
        }
    }

    private Socket send(Closer sockets, int port, String method, String name, String fields) throws IOException {
        String body = "{\"port\": \"" + NAME + "/" + name + "\", " + fields + "}";
        String head = "POST /v1/" + method + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: "
                + token.header() + "\r\nContent-Length: " + body.length() + "\r\n\r\n";
        Socket socket = sockets.register(new Socket(Proxy.NO_PROXY));
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), PATIENCE_MILLIS);
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.getOutputStream().write((head + body).getBytes(UTF_8));
        return socket;
    }
}
