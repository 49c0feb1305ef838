package dev.tidelock.compiler.compare;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Some ports of one of two connectors that are compared. Those that both have are known by a digest each, and a set that
 * grows large becomes a single digest, so that a long chain with taps costs linear space. Equal digests mean equal ports.
 */
final class PortSet {
    static final PortSet NONE = new PortSet(new long[0], false);

    private static final int MOST_DIGESTS = 32;
    private static final int MOST_NAMED = 3;

    /** Whether it has a port that the other connector lacks. */
    final boolean hasStranger;

    /** Of the ports that both connectors have, and of whether there is any port at all. */
    final long digest;

    private final long[] common;

    private PortSet(long[] common, boolean hasStranger) {
        this.common = common;
        this.hasStranger = hasStranger;
        this.digest = Arrays.stream(common).reduce(isEmpty() ? 0 : 1, Hashes::of);
    }

    static PortSet of(String port, boolean isCommon) {
        return isCommon ? new PortSet(new long[] {Hashes.of(port)}, false) : new PortSet(new long[0], true);
    }

    static PortSet union(List<PortSet> sets) {
        if (sets.size() <= 1) {
            return sets.isEmpty() ? NONE : sets.getFirst();
        }
        long[] common = sets.stream()
                .flatMapToLong(set -> Arrays.stream(set.common))
                .sorted()
                .distinct()
                .toArray();
        return new PortSet(
                common.length > MOST_DIGESTS ? new long[] {Arrays.stream(common).reduce(0, Hashes::of)} : common,
                sets.stream().anyMatch(set -> set.hasStranger));
    }

    boolean isEmpty() {
        return common.length == 0 && !hasStranger;
    }

    boolean hasCommon() {
        return common.length > 0;
    }

    /** Whether it has a port that the other set lacks, or may have. */
    boolean exceeds(PortSet other) {
        return hasStranger || without(other).findAny().isPresent();
    }

    /** The digests of the ports, of those that both connectors have, which it has and the other set lacks. */
    LongStream without(PortSet other) {
        return Arrays.stream(common).filter(port -> Arrays.binarySearch(other.common, port) < 0);
    }

    /** In words, given the common ports by their digests. */
    String describe(Map<Long, String> names) {
        List<String> known = Arrays.stream(common)
                .mapToObj(names::get)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        if (known.isEmpty()) {
            return isEmpty() ? "for no take port" : hasCommon() ? "for many ports" : "for new ports";
        }
        String more = known.size() > MOST_NAMED || known.size() < common.length ? " and more" : "";
        return known.stream().limit(MOST_NAMED).collect(Collectors.joining(", ", "for ", more))
                + (hasStranger ? " and new ports" : "");
    }
}
