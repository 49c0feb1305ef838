package dev.tidelock.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks one server over HTTP. */
record Http(HttpClient client, URI base, List<String> headers) {
    private static final HttpClient PLAIN =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Answer(int status, String body) {
        JsonNode json() {
            return Json.read(ByteString.copyFromUtf8(body), JsonNode.class);
        }

        String field(String name) {
            return json().path(name).asText();
        }
    }

    Http(URI base) {
        this(PLAIN, base, List.of());
    }

    Http with(String... namesAndValues) {
        return new Http(client, base, List.of(namesAndValues));
    }

    /** In {@code body}, single quotes stand for double ones. */
    Answer post(String method, String body) {
        return postLater(method, body).join();
    }

    CompletableFuture<Answer> postLater(String method, String body) {
        return send(request("/v1/" + method).POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    Answer get(String path) {
        return send(request(path)).join();
    }

    CompletableFuture<Answer> send(HttpRequest.Builder request) {
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response ->
                        new Answer(response.statusCode(), response.body().strip()));
    }

    HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(base.resolve(path)).timeout(Duration.ofSeconds(60));
        return headers.isEmpty() ? request : request.headers(headers.toArray(String[]::new));
    }

    /** Opens a connection and writes to it, for what {@link HttpClient} will not send. */
    Socket write(String text) throws IOException {
        var socket = new Socket(base.getHost(), base.getPort());
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    /** Everything that the server sends until it closes the connection. */
    String converse(String text) throws IOException {
        try (Socket socket = write(text)) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    static String rawPost(String method, String body) {
        return "POST /v1/" + method + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length() + "\r\n\r\n"
                + body.replace('\'', '"');
    }
}
