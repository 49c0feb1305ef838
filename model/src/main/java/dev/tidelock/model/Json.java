package dev.tidelock.model;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON form of the records in this package, which is how they are stored and sent. */
public final class Json {
    /** A packed definition is one string, and so is a chunk of a backup. */
    public static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());

    static {
        // Jackson does not look for the subtypes of a sealed interface by itself.
        for (Class<?> sealed : new Class<?>[] {Primitive.class, Primitive.Keyed.class, Term.class, Guard.class}) {
            MAPPER.registerSubtypes(sealed.getPermittedSubclasses());
        }
    }

    private Json() {}

    public static ByteString write(Object value) {
        return write(MAPPER, value);
    }

    public static ByteString write(ObjectMapper mapper, Object value) {
        try {
            return UnsafeByteOperations.unsafeWrap(mapper.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T read(ByteString json, Class<T> type) {
        return read(MAPPER, json, type);
    }

    public static <T> T read(ObjectMapper mapper, ByteString json, Class<T> type) {
        try {
            return mapper.readValue(json.newInput(), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
