package dev.tidelock.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.model.Json;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.security.AccessGrant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a route answers. */
sealed interface Reply {
    /** A response whose body is known. {@code allowed} lists a path's methods, if the request had another. */
    record Whole(int status, String contentType, ByteString body, List<String> allowed) implements Reply {
        Whole allowing(List<String> methods) {
            return new Whole(status, contentType, body, methods);
        }
    }

    /** A response that lasts as long as the connection, with one step a line. */
    record Steps(Trace request, AccessGrant pass) implements Reply {}

    static Whole json(int status, Object body) {
        return json(status, Json.write(body));
    }

    static Whole json(int status, ByteString body) {
        return new Whole(status, "application/json", body.concat(ByteString.copyFromUtf8("\n")), List.of());
    }

    static Whole bytes(String contentType, byte[] body) {
        return new Whole(200, contentType, UnsafeByteOperations.unsafeWrap(body), List.of());
    }

    static Whole error(ApiException e) {
        Map<String, Object> fields = new TreeMap<>(Map.of("error", e.getMessage()));
        e.ifVersion().ifPresent(version -> fields.put("ifVersion", version));
        if (e.error().hasOldestOffset()) {
            fields.put("oldest", e.error().getOldestOffset());
        }
        if (!e.error().getPort().isEmpty()) {
            fields.put("port", e.error().getPort());
        }
        return json(e.failure().httpStatus(), fields);
    }
}
