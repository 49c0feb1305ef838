package dev.tidelock.server.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.tidelock.server.api.Failure;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Keeps web pages away from a server that asks for no token. A server with credentials needs no such guard, since a
 * browser never adds a bearer token by itself.
 */
final class BrowserGuard {
    private final String ownHost;

    BrowserGuard(String ownHost) {
        this.ownHost = ownHost;
    }

    void check(HttpRequest request) {
        // A page whose own name has been pointed at this machine counts as the same origin, but cannot hide that name.
        String host = request.headers().get(HttpHeaderNames.HOST);
        if (host != null && !isLocal(host)) {
            throw Failure.FORBIDDEN.because(
                    "a server without credentials answers only under the name localhost or a loopback address");
        }
        // Browsers name the origin of every POST and of every request whose answer a script can read.
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        if (origin == null) {
            return;
        }
        if (!origin.equalsIgnoreCase("http://" + host)) {
            throw Failure.FORBIDDEN.because("pages from other origins may not use this server");
        }
        if (request.method().equals(HttpMethod.POST)
                && !HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(HttpUtil.getMimeType(request))) {
            throw Failure.FORBIDDEN.because("a page must send 'Content-Type: application/json'");
        }
    }

    private boolean isLocal(String hostHeader) {
        try {
            String host = HostAndPort.fromString(hostHeader).getHost();
            return host.equalsIgnoreCase("localhost")
                    || host.equalsIgnoreCase(ownHost)
                    || InetAddresses.forString(host).isLoopbackAddress();
        } catch (IllegalArgumentException notAnAddress) {
            return false;
        }
    }
}
