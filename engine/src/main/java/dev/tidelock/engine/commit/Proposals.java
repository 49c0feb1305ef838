package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Lets a coordinator commit beside its participants. It logs its own share of a round as a <i>proposal</i> while they log
 * theirs. Once all are saved and whole, any later leader would commit the round, by {@link ProposalRecovery}, so the decision
 * may be told before it is logged.
 *
 * <p>Until it has told anyone, the leader may retract a proposal. The round then ends like any other, by a logged commit. Every
 * record must leave only proposals that could be committed as they stand, so a retraction joins the record of its cause.
 */
final class Proposals {
    private static final class Proposal {
        final List<Hold> holds = new ArrayList<>();
        final List<Effect.SavedHold> saved = new ArrayList<>();
        boolean isSaved;
    }

    private final Region region;
    private final Context context;
    private final Runnable onSaved;
    private final SequencedMap<Round, Proposal> standing = new LinkedHashMap<>();
    private final Set<Lane> promisedLanes = new LinkedHashSet<>();

    /** Rounds of which the log has a proposal, or may yet get one. Oldest first. */
    private final SequencedSet<RoundId> proposable = new LinkedHashSet<>();

    Proposals(Region region, Runnable onSaved) {
        this.region = region;
        this.context = region.context;
        this.onSaved = onSaved;
    }

    /** Returns the oldest round that a later leader might ask about. */
    RoundId admit(RoundId round) {
        proposable.add(round);
        return proposable.getFirst();
    }

    /** To be called once the round's end is written. */
    void dismiss(RoundId round) {
        if (proposable.contains(round)) {
            context.afterCommit(false, () -> proposable.remove(round));
        }
    }

    boolean contains(Round round) {
        return standing.containsKey(round);
    }

    boolean awaitsLog(Round round) {
        Proposal proposal = standing.get(round);
        return proposal != null && !proposal.isSaved;
    }

    void proposeIfReady(Round round) {
        if (round.prefix < Round.WHOLE
                || round.overdue
                || contains(round)
                || !proposable.contains(round.id)
                || context.journal.isFull()
                || !round.predecessors.stream().allMatch(other -> other.decided ? !other.isCutShort() : contains(other))
                || !round.room.entrySet().stream().allMatch(need -> hasRoom(round, need.getKey(), need.getValue()))) {
            return;
        }
        Proposal proposal = new Proposal();
        for (Hold hold : round.holds) {
            if (hold.end() instanceof OwnEnd end) {
                Hold own = hold.role() == Hold.Role.ROOM ? promise(hold) : hold;
                proposal.holds.add(own);
                proposal.saved.add(
                        new Effect.SavedHold(own.step(), own.index(), own.role() == Hold.Role.REASON, end.effect(own)));
            }
        }
        List<Long> after = round.predecessors.stream()
                .filter(other -> !other.decided)
                .map(other -> other.id.number())
                .toList();
        region.part.write(new Effect.Propose(round.id, round.routes(), after, proposal.saved));
        standing.put(round, proposal);
        round.wasProposed = true;
        context.afterCommit(() -> {
            proposal.isSaved = true;
            onSaved.run();
        });
    }

    /** Applies the coordinator's own share. Which take gets an item is settled only now, so its answer waits for the log. */
    void commit(Round round) {
        context.count(Counter.PARALLEL_COMMITS);
        Proposal proposal = requireNonNull(standing.remove(round));
        List<Hold> uses = new ArrayList<>(proposal.holds.size());
        for (Hold hold : proposal.holds) {
            unpromise(hold);
            uses.add(hold.role() == Hold.Role.ROOM ? ((OwnEnd) hold.end()).bind(hold) : hold);
        }
        region.part.write(new Effect.Resolve(round.id, Round.WHOLE));
        for (int index = 0; index < uses.size(); index++) {
            Hold use = uses.get(index);
            if (use.role() == Hold.Role.USE) {
                boolean durable = proposal.holds.get(index).role() == Hold.Role.USE;
                ((OwnEnd) use.end()).applied(use, proposal.saved.get(index).use(), durable);
            }
        }
    }

    /** Retracts the round's proposal, if it has one, and those that depend on it. */
    void retract(Round round) {
        if (!contains(round)) {
            return;
        }
        Set<Round> retracted = new LinkedHashSet<>(List.of(round));
        for (Round later : standing.keySet()) {
            if (later.predecessors.stream().anyMatch(retracted::contains)) {
                retracted.add(later);
            }
        }
        for (Round each : retracted) {
            context.count(Counter.RETRACTED_PROPOSALS);
            requireNonNull(standing.remove(each)).holds.forEach(this::unpromise);
            region.part.write(new Effect.Resolve(each.id, 0));
        }
    }

    /** Retracts the latest proposals that count on takes or places which have gone. */
    void checkRoom() {
        if (promisedLanes.stream().anyMatch(Lane::isOverpromised)) {
            for (Map.Entry<Round, Proposal> entry :
                    List.copyOf(standing.reversed().entrySet())) {
                if (entry.getValue().holds.stream()
                        .anyMatch(hold -> hold.role() == Hold.Role.ROOM
                                && requireNonNull(hold.lane()).isOverpromised())) {
                    retract(entry.getKey());
                }
            }
        }
    }

    private boolean hasRoom(Round round, OwnEnd sink, int places) {
        long promised = 0;
        for (Lane lane : promisedLanes) {
            promised += lane.end == sink ? lane.promised : 0;
        }
        return sink.hasRoomFor(round.id) && sink.free - promised >= places;
    }

    private Hold promise(Hold room) {
        Lane lane = requireNonNull(Lane.leastPromised(room.end().first()));
        if (lane.promised++ == 0) {
            promisedLanes.add(lane);
        }
        return new Hold(room.end(), Hold.Role.ROOM, lane, 0, room.step(), room.stepId(), room.value(), null);
    }

    private void unpromise(Hold hold) {
        if (hold.role() == Hold.Role.ROOM && --requireNonNull(hold.lane()).promised == 0) {
            promisedLanes.remove(hold.lane());
        }
    }
}
