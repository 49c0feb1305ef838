package dev.tidelock.verify;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a take at a log's port gives.
 *
 * @param item as it was put
 */
public record LogEntry(long offset, long epochMillis, Value item) {
    /** Empty if the value has another form. */
    public static Optional<LogEntry> of(Value taken) {
        long offset = -1;
        OptionalLong epochMillis = OptionalLong.empty();
        Value item = null;
        byte[] text = taken.array();
        try (JsonParser parser = Values.MAPPER.createParser(text)) {
            parser.nextToken();
            for (String name; (name = parser.nextFieldName()) != null; ) {
                parser.nextToken();
                int start = (int) parser.currentTokenLocation().getByteOffset();
                switch (name) {
                    case "offset" -> offset = parser.getLongValue();
                    case "at" -> epochMillis = TimesOfDay.parse(parser.getText());
                    case "valueBase64" -> item = new Value(ByteString.copyFrom(parser.getBinaryValue()), true);
                    case "value" -> {
                        parser.skipChildren().finishToken();
                        int end = (int) parser.currentLocation().getByteOffset();
                        item = new Value(ByteString.copyFrom(text, start, end - start), false);
                    }
                    default -> {
                        return Optional.empty();
                    }
                }
            }
        } catch (IOException _) {
            return Optional.empty();
        }
        return taken.opaque() || offset < 0 || epochMillis.isEmpty() || item == null
                ? Optional.empty()
                : Optional.of(new LogEntry(offset, epochMillis.getAsLong(), item));
    }
}
