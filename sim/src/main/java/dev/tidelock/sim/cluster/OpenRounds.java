package dev.tidelock.sim.cluster;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The rounds that are under way, as frames and logs show them. A round's steps take effect before its decision, and
 * within twice the time that its leader's earlier rounds took. No engine is asked about either.
 */
final class OpenRounds {
    private static final long SHORTEST_NANOS = 50 * Clock.MILLISECOND;
    private static final long LONGEST_NANOS = 3000 * Clock.MILLISECOND;

    /** A round's prepare may wait so long to be sent. */
    private static final long SENDING_NANOS = 10 * Clock.MILLISECOND;

    private static final class Span {
        final long beganNanos;
        long endsNanos;

        Span(long beganNanos, long endsNanos) {
            this.beganNanos = beganNanos;
            this.endsNanos = endsNanos;
        }
    }

    private final Clock clock;
    private final Map<Messages.Round, Span> open = new LinkedHashMap<>();

    /** By a round of the same leader with no number. */
    private final Map<Messages.Round, Long> slowestNanos = new HashMap<>();

    OpenRounds(Clock clock) {
        this.clock = clock;
    }

    void noteSent(ByteString frame) {
        for (Messages.Message message : Links.read(frame).getMessagesList()) {
            if (message.hasPrepare() && !open.containsKey(message.getPrepare().getRound())) {
                begin(message.getPrepare().getRound());
            } else if (message.getNotice().getKind() == Messages.Notice.Kind.DECISION) {
                end(message.getNotice().getRound());
            }
        }
    }

    /**
     * Such a round is the part's own, or has the port as a reason in a saved share. The result tells when the last of
     * them ended, and is never later than the time at which it is asked.
     */
    LongSupplier endOfThoseThatMayMiss(PartStore part, EndStore port) {
        long nowNanos = clock.nanos();
        Set<Messages.Round> relying = part.prepared().stream()
                .filter(share -> share.holds().stream()
                        .anyMatch(hold -> hold.reason() && hold.use().end() == port.index()))
                .map(share -> Wire.round(share.round()))
                .collect(Collectors.toSet());
        List<Span> spans = open.entrySet().stream()
                .filter(round -> round.getKey().getShard() == part.part().shard() || relying.contains(round.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return () -> Math.clamp(
                spans.stream().mapToLong(span -> span.endsNanos).max().orElse(nowNanos), nowNanos, clock.nanos());
    }

    private void begin(Messages.Round round) {
        open.values().removeIf(span -> span.beganNanos < clock.nanos() - 2 * LONGEST_NANOS);
        // One may have been decided without a word yet.
        open.forEach(this::noteTime);
        long usualNanos = slowestNanos.getOrDefault(leaderOf(round), 0L) + SENDING_NANOS;
        open.put(
                round,
                new Span(clock.nanos(), clock.nanos() + Math.clamp(2 * usualNanos, SHORTEST_NANOS, LONGEST_NANOS)));
    }

    private void end(Messages.Round round) {
        Span span = open.remove(round);
        if (span != null) {
            noteTime(round, span);
            span.endsNanos = Math.min(span.endsNanos, clock.nanos());
        }
    }

    private void noteTime(Messages.Round round, Span span) {
        slowestNanos.merge(leaderOf(round), clock.nanos() - span.beganNanos, Math::max);
    }

    private static Messages.Round leaderOf(Messages.Round round) {
        return round.toBuilder().clearNumber().build();
    }
}
