package dev.tidelock.cluster.slow;

import org.jspecify.annotations.Nullable;

/**
 * What a server tells one peer, from its measurements of the last second. A delay is what a round trip takes beyond the
 * link's quickest. A figure that could not be measured is {@link Samples#NONE}.
 *
 * @param standing how the sender judges itself
 * @param verdict why the sender is slow; null if it is not
 * @param syncMillis the sender's fsyncs
 * @param cores the processor time that the sender uses
 * @param delayMillis from the sender to the receiver
 * @param othersDelayMillis from the sender to its other peers, in their recent bad moments
 * @param missedMillis for how long clients have kept telling the sender that the receiver does not answer. It
 *     has none unless clients reach the sender at its advertised address.
 */
record Report(
        Standing standing,
        @Nullable Symptom verdict,
        long syncMillis,
        double cores,
        long delayMillis,
        long othersDelayMillis,
        long missedMillis) {
    enum Standing {
        SOUND,
        /** It has a symptom that has not lasted yet. It keeps its leads, but gets no more. */
        SUSPECT,
        SLOW
    }

    /** The receiver times the same round trip, and its figure has not waited on the link. */
    Report delayedAtLeast(long millis) {
        return new Report(
                standing, verdict, syncMillis, cores, Math.max(delayMillis, millis), othersDelayMillis, missedMillis);
    }
}
