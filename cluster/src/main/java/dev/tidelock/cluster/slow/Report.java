package dev.tidelock.cluster.slow;

/**
 * What a server tells one peer, from its measurements of the last second. A delay is what a round trip takes beyond the
 * link's quickest. A figure that could not be measured is {@link Samples#NONE}.
 *
 * @param standing the sender's verdict on itself
 * @param syncMillis the sender's fsyncs
 * @param cores the processor time that the sender uses
 * @param delayMillis from the sender to the receiver
 * @param othersDelayMillis from the sender to its other peers, in their recent bad moments
 * @param missedMillis for how long clients have kept telling the sender that the receiver does not answer
 */
record Report(
        Standing standing, long syncMillis, double cores, long delayMillis, long othersDelayMillis, long missedMillis) {
    enum Standing {
        SOUND,
        /** It has a symptom that has not lasted yet. It keeps its leads, but gets no more. */
        SUSPECT,
        SLOW
    }
}
