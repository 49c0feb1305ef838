package dev.tidelock.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.NearNames;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.ports.Batch;
import dev.tidelock.server.ports.JsonText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The fields of a request to a port. The value is cut out of the body as it stands, and is never decoded. */
final class PortBody {
    /** Operations in one request. */
    static final int MOST_OPERATIONS = 1_000;

    /** A body is up to two levels deeper than the values in it. */
    private static final JsonParsers PARSERS = new JsonParsers(JsonParsers.MAX_DEPTH + 2);

    private final Map<String, Object> fields = new HashMap<>();

    private record Values(List<ByteString> list) {}

    /** Reads a body that may have only the named fields. */
    PortBody(ByteString body, List<String> allowed) {
        byte[] bytes = body.toByteArray();
        try (JsonParser parser = PARSERS.of(bytes)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw bad("the body must be a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (!allowed.contains(name)) {
                    throw bad("there is no field '" + name + "' here" + NearNames.suggest(name, allowed.stream()));
                }
                // Some JSON libraries write null for an option that is not set.
                if (parser.nextToken() == JsonToken.VALUE_NULL && !name.equals("value")) {
                    continue;
                }
                if (fields.put(name, read(parser, name, bytes)) != null) {
                    throw bad("the field '" + name + "' is given twice");
                }
            }
            if (parser.nextToken() != null) {
                throw bad("the body has more than one JSON value");
            }
        } catch (JsonProcessingException e) {
            throw bad("the body is not JSON: " + JsonText.describe(e));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean has(String name) {
        return fields.containsKey(name);
    }

    String text(String name) {
        return (String) required(name);
    }

    ByteString bytes(String name) {
        return (ByteString) required(name);
    }

    List<ByteString> values() {
        return ((Values) required("values")).list();
    }

    /** How many operations a batch has, or 0 if this is none. */
    int batchSize() {
        if (!has("values") && !has("count")) {
            return 0;
        }
        long size = has("values") ? values().size() : number("count");
        if (size == 0) {
            throw bad("a batch needs at least one operation");
        }
        requireWithinLimit(size);
        return (int) size;
    }

    long number(String name) {
        return (Long) required(name);
    }

    long number(String name, long otherwise) {
        return has(name) ? number(name) : otherwise;
    }

    boolean flag(String name) {
        return has(name) && (Boolean) required(name);
    }

    private Object required(String name) {
        Object value = fields.get(name);
        if (value == null) {
            throw bad("the field '" + name + "' is missing");
        }
        return value;
    }

    private static Object read(JsonParser parser, String name, byte[] body) throws IOException {
        return switch (name) {
            case "value" -> rawValue(parser, body);
            case "values" -> rawValues(parser, body);
            case "valueBase64" ->
                UnsafeByteOperations.unsafeWrap(requireString(parser, name).getBinaryValue());
            case "port", "client" -> name(parser, name, body);
            case "generation", "to" -> textOrNumber(parser, name);
            case "where" -> requireString(parser, name).getText();
            case "peek", "replays", "stay", "confirm", "acknowledge", "throwaway" -> requireBoolean(parser, name);
            default -> wholeNumber(parser, name);
        };
    }

    private static Values rawValues(JsonParser parser, byte[] body) throws IOException {
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            throw bad("the field 'values' must be an array");
        }
        List<ByteString> values = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            values.add(rawValue(parser, body));
            requireWithinLimit(values.size());
        }
        return new Values(values);
    }

    private static void requireWithinLimit(long operations) {
        if (operations > MOST_OPERATIONS) {
            throw Failure.TOO_LARGE.because("a batch may have " + MOST_OPERATIONS + " operations; send several");
        }
    }

    private static ByteString rawValue(JsonParser parser, byte[] body) throws IOException {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        return ByteString.copyFrom(body, start, (int) parser.currentLocation().getByteOffset() - start);
    }

    /** The parser would read an overlong form as the character that it stands for, and so make two names one. */
    private static String name(JsonParser parser, String field, byte[] body) throws IOException {
        if (!rawValue(requireString(parser, field), body).isValidUtf8()) {
            throw bad("the field '" + field + "' is not UTF-8");
        }
        String name = parser.getText();
        // Logs and other servers get the name as UTF-8, in which all such halves look alike.
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
            throw bad("the " + field + " name has half of a surrogate pair");
        }
        return name;
    }

    /** No generation is a number, so one is answered like any other that is not the current one. */
    private static String textOrNumber(JsonParser parser, String name) throws IOException {
        return (parser.currentToken().isNumeric() ? parser : requireString(parser, name)).getText();
    }

    private static boolean requireBoolean(JsonParser parser, String name) throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw bad("the field '" + name + "' must be true or false");
        }
        return parser.getBooleanValue();
    }

    private static JsonParser requireString(JsonParser parser, String name) {
        if (parser.currentToken() != JsonToken.VALUE_STRING) {
            throw bad("the field '" + name + "' must be a string");
        }
        return parser;
    }

    private static long wholeNumber(JsonParser parser, String name) throws IOException {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT
                || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || parser.getLongValue() < 0
                || parser.getLongValue() > Batch.MAX_SEQ) {
            throw bad("the field '" + name + "' must be a whole number from 0 to " + Batch.MAX_SEQ);
        }
        return parser.getLongValue();
    }

    private static ApiException bad(String message) {
        return Failure.BAD_REQUEST.because(message);
    }
}
