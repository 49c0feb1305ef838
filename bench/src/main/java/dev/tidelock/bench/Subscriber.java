package dev.tidelock.bench;

import dev.tidelock.client.Payload;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Violation;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Checks what one reader gets from a log. The first subscriber of each port is held to the puts, as the only reader of a fifo
 * would be. Every other must get the same bytes, so all end with the same digest.
 */
final class Subscriber {
    private final String port;
    private final boolean isFirst;
    private final CRC32C checksum = new CRC32C();
    private long firstOffset = -1;
    private long nextOffset = -1;
    private long skipped;
    private long repeated;
    private long malformed;

    Subscriber(String port, boolean isFirst) {
        this.port = port;
        this.isFirst = isFirst;
    }

    boolean isFirst() {
        return isFirst;
    }

    /** Returns the item as it entered the log. */
    Payload took(Payload taken) {
        checksum.update(taken.bytes().asReadOnlyByteBuffer());
        var wrapped = new Value(taken.bytes(), taken.opaque());
        try {
            follow(LogItems.offset(wrapped));
            Value item = LogItems.unwrap(wrapped);
            return new Payload(item.bytes(), item.opaque());
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            malformed++;
            return taken;
        }
    }

    private void follow(long offset) {
        if (firstOffset < 0) {
            firstOffset = offset;
            nextOffset = offset;
        }
        skipped += Math.max(0, offset - nextOffset);
        repeated += offset < nextOffset ? 1 : 0;
        nextOffset = Math.max(nextOffset, offset + 1);
    }

    void addTo(Tally tally) {
        tally.skippedOffsets += skipped;
        tally.repeatedOffsets += repeated;
        tally.malformedItems += malformed;
        tally.noteDigest(port, firstOffset + "-" + nextOffset + ":" + checksum.getValue());
    }

    /** Subscribers can be compared only once all have had the time to get everything. */
    static List<Violation> violations(Tally tally, boolean drained) {
        long unlike = tally.digestsByPort.values().stream()
                .mapToLong(digests -> digests.size() - 1)
                .sum();
        return List.of(
                new Violation(Violation.Kind.LOST, tally.skippedOffsets, "a subscriber's offsets have a gap"),
                new Violation(Violation.Kind.DOUBLED, tally.repeatedOffsets, "a subscriber's offsets went back"),
                new Violation(Violation.Kind.CORRUPTED, tally.malformedItems, "an item of a log has no offset"),
                new Violation(
                        Violation.Kind.HALF_DELIVERED,
                        drained ? unlike : 0,
                        "the subscribers of one log got different items"));
    }
}
