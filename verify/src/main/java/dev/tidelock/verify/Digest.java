package dev.tidelock.verify;

import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What the clients in one process saw of one connector. All its times are on one clock.
 *
 * @param found what single clients noticed by themselves
 * @param buffered the most that each buffer held when these clients had finished, by name
 */
record Digest(
        List<Puts> writers,
        List<Takes> readers,
        Sampler.Sample bySteps,
        Sampler.Sample byItems,
        List<Violation> found,
        Map<String, Long> buffered) {
    Digest {
        // Version 1 had none.
        buffered = Objects.requireNonNullElse(buffered, Map.of());
    }

    /**
     * The tally of one writer.
     *
     * @param issued how many ids it gave out
     * @param refusedIds the first few
     * @param unknownIds the first few
     * @param answered when its completed puts were answered
     */
    record Puts(
            int port,
            String client,
            int number,
            long issued,
            List<Kind> kinds,
            List<Long> refusedIds,
            List<Long> unknownIds,
            Timeline answered) {}

    /**
     * One writer's items of one kind.
     *
     * @param unsettled how many were given an id and are not known to have completed or been refused
     */
    record Kind(Value fields, Sum completed, Sum refused, long unsettled) {}

    /**
     * The tally of one reader.
     *
     * @param streams the intact items, by {@link ItemId#stream}
     * @param foreignLate how many foreign values came after an item of this run
     * @param changed how many values had an id but were not intact
     * @param unknownLast whether all takes without an outcome follow all that completed
     * @param sent when its completed and unknown takes were sent
     */
    record Takes(
            int port,
            String client,
            Map<Long, Stream> streams,
            long foreign,
            long foreignLate,
            long changed,
            long unknown,
            boolean unknownLast,
            Timeline sent) {
        long completed() {
            return foreign
                    + changed
                    + streams.values().stream()
                            .mapToLong(stream -> stream.items().count)
                            .sum();
        }
    }

    /**
     * The items of one writer and kind that one reader got.
     *
     * @param repeats how often it got the same item twice running
     * @param overtaken how often it got an earlier item after a later one
     * @param oddSeq the take at which either first happened
     */
    record Stream(Sum items, long highestId, long repeats, long overtaken, long oddSeq) {}

    /** The form in which digests travel. */
    record Envelope(int version, String connector, List<Digest> digests) {
        static final int VERSION = 2;

        byte[] encode() {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (OutputStream out = new GZIPOutputStream(bytes)) {
                Json.MAPPER.writeValue(out, this);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return bytes.toByteArray();
        }

        static Envelope decode(byte[] bytes) {
            try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
                return Json.MAPPER.readValue(in, Envelope.class);
            } catch (IOException e) {
                throw new IllegalArgumentException("not a digest of version " + VERSION + ": " + e.getMessage(), e);
            }
        }
    }
}
