package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One instalment of a new part and its contents. The next is sent when this one is saved.
 *
 * @param attempt differs each time that the sender begins again
 * @param number counts the attempt's deliveries from 0
 * @param part in the first only
 * @param pieces from {@link Shipment}s
 * @param last whether it completes the portion
 */
public record Delivery(
        long deployment,
        long attempt,
        int number,
        @Nullable Part part,
        Portion portion,
        List<ByteString> pieces,
        boolean last,
        ByteString partJson) {
    /** Encodes the part. */
    public Delivery(
            long deployment,
            long attempt,
            int number,
            @Nullable Part part,
            Portion portion,
            List<ByteString> pieces,
            boolean last) {
        this(
                deployment,
                attempt,
                number,
                part,
                portion,
                pieces,
                last,
                part == null ? ByteString.EMPTY : Json.write(part));
    }

    /** What the sender does next. */
    public enum Receipt {
        /** It sends the next delivery. */
        MORE,
        /** Nothing: the part has the whole portion, perhaps since an earlier attempt. */
        STARTED,
        /** It begins again, since this leader did not get the delivery before. */
        LOST
    }
}
