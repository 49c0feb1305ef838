package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Cut;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Makes a coordinator's decisions known. A commit is sent only once it is logged, and is kept and sent again until every
 * fragment has logged it. An abort has no record: it is the answer for any round that is neither kept nor open.
 */
final class Decisions {
    /** From this level on, a copy may be all that there is of a share for longer than a commit takes. */
    static final int COPYING_LEVEL = 3;

    /** A participant's next leader gets them in one message, and logs them in one record. */
    private static final long MOST_COPY_BYTES = 16L << 20;

    private static final class Kept {
        final int prefix;

        /** Of the items that participants may have left out of their logs. */
        final long copyBytes;

        /** The routes to the fragments that have not acknowledged, by their shards. */
        final Map<Integer, List<Integer>> routes = new TreeMap<>();

        /** 0 if an earlier leader has decided it. */
        long epochMillis;

        boolean saved;

        /** Whether a whole period of repeats has passed since it was sent. */
        boolean old;

        Kept(Effect.Commit commit, long copyBytes) {
            this.copyBytes = copyBytes;
            prefix = commit.prefix();
            commit.routes().forEach(route -> routes.put(route.getLast(), route));
        }
    }

    private final Region region;
    private final Context context;
    private final Topology topology;
    private final Relay relay;
    private final EarlyVotes earlyVotes;
    private final BooleanSupplier roundComesSoon;
    private final SequencedMap<RoundId, Kept> kept = new LinkedHashMap<>();
    private final Chore repeat;
    private long copyBytes;

    Decisions(Region region, Topology topology, Relay relay, EarlyVotes earlyVotes, BooleanSupplier roundComesSoon) {
        this.earlyVotes = earlyVotes;
        this.region = region;
        this.topology = topology;
        this.relay = relay;
        this.roundComesSoon = roundComesSoon;
        this.context = region.context;
        this.repeat = new Chore(context.timers.afterMillis(200), this::repeat);
    }

    /** Whether participants may {@linkplain DeferredShares defer} another share. One that may not has them log and acknowledge all. */
    boolean hasRoomForCopies() {
        return copyBytes < MOST_COPY_BYTES && region.part.budget.isAmple() && context.host.level() >= COPYING_LEVEL;
    }

    /**
     * Whether the copies are at their limit only since their acknowledgements are on their way. Steps then wait for those. Shares that
     * were logged in full would slow the participants just when the stream is behind, and keep it so.
     */
    boolean awaitsRoomForCopies() {
        return copyBytes >= MOST_COPY_BYTES && !kept.firstEntry().getValue().old;
    }

    void announce(RoundId round, int prefix, List<List<Integer>> routes, long itemBytes) {
        if (prefix == 0 || routes.isEmpty()) {
            routes.forEach(route -> tell(round, route, 0));
        } else {
            Effect.Commit commit = new Effect.Commit(round, prefix, routes);
            region.part.write(commit);
            keep(commit, itemBytes);
            requireNonNull(kept.get(round)).epochMillis = region.part.timeOfDay.peek();
        }
    }

    void keep(Effect.Commit commit, long itemBytes) {
        Kept entry = new Kept(commit, itemBytes);
        countCopies(itemBytes);
        kept.put(commit.round(), entry);
        context.afterCommit(() -> {
            entry.saved = true;
            send(commit.round(), entry);
        });
        repeat.schedule();
    }

    boolean areAcknowledged() {
        return kept.isEmpty();
    }

    void acknowledge(RoundId round, int shard) {
        Kept entry = kept.get(round);
        if (entry != null && entry.routes.remove(shard) != null && entry.routes.isEmpty()) {
            planAgainIfAwaitingRoom();
            kept.remove(round);
            countCopies(-entry.copyBytes);
            region.part.write(new Effect.Settle(round));
        }
    }

    /** The answer waits for a commit, or a deposed leader could abort what its successor has decided. */
    void answer(RoundId round, List<Integer> route) {
        Kept entry = kept.get(round);
        int prefix = entry == null ? 0 : entry.prefix;
        context.afterCommit(() -> tell(round, route, prefix));
    }

    /**
     * Answers all that the neighbours could ask about earlier terms. It needs no commit, since the term began with one: no earlier leader
     * can decide anything more, and a later leader's rounds are not concerned.
     */
    void announceTakeover() {
        Chain self = region.part.self;
        RoundId termsFirst = new RoundId(region.id, self.shard(), self.term(), 0);
        region.own.fragment.cuts().stream().map(Cut::neighbour).distinct().forEach(neighbour -> {
            Messages.Notice.Builder notice =
                    Wire.notice(Messages.Notice.Kind.TAKEOVER, termsFirst, List.of(self.shard(), neighbour), 0);
            kept.forEach((round, entry) -> {
                if (entry.routes.containsKey(neighbour)) {
                    notice.addCommitsBuilder().setRound(Wire.round(round)).setPrefix(entry.prefix);
                }
            });
            relay.forward(notice.build());
        });
    }

    private void countCopies(long moreBytes) {
        if (moreBytes != 0) {
            copyBytes += moreBytes;
            region.part.account.of(Budget.Kind.KEPT_TAKES).add(moreBytes);
        }
    }

    private void planAgainIfAwaitingRoom() {
        if (awaitsRoomForCopies()) {
            region.schedule();
        }
    }

    private void repeat() {
        planAgainIfAwaitingRoom();
        kept.forEach((round, entry) -> {
            if (entry.old) {
                entry.routes.replaceAll((shard, route) -> Objects.requireNonNullElse(topology.routeTo(shard), route));
                send(round, entry);
            }
            entry.old = entry.saved;
        });
        if (!kept.isEmpty() && region.part.isAlive()) {
            repeat.schedule();
        }
    }

    private void send(RoundId round, Kept entry) {
        entry.routes.values().forEach(route -> tell(round, route, entry.prefix));
    }

    private void tell(RoundId round, List<Integer> route, int prefix) {
        Kept entry = kept.get(round);
        relay.send(
                Wire.notice(Messages.Notice.Kind.DECISION, round, route, prefix)
                        .setParticipantTerm(prefix == 0 ? earlyVotes.fenceOf(route.getLast()) : 0)
                        .setEpochMillis(entry == null ? 0 : entry.epochMillis)
                        .build(),
                roundComesSoon.getAsBoolean());
    }
}
