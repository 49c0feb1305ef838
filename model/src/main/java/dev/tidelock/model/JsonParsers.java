package dev.tidelock.model;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes parsers for clients' JSON, in UTF-8 only, so that offsets count bytes. A Jackson factory keeps thousands of the
 * keys that it has seen, of any length, and without that table it gives no offsets. So each reads only a few megabytes.
 */
public final class JsonParsers {
    /** How deeply an item may be nested. */
    public static final int MAX_DEPTH = StreamReadConstraints.DEFAULT_MAX_DEPTH;

    private static final long BYTES_PER_FACTORY = 2 << 20;

    private final AtomicLong bytesRead = new AtomicLong();
    private volatile JsonFactory factory;

    public JsonParsers(int maxDepth) {
        this(StreamReadConstraints.builder().maxNestingDepth(maxDepth));
    }

    /** For items that a connector may have made. It can give a key any text, and a number a few more digits than it came with. */
    public static JsonParsers ofMadeItems(int maxDepth) {
        return new JsonParsers(StreamReadConstraints.builder()
                .maxNestingDepth(maxDepth)
                .maxNameLength(Integer.MAX_VALUE)
                .maxNumberLength(2 * StreamReadConstraints.DEFAULT_MAX_NUM_LEN));
    }

    private JsonParsers(StreamReadConstraints.Builder limits) {
        factory = JsonFactory.builder()
                .disable(JsonFactory.Feature.CHARSET_DETECTION)
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .streamReadConstraints(limits.maxStringLength(Integer.MAX_VALUE).build())
                .build();
    }

    public JsonParser of(byte[] text) throws IOException {
        return factoryFor(text.length).createParser(text);
    }

    public JsonParser of(ByteString text) throws IOException {
        return factoryFor(text.size()).createParser(text.newInput());
    }

    private JsonFactory factoryFor(int bytes) {
        JsonFactory current = factory;
        if (bytesRead.addAndGet(bytes) > BYTES_PER_FACTORY) {
            bytesRead.set(0);
            factory = current.copy();
        }
        return current;
    }
}
