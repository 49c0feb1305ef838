package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.NextItems;
import dev.tidelock.model.Json;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps what is known of waiting items from one watch to the next, since one look may not get through them all. */
final class Siftings {
    private final Map<Map.Entry<LiveEnd, Sieve>, NextItems> known = new HashMap<>(0);

    private final Map<ByteString, Sieve> sieves = new HashMap<>(0);
    private final Map<Sieve, ByteString> texts = new HashMap<>(0);

    /** The sieve as messages have it. */
    ByteString text(Sieve sieve) {
        return texts.computeIfAbsent(sieve, Json::write);
    }

    /** Null if the text is empty, as it is for a watch that any item ends. */
    @Nullable
    NextItems of(LiveEnd end, ByteString text) {
        if (text.isEmpty()) {
            return null;
        }
        if (!sieves.containsKey(text)) {
            // A message's bytes would keep its whole frame alive.
            sieves.put(ByteString.copyFrom(text.asReadOnlyByteBuffer()), Json.read(text, Sieve.class));
        }
        return of(end, requireNonNull(sieves.get(text)));
    }

    NextItems of(LiveEnd end, Sieve sieve) {
        return known.computeIfAbsent(Map.entry(end, sieve), _ -> new NextItems(end, sieve));
    }
}
