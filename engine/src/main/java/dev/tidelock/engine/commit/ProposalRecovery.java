package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Ends the {@link Proposals} that an earlier leader left in the log. That leader may have told anyone that such a round is
 * committed, so it is committed if every participant has endorsed it, and aborted if one never will.
 */
final class ProposalRecovery {
    private static final class Inherited {
        final Effect.Propose record;

        /** They only keep other steps away, since a take's seq depends on which rounds commit. */
        final List<Hold> holds = new ArrayList<>();

        /** The routes to the participants that have not answered, by their shards. */
        final Map<Integer, List<Integer>> unanswered = new TreeMap<>();

        boolean refused;

        Inherited(Effect.Propose record) {
            this.record = record;
            record.routes().forEach(route -> unanswered.put(route.getLast(), route));
        }
    }

    private final Region region;
    private final Topology topology;
    private final Relay relay;
    private final Decisions decisions;
    private final Proposals proposals;
    private final Map<RoundId, Inherited> inDoubt = new LinkedHashMap<>(0);
    private final Chore askAgain;
    private final Chore askNow;

    ProposalRecovery(Region region, Topology topology, Relay relay, Decisions decisions, Proposals proposals) {
        this.region = region;
        this.topology = topology;
        this.relay = relay;
        this.decisions = decisions;
        this.proposals = proposals;
        this.askAgain = new Chore(region.context.timers.afterMillis(100), this::ask);
        this.askNow = new Chore(region.context.reporting::add, this::ask);
    }

    boolean isOver() {
        return inDoubt.isEmpty();
    }

    boolean contains(RoundId round) {
        return inDoubt.containsKey(round);
    }

    void add(Effect.Propose record) {
        region.context.count(Counter.RECOVERED_PROPOSALS);
        Inherited proposal = new Inherited(record);
        for (Effect.SavedHold held : record.holds()) {
            Effect.Use use = held.use();
            OwnEnd end = region.storedEnd(use.end());
            Hold.Role role = held.reason() ? Hold.Role.REASON : Hold.Role.ROOM;
            Lane lane = held.reason() ? null : end.lane(use.lane());
            Hold hold = new Hold(end, role, lane, 0, held.step(), use.step(), use.value(), use.refusal());
            if (lane instanceof ClientLane client) {
                client.addDoubt();
            }
            proposal.holds.add(hold);
            end.acquire(hold, Chain.of(record.round()), record.round().number());
        }
        inDoubt.put(record.round(), proposal);
        proposals.admit(record.round());
        noteNewWay();
    }

    void noteNewWay() {
        if (!isOver()) {
            askNow.schedule();
        }
    }

    void answered(RoundId round, int participant, boolean endorsed) {
        Inherited answered = inDoubt.get(round);
        if (answered == null || answered.unanswered.remove(participant) == null) {
            return;
        }
        answered.refused |= !endorsed;
        // In the log's order, so that one pass carries an abort through all that depend on it, and into one record.
        Set<RoundId> aborted = new HashSet<>();
        for (Inherited proposal : List.copyOf(inDoubt.values())) {
            RoundId id = proposal.record.round();
            List<RoundId> after =
                    proposal.record.after().stream().map(id::sibling).toList();
            if (proposal.refused || after.stream().anyMatch(aborted::contains)) {
                aborted.add(id);
                region.part.write(new Effect.Resolve(id, 0));
                end(proposal, 0);
            } else if (proposal.unanswered.isEmpty() && after.stream().noneMatch(inDoubt::containsKey)) {
                apply(proposal);
                end(proposal, Round.WHOLE);
            }
        }
    }

    private void apply(Inherited proposal) {
        List<Effect.SavedHold> saved = proposal.record.holds();
        List<Hold> uses = new ArrayList<>();
        for (int index = 0; index < saved.size(); index++) {
            Hold hold = proposal.holds.get(index);
            if (hold.lane() instanceof ClientLane client) {
                client.rejectOtherValue(client.cursor, saved.get(index).use().fingerprint());
            }
            uses.add(hold.role() == Hold.Role.REASON ? hold : ((OwnEnd) hold.end()).bind(hold));
        }
        region.part.write(new Effect.Resolve(proposal.record.round(), Round.WHOLE));
        for (int index = 0; index < saved.size(); index++) {
            Hold use = uses.get(index);
            if (use.role() == Hold.Role.USE) {
                ((OwnEnd) use.end()).applied(use, saved.get(index).use(), false);
            }
        }
    }

    private void end(Inherited proposal, int prefix) {
        RoundId round = proposal.record.round();
        inDoubt.remove(round);
        for (Hold hold : proposal.holds) {
            hold.end().release(hold, true);
            if (hold.lane() instanceof ClientLane client) {
                client.removeDoubt();
            }
        }
        region.part.noteActivity();
        decisions.announce(
                round,
                prefix,
                proposal.record.routes().stream().map(topology::currentRoute).toList(),
                false);
        proposals.dismiss(round);
    }

    private void ask() {
        inDoubt.forEach((round, proposal) -> proposal.unanswered.values().forEach(route -> {
            List<Integer> current = topology.currentRoute(route);
            inquire(round, route);
            if (!current.equals(route)) {
                inquire(round, current);
            }
        }));
        if (!isOver() && region.part.isAlive()) {
            askAgain.schedule();
        }
    }

    private void inquire(RoundId round, List<Integer> route) {
        relay.forward(Wire.notice(Messages.Notice.Kind.INQUIRY, round, route, 0).build());
    }
}
