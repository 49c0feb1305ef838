package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.NextItems;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.proto.Messages.Claim;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Names the holder of each of a mesh fragment's own ends: whoever has the oldest {@linkplain Bidder bid} for it. With no bid, an end stays
 * where it is. Bids come and go with their fragments' mirrors, so nothing is kept for one that is out of reach.
 */
final class Arbiter {
    static final Comparator<Claim> OLDEST_FIRST =
            Comparator.comparingLong(Claim::getSinceNanos).thenComparingInt(Claim::getShard);

    /** An end's offer names its holder's claim, and the one for which the holder is to make way. */
    private static final int CLAIMS_OFFERED = 2;

    private record Entry(
            Claim claim, boolean isWatch, @Nullable NextItems items) {}

    private final Negotiation negotiation;
    private final Region region;
    private final Siftings siftings = new Siftings();

    /** By end, oldest first. */
    private final Map<LiveEnd, List<Entry>> entries = new LinkedHashMap<>(0);

    private final Set<LiveEnd> unreviewed = new LinkedHashSet<>(0);

    /** By end, how far steps had advanced it when another fragment's round last held it. */
    private final Map<LiveEnd, Integer> advances = new HashMap<>(0);

    private boolean outdated;

    Arbiter(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
    }

    /** Some fragment has other bids now. */
    void noteBids() {
        outdated = true;
    }

    /** The owner of an end may have gone out of reach, or come back. */
    void notePieces() {
        outdated = true;
        region.own.ends.stream().filter(LiveEnd::isHeld).forEach(end -> {
            end.holdsChanged();
            end.changed();
        });
    }

    void noteChange(LiveEnd end) {
        if (!end.piece.isOwn()) {
            return;
        }
        if (entries.containsKey(end)) {
            unreviewed.add(end);
        }
        // A rival that decides steps here may be out of the others' sight, so only the home can tell them.
        if (end.uses > 0
                && !region.part.self.equals(end.owner)
                && !Integer.valueOf(end.history.advances).equals(advances.put(end, end.history.advances))) {
            end.busy = true;
            end.usage.note(region.context.ticket());
        }
    }

    /** Whether another fragment has a step at one of these ends. */
    boolean isAsked() {
        return entries.values().stream()
                .flatMap(List::stream)
                .anyMatch(entry -> !entry.isWatch && entry.claim.getShard() != region.own.shard());
    }

    void review() {
        if (outdated && negotiation.introductions.areOver()) {
            outdated = false;
            unreviewed.addAll(entries.keySet());
            entries.clear();
            negotiation.mirrors.pieces().forEach(this::enter);
            entries.values().forEach(rivals -> rivals.sort(Comparator.comparing(Entry::claim, OLDEST_FIRST)));
            unreviewed.addAll(entries.keySet());
        }
        if (!unreviewed.isEmpty()) {
            List.copyOf(unreviewed).forEach(this::review);
            unreviewed.clear();
        }
    }

    private void enter(Piece bidder) {
        for (Messages.Bids.Bid bid : bidder.bids.getBidsList()) {
            if (bid.getHome() == region.own.shard()) {
                LiveEnd end = region.own.ends.get(bid.getEnd());
                Claim claim = Claim.newBuilder()
                        .setShard(bidder.shard())
                        .setSinceNanos(bid.getSinceNanos())
                        .setSerial(bid.getSerial())
                        .build();
                entries.computeIfAbsent(end, _ -> new ArrayList<>(2))
                        .add(new Entry(claim, bid.getWatch(), siftings.of(end, bid.getSieve())));
            }
        }
    }

    private void review(LiveEnd end) {
        List<Claim> claims = entries.getOrDefault(end, List.of()).stream()
                .filter(entry -> counts(entry, end))
                .limit(CLAIMS_OFFERED)
                .map(Entry::claim)
                .toList();
        if (claims.equals(end.claims)) {
            return;
        }
        Bidder.noteClaims(end, claims);
        int holder = claims.isEmpty() ? end.holder : claims.getFirst().getShard();
        if (holder == end.holder) {
            end.changed();
        } else {
            Lender.lend(end, holder, Custody.BESIDE);
        }
    }

    private boolean counts(Entry entry, LiveEnd end) {
        return !entry.isWatch
                || (end.free > end.reserved
                        && (entry.items == null || entry.items.verdict(end::changed) == NextItems.Verdict.ONE_PASSES));
    }
}
