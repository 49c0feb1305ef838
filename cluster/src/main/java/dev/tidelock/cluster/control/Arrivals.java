package dev.tidelock.cluster.control;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.RecentCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** When the latest calls about each subject reached the cluster, on the clock of the catalog's leader. */
final class Arrivals {
    /** Calls that ask the same so close together were made side by side, and may act in any order. */
    private static final long TOGETHER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A call's time is known only to within a message's way. */
    private static final long ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** One call. What it asked is null if an earlier leader took it. */
    record Arrival(long nanos, @Nullable HashCode request) {
        static Arrival of(long nanos, ByteString request) {
            return new Arrival(nanos, Hashing.murmur3_128().hashBytes(request.toByteArray()));
        }

        private boolean overtakes(Arrival other) {
            return nanos - other.nanos
                    >= (request != null && request.equals(other.request) ? TOGETHER_NANOS : ERROR_NANOS);
        }
    }

    static final int MOST_SUBJECTS = 4096;

    /** The one that was called longest ago comes first. */
    private final SequencedMap<String, List<Arrival>> bySubject = new LinkedHashMap<>();

    /** Stands for the calls that the catalog no longer kept when this term began, and for subjects dropped since. */
    private List<Arrival> forgotten;

    /** An earlier leader's call had arrived by the time that this server heard of it, as {@code heardNanos} tells. */
    Arrivals(List<RecentCall> inherited, LongUnaryOperator heardNanos) {
        for (RecentCall call : inherited) {
            add(call.subject(), new Arrival(heardNanos.applyAsLong(call.version()), null));
        }
        forgotten = inherited.size() < RecentCall.KEPT
                ? List.of()
                : List.of(
                        new Arrival(heardNanos.applyAsLong(inherited.getFirst().version()), null));
    }

    boolean hasLater(String subject, Arrival arrival) {
        return bySubject.getOrDefault(subject, forgotten).stream().anyMatch(other -> other.overtakes(arrival));
    }

    void add(String subject, Arrival arrival) {
        List<Arrival> latest = bySubject.getOrDefault(subject, new ArrayList<>(1));
        bySubject.putLast(subject, latest);
        // This one overtakes whatever those did.
        latest.removeIf(other -> arrival.nanos - other.nanos >= TOGETHER_NANOS);
        latest.add(arrival);
        if (bySubject.size() > MOST_SUBJECTS) {
            forgotten = Stream.concat(forgotten.stream(), bySubject.pollFirstEntry().getValue().stream())
                    .max((one, other) -> Long.signum(one.nanos - other.nanos))
                    .map(last -> new Arrival(last.nanos, null))
                    .stream()
                    .toList();
        }
    }
}
