package dev.tidelock.cli.local;

import com.google.protobuf.ByteString;
import dev.tidelock.cli.proxy.FaultProxy;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Asks the processes of a local cluster how they are. One that does not answer is simply not ready. */
final class Probe {
    private static final int TIMEOUT_MILLIS = 5_000;

    private Probe() {}

    static boolean get(String url) {
        return request(url, false).isPresent();
    }

    static boolean reloadProxy(Layout layout) {
        return request("http://" + Layout.address(layout.proxyPort()) + FaultProxy.RELOAD_PATH, true)
                .isPresent();
    }

    static Optional<Status.Reply> status(String baseUrl) {
        Optional<byte[]> body = request(baseUrl + "/v1/status", true);
        // Some servers may be of a later release, whose status has more fields.
        return body.map(json -> Codec.read(ByteString.copyFrom(json), Status.Reply.class));
    }

    private static Optional<byte[]> request(String url, boolean post) {
        try {
            var connection = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            if (post) {
                connection.setDoOutput(true);
                connection.setRequestProperty("Content-Type", "application/json");
                connection.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));
            }
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(body.readAllBytes());
            }
        } catch (IOException notReady) {
            return Optional.empty();
        }
    }
}
