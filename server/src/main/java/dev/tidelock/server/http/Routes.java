package dev.tidelock.server.http;

import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.model.NearNames;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.admin.AdminJson;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.server.security.Authenticator;
import dev.tidelock.server.security.Visibility;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Picks what answers a request from its headers, so that one that will be turned down is never held in memory. */
public final class Routes {
    private static final Set<HttpMethod> READ = Set.of(HttpMethod.GET, HttpMethod.HEAD);
    private static final Set<HttpMethod> POST = Set.of(HttpMethod.POST);

    /** A request's target may be a whole URL, as a proxy gets it. */
    private static final Pattern ORIGIN = Pattern.compile("^https?://[^/?]*/?", Pattern.CASE_INSENSITIVE);

    private final Map<String, Route> routes = new HashMap<>();
    private final Authenticator authenticator;
    private final @Nullable BrowserGuard guard;

    private record Route(Set<HttpMethod> methods, Function<HttpRequest, Endpoint> endpoint) {}

    /** {@code host} is the name that the server gives its clients. */
    public Routes(
            String host,
            Authenticator authenticator,
            Forwarder forwarder,
            AdminApi admin,
            Metrics metrics,
            HealthCheck health) {
        this.authenticator = authenticator;
        guard = authenticator.equals(Authenticator.OPEN) ? new BrowserGuard(host) : null;

        for (String path : ConsoleFiles.paths()) {
            open(path, () -> offThread(() -> ConsoleFiles.read(path)));
        }
        open(
                "/healthz",
                () -> health.isAlive().thenApply(alive -> Reply.json(alive ? 200 : 503, Map.of("healthy", alive))));
        open("/readyz", () -> health.readiness().thenApply(now -> Reply.json(now.ready() ? 200 : 503, now)));
        routes.put("/metrics", new Route(READ, request -> {
            Predicate<String> shown =
                    matching(request).and(new Visibility(admit(request).grants())::covers);
            return new Endpoint(0, (_, _) -> offThread(() -> Reply.bytes(Metrics.CONTENT_TYPE, metrics.scrape(shown))));
        }));

        var ports = new PortRoutes(forwarder);
        for (String name : PortRoutes.methods()) {
            guarded(
                    "/v1/" + name,
                    POST,
                    pass -> new Endpoint(PortRoutes.BODY_BYTES, (body, asker) -> ports.call(name, body, pass, asker)));
        }
        for (String name : admin.methods()) {
            Set<HttpMethod> methods = name.equals("status") ? Set.of(HttpMethod.GET, HttpMethod.POST) : POST;
            guarded(
                    "/v1/" + name,
                    methods,
                    pass -> new Endpoint(
                            AdminApi.requestBytes(name),
                            (body, _) -> admin.call(name, body, pass, new AdminCall("", ""))
                                    .thenApply(json -> Reply.json(200, json))));
        }
        guarded(
                "/v1/trace",
                POST,
                pass -> new Endpoint(
                        AdminApi.SMALL_REQUEST_BYTES,
                        (body, _) -> CompletableFuture.completedFuture(
                                new Reply.Steps(AdminJson.read(body, Trace.class), pass))));
    }

    /** Throws {@link dev.tidelock.server.api.ApiException} if the request is turned down. */
    Endpoint find(HttpRequest request) {
        if (guard != null) {
            guard.check(request);
        }
        String path = pathOf(request);
        Route route = routes.get(path);
        if (route == null) {
            throw Failure.NOT_FOUND.because(
                    "there is nothing at '" + path + "'" + NearNames.suggest(path, routes.keySet().stream()));
        }
        if (!route.methods().contains(request.method())) {
            throw Failure.WRONG_METHOD.because(
                    path + " takes " + (route.methods().contains(HttpMethod.POST) ? "POST" : "GET"));
        }
        return route.endpoint().apply(request);
    }

    /** The methods of a path that exists. */
    List<String> methodsFor(HttpRequest request) {
        return Objects.requireNonNull(routes.get(pathOf(request))).methods().stream()
                .map(HttpMethod::name)
                .sorted()
                .toList();
    }

    private AccessGrant admit(HttpRequest request) {
        return authenticator.admit(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    }

    /** The connectors that fit any {@code match} of the query, or all if it has none. */
    private static Predicate<String> matching(HttpRequest request) {
        try {
            return targetOf(request).parameters().getOrDefault("match", List.of("*")).stream()
                    .map(Pages::matching)
                    .reduce(Predicate::or)
                    .orElseThrow();
        } catch (IllegalArgumentException e) {
            throw Failure.BAD_REQUEST.because("the query is not URL-encoded");
        }
    }

    private static String pathOf(HttpRequest request) {
        return targetOf(request).rawPath();
    }

    private static QueryStringDecoder targetOf(HttpRequest request) {
        return new QueryStringDecoder(ORIGIN.matcher(request.uri()).replaceFirst("/"));
    }

    /** For what may block, which a connection's thread must not. */
    private static CompletableFuture<Reply> offThread(Supplier<Reply> reply) {
        return CompletableFuture.supplyAsync(reply, Thread::startVirtualThread);
    }

    private void open(String path, Supplier<CompletableFuture<? extends Reply>> reply) {
        routes.put(path, new Route(READ, _ -> new Endpoint(0, (_, _) -> reply.get())));
    }

    private void guarded(String path, Set<HttpMethod> methods, Function<AccessGrant, Endpoint> endpoint) {
        routes.put(path, new Route(methods, request -> endpoint.apply(admit(request))));
    }
}
