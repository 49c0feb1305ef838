package dev.tidelock.verify;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.google.protobuf.ByteString;
import dev.tidelock.model.Json;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Reads a history from JSON Lines. Fields that it does not know are ignored. */
final class HistoryFile {
    /** Keeps numbers as they were written: to an expression, 1.0 is not the same type as 1. */
    private static final ObjectReader READER = Json.MAPPER
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    private HistoryFile() {}

    /** A line that is marked {@code drained} goes to both consumers. */
    static void read(Path file, Consumer<Call> sink, Consumer<Call> drained) throws IOException {
        try (JsonParser parser = READER.createParser(file.toFile())) {
            int line = 1;
            try {
                while (parser.nextToken() != null) {
                    line = parser.currentTokenLocation().getLineNr();
                    JsonNode fields = READER.readTree(parser);
                    Call call = call(fields);
                    sink.accept(call);
                    if (fields.path("drained").booleanValue()) {
                        drained.accept(call);
                    }
                    line++;
                }
            } catch (JsonProcessingException e) {
                throw new IllegalArgumentException(file + ":" + line + ": not JSON: " + e.getOriginalMessage(), e);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(file + ":" + line + ": " + e.getMessage(), e);
            }
        }
    }

    private static Call call(JsonNode line) {
        checkArgument(line.isObject(), "a line must be a JSON object");
        Outcome outcome = line.hasNonNull("outcome") ? word(line, "outcome", Outcome.values()) : Outcome.UNKNOWN;
        boolean answered = outcome != Outcome.UNKNOWN;
        return new Call(
                word(line, "op", Operation.values()),
                text(line, "port"),
                text(line, "client"),
                integer(line, "seq"),
                line.has("value") ? value(line) : null,
                integer(line, "sentNs"),
                answered ? integer(line, "answeredNs") : Call.NEVER,
                outcome,
                line.hasNonNull("step") ? line.get("step").asText() : null);
    }

    private static Value value(JsonNode line) {
        return line.path("opaque").asBoolean()
                ? new Value(ByteString.copyFrom(Base64.getDecoder().decode(text(line, "value"))), true)
                : new Value(Json.write(line.get("value")), false);
    }

    private static String text(JsonNode line, String field) {
        checkArgument(line.path(field).isTextual(), "\"%s\" must be a string", field);
        return line.get(field).textValue();
    }

    private static long integer(JsonNode line, String field) {
        JsonNode number = line.path(field);
        checkArgument(
                number.canConvertToExactIntegral() && number.canConvertToLong(), "\"%s\" must be an integer", field);
        return number.longValue();
    }

    private static <T extends Enum<T>> T word(JsonNode line, String field, T[] options) {
        String word = text(line, field);
        for (T option : options) {
            if (option.name().equalsIgnoreCase(word)) {
                return option;
            }
        }
        List<String> words = Arrays.stream(options)
                .map(option -> option.name().toLowerCase(Locale.ROOT))
                .toList();
        throw new IllegalArgumentException("\"" + field + "\" must be one of " + words + ", not " + word);
    }
}
