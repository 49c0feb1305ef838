package dev.tidelock.verify;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Json;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a history from JSON Lines. Fields that it does not know are ignored. */
final class HistoryFile {
    private static final ObjectReader READER =
            Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    /** The value is JSON, and is not among the fields. */
    private record Line(ObjectNode fields, @Nullable ByteString value) {}

    private HistoryFile() {}

    /** A line that is marked {@code drained} goes to both consumers of calls. A {@code dead-add} goes to {@code letters}, with its connector. */
    static void read(
            Path file,
            Consumer<Call> sink,
            BiConsumer<String, Value> letters,
            Consumer<SubscriberNote> notes,
            Consumer<Call> drained)
            throws IOException {
        try (JsonParser parser = Values.MAPPER.createParser(file.toFile())) {
            int line = 1;
            try {
                while (parser.nextToken() != null) {
                    line = parser.currentTokenLocation().getLineNr();
                    Line read = line(parser);
                    if (read.fields().path("op").asText().equals("dead-add")) {
                        checkArgument(read.value() != null, "\"value\" is missing");
                        letters.accept(
                                text(read.fields(), "connector"),
                                value(read.value(), read.fields().path("opaque").asBoolean()));
                    } else if (read.fields().path("op").asText().equals("seek")) {
                        seek(read.fields()).ifPresent(notes);
                    } else {
                        Call call = call(read.fields(), read.value());
                        sink.accept(call);
                        if (call.outcome() == Outcome.REFUSED && read.fields().hasNonNull("reason")) {
                            notes.accept(new SubscriberNote.Refusal(
                                    call.port(), call.client(), call.seq(), text(read.fields(), "reason")));
                        }
                        if (read.fields().path("throwaway").booleanValue()) {
                            notes.accept(new SubscriberNote.Throwaway(call.port(), call.client()));
                        }
                        if (read.fields().path("drained").booleanValue()) {
                            drained.accept(call);
                        }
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

    private static Line line(JsonParser parser) throws IOException {
        checkArgument(parser.isExpectedStartObjectToken(), "a line must be a JSON object");
        ObjectNode fields = Json.MAPPER.createObjectNode();
        ByteString value = null;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            if (name.equals("value")) {
                value = copy(parser);
            } else {
                fields.set(name, READER.readTree(parser));
            }
        }
        return new Line(fields, value);
    }

    /** Keeps numbers as they were written: to an expression, 1.0 and 1e0 are not the same type as 1. */
    private static ByteString copy(JsonParser parser) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        try (JsonGenerator json = Values.MAPPER.createGenerator(bytes)) {
            do {
                if (parser.currentToken().isNumeric()) {
                    json.writeNumber(parser.getText());
                } else {
                    json.copyCurrentEvent(parser);
                }
            } while (!json.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        return bytes.toByteString();
    }

    private static Call call(JsonNode line, @Nullable ByteString value) {
        Outcome outcome = line.hasNonNull("outcome") ? word(line, "outcome", Outcome.values()) : Outcome.UNKNOWN;
        boolean answered = outcome != Outcome.UNKNOWN;
        // An unknown outcome takes a receipt back, and so may the end of a connection unless the request stays.
        boolean keepsReceipt =
                answered || (!line.hasNonNull("outcome") && line.path("stay").booleanValue());
        return new Call(
                word(line, "op", Operation.values()),
                port(line),
                text(line, "client"),
                integer(line, "seq"),
                value == null ? null : value(value, line.path("opaque").asBoolean()),
                integer(line, "sentNs"),
                answered ? integer(line, "answeredNs") : Call.NEVER,
                outcome,
                line.hasNonNull("step") ? line.get("step").asText() : null,
                line.path("confirm").booleanValue(),
                keepsReceipt && line.hasNonNull("savedNs") ? integer(line, "savedNs") : Call.NEVER,
                line.hasNonNull("epoch") ? integer(line, "epoch") : 0);
    }

    /** A partition is named in the port, or beside it. */
    private static String port(JsonNode line) {
        String port = text(line, "port");
        if (!line.hasNonNull("partition") || PartitionNames.indexOf(port) != PartitionNames.NONE) {
            return port;
        }
        long partition = integer(line, "partition");
        checkArgument(partition >= 0 && partition < Routing.MAX_PARTITIONS, "there is no partition %s", partition);
        return PartitionNames.of(port, (int) partition);
    }

    /** Empty if it was refused. */
    private static Optional<SubscriberNote> seek(JsonNode line) {
        Outcome outcome = line.hasNonNull("outcome") ? word(line, "outcome", Outcome.values()) : Outcome.UNKNOWN;
        checkArgument(line.hasNonNull("to"), "\"to\" is missing");
        return outcome == Outcome.REFUSED
                ? Optional.empty()
                : Optional.of(new SubscriberNote.Seek(
                        text(line, "port"),
                        text(line, "client"),
                        integer(line, "nextSeq"),
                        line.path("to").asText(),
                        line.path("where").asText(""),
                        outcome == Outcome.COMPLETED ? integer(line, "offset") : SubscriberNote.Seek.UNKNOWN,
                        integer(line, "sentNs"),
                        outcome == Outcome.COMPLETED ? integer(line, "answeredNs") : Call.NEVER));
    }

    private static Value value(ByteString json, boolean opaque) {
        if (!opaque) {
            return new Value(json, false);
        }
        checkArgument(json.byteAt(0) == '"', "\"value\" must be a string");
        return new Value(ByteString.copyFrom(Base64.getDecoder().decode(Json.read(json, String.class))), true);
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
