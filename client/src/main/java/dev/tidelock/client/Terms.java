package dev.tidelock.client;

import org.jspecify.annotations.Nullable;

/**
 * What the library itself asks of a session, beside its user's {@link SessionOptions}.
 *
 * @param renumbers whether the name's numbers begin at a random one
 * @param partitionEpoch that of the directions by which the port was chosen, or 0
 * @param patient whether it is one of several partitions, and so tries to open until it is closed
 */
record Terms(
        @Nullable Seek seek,
        boolean renumbers,
        long partitionEpoch,
        boolean patient,
        @Nullable Enrolment enrolment) {
    static final Terms PLAIN = seeking(null);
    static final Terms RENUMBERING = new Terms(null, true, 0, false, null);

    static Terms seeking(@Nullable Seek seek) {
        return new Terms(seek, false, 0, false, null);
    }

    Terms atOnlyPartition(long epoch) {
        return new Terms(seek, renumbers, epoch, false, null);
    }

    Terms amongPartitions(long epoch, @Nullable Enrolment shared) {
        return new Terms(seek, renumbers, epoch, true, shared);
    }
}
