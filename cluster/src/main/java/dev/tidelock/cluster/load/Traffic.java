package dev.tidelock.cluster.load;

/**
 * What one part does in a second. None of it depends on where the part runs.
 *
 * @param uses how often a step used one of its ports, buffers or cells
 * @param messages about how many requests its clients send, each with its answer
 * @param clientBytes of the values that its clients put and take
 * @param heavyBytes those of them that go to readers so fast that followers may feed them
 * @param carriedBytes of the values that pass through it, each counted once, as in its shard's log
 */
public record Traffic(
        double puts,
        double takes,
        double steps,
        double uses,
        double messages,
        double clientBytes,
        double heavyBytes,
        double carriedBytes) {
    public static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0, 0, 0);

    /** This, moved towards {@code other} by that share of the way. */
    public Traffic towards(Traffic other, double share) {
        return new Traffic(
                puts + share * (other.puts - puts),
                takes + share * (other.takes - takes),
                steps + share * (other.steps - steps),
                uses + share * (other.uses - uses),
                messages + share * (other.messages - messages),
                clientBytes + share * (other.clientBytes - clientBytes),
                heavyBytes + share * (other.heavyBytes - heavyBytes),
                carriedBytes + share * (other.carriedBytes - carriedBytes));
    }
}
