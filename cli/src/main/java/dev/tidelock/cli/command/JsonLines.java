package dev.tidelock.cli.command;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.keys.JsonScanner;
import dev.tidelock.model.Json;
import dev.tidelock.server.ports.JsonText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads one JSON value a line, each exactly as written. Blank lines are skipped. */
final class JsonLines implements Lines {
    private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");

    private final InputStream input;
    private final long fromLine;
    private final byte[] chunk = new byte[1 << 16];
    private int position;
    private int limit;
    private long line;

    JsonLines(InputStream input, long fromLine) {
        this.input = input;
        this.fromLine = fromLine;
    }

    @Override
    public long line() {
        return line;
    }

    @Override
    public @Nullable Payload next() throws IOException {
        for (byte[] read = readLine(); read != null; read = readLine()) {
            if (line < fromLine) {
                continue;
            }
            ByteString bytes = UnsafeByteOperations.unsafeWrap(read);
            if (JsonScanner.endOfValue(read, 0) == read.length) {
                return new Payload(bytes, false);
            }
            if (line == 1 && bytes.startsWith(BYTE_ORDER_MARK)) {
                bytes = bytes.substring(BYTE_ORDER_MARK.size());
            }
            if (!bytes.isValidUtf8()) {
                throw Failure.badInput(place() + " is not UTF-8");
            }
            String text = bytes.toStringUtf8().trim();
            if (!text.isEmpty()) {
                return parse(text, place());
            }
        }
        return null;
    }

    /** Checks that {@code text} is exactly one JSON value; {@code place} names it in the complaint. */
    static Payload parse(String text, String place) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(text)) {
            if (parser.nextToken() == null) {
                throw Failure.badInput(place + " is empty, but must be JSON");
            }
            if (parser.skipChildren().nextToken() != null) {
                throw Failure.badInput(place + " holds more than one JSON value");
            }
            return Payload.json(text);
        } catch (JsonProcessingException e) {
            String column = e.getLocation() == null
                    ? ""
                    : " at column " + e.getLocation().getColumnNr();
            String hint = Character.isLetter(text.charAt(0))
                    ? "\n  A string needs its quotes, as in '\"hello\"'."
                    : e instanceof JsonEOFException
                            ? "\n  A value must be whole, and on stdin on one line: `jq -c` writes it so."
                            : "";
            throw Failure.badInput(place + " is not JSON" + column + ": " + JsonText.cause(e) + hint);
        }
    }

    private int endOfLine() {
        for (int at = position; at < limit; at++) {
            if (chunk[at] == '\n') {
                return at;
            }
        }
        return limit;
    }

    private String place() {
        return "line " + line + " of stdin";
    }

    /** Unlike a BufferedReader's, stops at the limit on a value, and blames bad bytes on their own line. */
    private byte @Nullable [] readLine() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        line++;
        while (true) {
            if (position == limit) {
                position = 0;
                limit = Math.max(0, input.read(chunk));
                if (limit == 0) {
                    return bytes.size() == 0 ? null : bytes.toByteArray();
                }
            }
            int start = position;
            position = endOfLine();
            bytes.write(chunk, start, position - start);
            if (bytes.size() > PortWriter.MAX_VALUE_BYTES) {
                throw Failure.badInput(place() + " is over the limit of " + PortWriter.MAX_VALUE_BYTES + " bytes");
            }
            if (position < limit) {
                position++;
                return bytes.toByteArray();
            }
        }
    }
}
