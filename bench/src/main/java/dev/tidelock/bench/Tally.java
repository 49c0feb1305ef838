package dev.tidelock.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonSetter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** What one client counted in the measured time, or the sum of several clients. Times are in microseconds. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class Tally {
    long puts;
    long takes;
    long negotiated;
    long refused;
    long unknown;
    long unanswered;
    long openLoopDue;
    long openLoopPuts;
    long takesAfterStop;
    long worstClientP99;

    // Of callers, in the whole run.
    long wrongReplies;
    long strayReplies;
    long missingReplies;

    // Of bookings, in the whole run.
    long doubledResources;
    long doubledRequests;
    long wrongBookings;

    // Of subscribers, in the whole run.
    long skippedOffsets;
    long repeatedOffsets;
    long malformedItems;
    final Map<String, Set<String>> digestsByPort = new HashMap<>();

    /** Completions of the worst and best served closed-loop writers. */
    long fewest = Long.MAX_VALUE;

    long most = -1;
    final Map<String, Long> completionsByPort = new HashMap<>();

    final transient Histogram putWaits = histogram();
    /** From when a put was due to these clients' takes of its item. */
    final transient Histogram takeWaits = histogram();

    /** Two digits keep a thousand of these small, and overstate a time by under 1%. */
    static Histogram histogram() {
        return new Histogram(2);
    }

    void noteDigest(String port, String digest) {
        digestsByPort.computeIfAbsent(port, _ -> new HashSet<>()).add(digest);
    }

    void add(Tally other) {
        puts += other.puts;
        takes += other.takes;
        negotiated += other.negotiated;
        refused += other.refused;
        unknown += other.unknown;
        unanswered += other.unanswered;
        openLoopDue += other.openLoopDue;
        openLoopPuts += other.openLoopPuts;
        takesAfterStop += other.takesAfterStop;
        wrongReplies += other.wrongReplies;
        strayReplies += other.strayReplies;
        missingReplies += other.missingReplies;
        doubledResources += other.doubledResources;
        doubledRequests += other.doubledRequests;
        wrongBookings += other.wrongBookings;
        skippedOffsets += other.skippedOffsets;
        repeatedOffsets += other.repeatedOffsets;
        malformedItems += other.malformedItems;
        other.digestsByPort.forEach((port, digests) -> digests.forEach(digest -> noteDigest(port, digest)));
        worstClientP99 = Math.max(worstClientP99, other.worstClientP99);
        fewest = Math.min(fewest, other.fewest);
        most = Math.max(most, other.most);
        other.completionsByPort.forEach((port, count) -> completionsByPort.merge(port, count, Long::sum));
        putWaits.add(other.putWaits);
        takeWaits.add(other.takeWaits);
    }

    @JsonGetter("putHistogram")
    byte[] encodePutWaits() {
        return encode(putWaits);
    }

    @JsonSetter("putHistogram")
    void decodePutWaits(byte[] encoded) throws DataFormatException {
        putWaits.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
    }

    @JsonGetter("takeHistogram")
    byte[] encodeTakeWaits() {
        return encode(takeWaits);
    }

    @JsonSetter("takeHistogram")
    void decodeTakeWaits(byte[] encoded) throws DataFormatException {
        takeWaits.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
    }

    private static byte[] encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
    }
}
