package dev.tidelock.server.ports;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.ByteString;
import dev.tidelock.model.JsonParsers;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Checks that bytes are one JSON value in UTF-8, without building anything from them. */
public final class JsonText {
    private static final JsonParsers PARSERS = new JsonParsers(JsonParsers.MAX_DEPTH);

    private JsonText() {}

    /** What is wrong with the text, or null. */
    static @Nullable String fault(ByteString text) {
        // The parser lets overlong forms and surrogates through in the strings that it skips.
        if (!text.isValidUtf8()) {
            return "it is not UTF-8";
        }
        try (JsonParser parser = PARSERS.of(text)) {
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
