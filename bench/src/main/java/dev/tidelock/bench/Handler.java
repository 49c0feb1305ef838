package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.tidelock.client.Payload;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a worker makes of each lease, for its {@link Relay}.
 *
 * @param fails the share of attempts that end in an error
 * @param abandons the share that get no result, as if the worker had died
 */
record Handler(double fails, double abandons) {
    /** It begins with a blank id of its own, and names the job's. Null if the lease is left to run out, or is none. */
    @Nullable
    Payload result(Payload lease) {
        double draw = ThreadLocalRandom.current().nextDouble();
        byte[] text = lease.bytes().toByteArray();
        String ticket = ticket(text);
        if (ticket == null || draw < abandons) {
            return null;
        }
        int idAt = ItemId.find(text, text.length);
        String job = idAt < 0 ? "" : ",\"job\":\"" + new String(text, idAt, ItemId.LENGTH, US_ASCII) + '"';
        return Payload.json("{\"" + (draw < abandons + fails ? "error" : "value") + "\":{\"id\":\"" + ItemId.BLANK + '"'
                + job + "},\"ticket\":\""
                + String.valueOf(JsonStringEncoder.getInstance().quoteAsString(ticket)) + "\"}");
    }

    private static @Nullable String ticket(byte[] lease) {
        try (JsonParser parser = Json.MAPPER.createParser(lease)) {
            parser.nextToken();
            for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
                String text = parser.nextTextValue();
                if (name.equals("ticket")) {
                    return text;
                }
            }
            return null;
        } catch (IOException _) {
            return null;
        }
    }
}
