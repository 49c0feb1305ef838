package dev.tidelock.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.model.Json;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.security.Pass;
import java.util.Map;
import java.util.TreeMap;

/** What a route answers. */
sealed interface Reply {
    /** A response whose body is known. */
    record Whole(int status, String contentType, ByteString body) implements Reply {}

    /** A response that lasts as long as the connection, with one step a line. */
    record Steps(Trace request, Pass pass) implements Reply {}

    static Whole json(int status, Object body) {
        return json(status, Json.write(body));
    }

    static Whole json(int status, ByteString body) {
        return new Whole(status, "application/json", body.concat(ByteString.copyFromUtf8("\n")));
    }

    static Whole bytes(String contentType, byte[] body) {
        return new Whole(200, contentType, UnsafeByteOperations.unsafeWrap(body));
    }

    static Whole error(ApiException e) {
        Map<String, String> fields = new TreeMap<>(Map.of("error", e.getMessage()));
        e.ifVersion().ifPresent(version -> fields.put("ifVersion", version));
        return json(e.failure().httpStatus(), fields);
    }
}
