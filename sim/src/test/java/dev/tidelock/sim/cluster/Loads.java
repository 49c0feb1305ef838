package dev.tidelock.sim.cluster;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Many clients and large values, for the tests of memory. */
final class Loads {
    static final int MEBIBYTE = 1 << 20;

    /** A shard's memory, of which one hoarder gets about 10 MiB. */
    static final int LIMIT = 20 * MEBIBYTE;

    private Loads() {}

    static List<Service> each(int count, IntFunction<Service> open) {
        return IntStream.rangeClosed(1, count).mapToObj(open).toList();
    }

    static int completions(List<Service> services) {
        return services.stream().mapToInt(Service::completions).sum();
    }

    static Value bytes(int size) {
        return new Value(ByteString.copyFrom(new byte[size]), true);
    }

    static Value text(int size) {
        return Value.json('"' + "x".repeat(size - 2) + '"');
    }
}
