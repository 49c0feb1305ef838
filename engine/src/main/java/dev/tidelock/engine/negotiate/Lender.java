package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.NextItems;
import dev.tidelock.engine.end.NextItems.Verdict;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.proto.Messages.Loans.Want;
import dev.tidelock.engine.turn.Counter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Names the holder of each of a fragment's own ends: the highest fragment that wants it, or else this one. A loan stands until it is
 * returned, a higher fragment wants the end, or its holder is no longer above this fragment. The holder is not asked, so one that
 * is far or silent delays nobody. What it has sent meanwhile is refused. Loans are not logged, since phase 2 checks every share.
 */
final class Lender {
    /**
     * @param items for a watch that only some items end
     * @param sifted the digest of items that the watcher has found not to
     */
    private record Interest(Want want, @Nullable NextItems items, long sifted) {
        static final Interest ASK = new Interest(Want.ASK, null, 0);

        Verdict verdict(LiveEnd end, Runnable judged) {
            if (want != Want.ASK && end.free <= end.reserved) {
                return Verdict.NONE_PASSES;
            }
            if (want == Want.ASK || items == null) {
                return Verdict.ONE_PASSES;
            }
            return end.digest() == sifted ? Verdict.NONE_PASSES : items.verdict(judged);
        }
    }

    private final Negotiation negotiation;
    private final Region region;
    private final int home;

    /** By end, then by the fragment that wants it. */
    private final Map<LiveEnd, Map<Integer, Interest>> interests = new HashMap<>(0);

    private final Set<LiveEnd> unreviewed = new LinkedHashSet<>(0);

    private final Siftings siftings = new Siftings();

    /** By end, the watches for which its items are being judged. */
    private final SetMultimap<LiveEnd, NextItems> pending = HashMultimap.create(0, 1);

    Lender(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.home = region.own.shard();
    }

    /** A new leader does not know who wants its ends, so the root has them first, and returns what it does not need. */
    void lendAllToRoot() {
        int root = negotiation.path().getFirst();
        if (root != home) {
            region.own.offeredEnds().forEach(end -> note(end, root, Interest.ASK));
        }
    }

    void noteNewPath() {
        unreviewed.addAll(region.own.offeredEnds());
    }

    /** The ends that a fragment holds, has asked for or watches. */
    Set<LiveEnd> wantedBy(int borrower) {
        return region.own.offeredEnds().stream()
                .filter(end -> end.holder == borrower
                        || interests.getOrDefault(end, Map.of()).containsKey(borrower))
                .collect(Collectors.toSet());
    }

    /** The end may have got what a fragment watches for. */
    void noteChange(LiveEnd end) {
        if (!interests.isEmpty() && end.holder != negotiation.path().getFirst() && interests.containsKey(end)) {
            unreviewed.add(end);
        }
    }

    boolean isJudging() {
        return !pending.isEmpty();
    }

    /** Whether the lane's next item may yet turn out to be what a higher fragment watches for. */
    boolean awaitsVerdict(Lane lane) {
        return pending.containsKey(lane.end)
                && pending.get(lane.end).stream().anyMatch(items -> items.isUnjudged(lane.item(lane.cursor)));
    }

    private void noteJudged(LiveEnd end) {
        unreviewed.add(end);
        region.schedule();
    }

    void receive(int borrower, Messages.Loans loans) {
        if (loans.getSenderTerm() > 0) {
            negotiation.forward(Messages.Loans.newBuilder()
                    .addAllRoute(loans.getRouteList().reversed())
                    .setSenderTerm(loans.getSenderTerm())
                    .setSentNanos(loans.getSentNanos())
                    .setEcho(true)
                    .build());
        }
        for (Messages.Loans.Verdict verdict : loans.getVerdictsList()) {
            Lane lane = region.own.offeredEnds().get(verdict.getEnd()).lane(verdict.getLane());
            if (lane != null && !isRevoked(lane.end, borrower)) {
                lane.dismiss(verdict.getLimit());
            }
        }
        for (Messages.Loans.Wish wish : loans.getWishesList()) {
            LiveEnd end = region.own.offeredEnds().get(wish.getEnd());
            // A wish that has crossed the loan on its way has been met.
            if (end.holder == borrower && end.loan != wish.getReturned()) {
                continue;
            }
            if (wish.getWithdraws()) {
                forget(end, borrower);
            }
            if (wish.getWant() != Want.NOTHING) {
                NextItems items = siftings.of(end, wish.getSieve());
                note(end, borrower, new Interest(wish.getWant(), items, wish.getSifted()));
            }
            if (end.holder == borrower) {
                lend(end, highestInterest(end));
            }
        }
        review();
    }

    /** To be called before steps are planned, and before offers are made. */
    void review() {
        if (!unreviewed.isEmpty()) {
            List.copyOf(unreviewed).forEach(this::review);
            unreviewed.clear();
        }
    }

    /** A holder that loses the end may never have heard that it had it, so its ask stands. */
    private void review(LiveEnd end) {
        int highest = highestInterest(end);
        if (isAbove(highest, end.holder) || !negotiation.path().contains(end.holder)) {
            if (end.holder != home) {
                region.context.count(Counter.REVOKED_LOANS);
                note(end, end.holder, Interest.ASK);
            }
            lend(end, highest);
        }
    }

    /** Whether the end has gone to a higher fragment, of which that one may not have heard. */
    boolean isRevoked(LiveEnd end, int borrower) {
        return end.holder != borrower && isAbove(end.holder, borrower);
    }

    private boolean isAbove(int shard, int other) {
        int depth = negotiation.path().indexOf(shard);
        return depth >= 0 && depth < negotiation.path().indexOf(other);
    }

    private void note(LiveEnd end, int borrower, Interest interest) {
        interests
                .computeIfAbsent(end, _ -> new HashMap<>(2))
                .merge(borrower, interest, (known, added) -> known.want.compareTo(added.want) > 0 ? known : added);
        unreviewed.add(end);
    }

    private void forget(LiveEnd end, int borrower) {
        Map<Integer, Interest> known = interests.get(end);
        if (known != null && known.remove(borrower) != null && known.isEmpty()) {
            interests.remove(end);
        }
    }

    private int highestInterest(LiveEnd end) {
        Map<Integer, Interest> known = interests.getOrDefault(end, Map.of());
        if (!pending.removeAll(end).isEmpty()) {
            negotiation.wake(end);
        }
        for (int shard : negotiation.path()) {
            Interest interest = known.get(shard);
            Verdict verdict = interest == null ? Verdict.NONE_PASSES : interest.verdict(end, () -> noteJudged(end));
            if (verdict == Verdict.ONE_PASSES) {
                return shard;
            }
            if (verdict == Verdict.PENDING) {
                pending.put(end, requireNonNull(requireNonNull(interest).items()));
            }
        }
        return home;
    }

    private void lend(LiveEnd end, int holder) {
        forget(end, holder);
        lend(end, holder, Custody.ABOVE);
    }

    /** @param away where the holder is, unless it is the end's home */
    static void lend(LiveEnd end, int holder, Custody away) {
        end.region.context.count(Counter.LOANS);
        end.holder = holder;
        end.loan++;
        end.custody = holder == end.piece.shard() ? Custody.HERE : away;
        end.loanUnreported = true;
        end.changed();
        end.region.part.noteActivity();
    }
}
