package dev.tidelock.server.ports;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Checks that bytes are one JSON value in UTF-8, without building anything from them. */
public final class JsonText {
    /** Reads only UTF-8, so that offsets count bytes. Keys are the clients' own, and so are not interned. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();

    /** For a request's body, which is one level deeper than the value in it. */
    public static final JsonFactory BODY_FACTORY = FACTORY.rebuild()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH + 1)
                    .build())
            .build();

    private JsonText() {}

    /** What is wrong with the text, or null. */
    static @Nullable String fault(ByteString text) {
        // The parser lets overlong forms and surrogates through in the strings that it skips.
        if (!text.isValidUtf8()) {
            return "it is not UTF-8";
        }
        try (JsonParser parser = FACTORY.createParser(text.newInput())) {
            if (parser.nextToken() == null) {
                return "it is empty";
            }
            parser.skipChildren();
            return parser.nextToken() == null ? null : "it has more than one value";
        } catch (JsonProcessingException e) {
            return describe(e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The parser's complaint, without its advice to Java programmers. */
    public static String cause(JsonProcessingException e) {
        return e.getOriginalMessage()
                .replaceAll("maybe a \\(non-standard\\) comment.*", "JSON has no comments")
                .replaceAll(
                        " \\((start marker|for \\w+ starting) at \\[Source.*|: enable `.*|, from `Stream[^`]*`"
                                + "| \\(consider enabling.*",
                        "");
    }

    /** The {@link #cause} and its place. */
    public static String describe(JsonProcessingException e) {
        String cause = cause(e);
        return e.getLocation() == null
                ? cause
                : cause + " (line " + e.getLocation().getLineNr() + ", column "
                        + e.getLocation().getColumnNr() + ")";
    }
}
