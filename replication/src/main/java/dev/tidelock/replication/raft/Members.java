package dev.tidelock.replication.raft;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The servers that hold a group's copies, sorted.
 *
 * @param outgoing during a change, the members from before it, whose majority also counts; otherwise empty
 */
public record Members(List<String> current, List<String> outgoing) {
    public Members {
        current = current.stream().distinct().sorted().toList();
        outgoing = outgoing.stream().distinct().sorted().toList();
    }

    public static Members of(Collection<String> serverIds) {
        return new Members(List.copyOf(serverIds), List.of());
    }

    public List<String> all() {
        return isJoint()
                ? Stream.concat(current.stream(), outgoing.stream())
                        .distinct()
                        .sorted()
                        .toList()
                : current;
    }

    boolean isJoint() {
        return !outgoing.isEmpty();
    }

    /** Whether a list has more than three servers, so that a copy may start while some are silent. See {@link Gate}. */
    public boolean isWide() {
        return current.size() > 3 || outgoing.size() > 3;
    }

    /** Whether every majority of the members, and of the outgoing, keeps one that is present even if any one other fails. */
    boolean canSpare(Predicate<String> absent) {
        return Stream.of(current, outgoing).allMatch(list -> {
            long count = list.stream().filter(absent).count();
            return count == 0 || 2 * (count + 1) <= list.size();
        });
    }

    boolean isQuorum(Predicate<String> agrees) {
        return reachedByQuorum(server -> agrees.test(server) ? 1 : 0) > 0;
    }

    /** The highest value that a majority has reached, and during a change a majority of the outgoing too. */
    long reachedByQuorum(ToLongFunction<String> value) {
        long reached = reachedByMajority(current, value);
        return isJoint() ? Math.min(reached, reachedByMajority(outgoing, value)) : reached;
    }

    private static long reachedByMajority(List<String> servers, ToLongFunction<String> value) {
        long[] values = new long[servers.size()];
        Arrays.setAll(values, i -> value.applyAsLong(servers.get(i)));
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }

    /** As the payload of an entry. This is a stored format. */
    ByteBuffer toPayload() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        writeTo(output);
        return ByteBuffer.wrap(output.toByteArray());
    }

    public static Members ofPayload(ByteBuffer payload) {
        return readFrom(ByteStreams.newDataInput(payload.array(), payload.arrayOffset() + payload.position()));
    }

    void writeTo(ByteArrayDataOutput output) {
        for (List<String> ids : List.of(current, outgoing)) {
            output.writeShort(ids.size());
            ids.forEach(output::writeUTF);
        }
    }

    static Members readFrom(ByteArrayDataInput input) {
        return new Members(readIds(input), readIds(input));
    }

    private static List<String> readIds(ByteArrayDataInput input) {
        int count = input.readUnsignedShort();
        return Stream.generate(input::readUTF).limit(count).toList();
    }
}
