package dev.tidelock.engine;

import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Phase 2 at a fragment below the decider. It tries its share of a run on its real state, holds and logs the longest
 * prefix that it can do, and then votes. From there on it is in doubt, and only the decider can release it.
 */
final class Voter {
    private static final class Share {
        final Effect.Prepare record;
        final List<Hold> holds = new ArrayList<>();

        /** Earlier rounds that hold some of the same ends. Their steps must be applied first. */
        final Set<RoundId> predecessors = new HashSet<>();

        boolean saved;

        /** Whether a whole period of asking has passed since it voted. */
        boolean old;

        /** Once the decision is known: the prefix, and the way back to the decider. */
        int prefix;

        @Nullable
        List<Integer> decisionRoute;

        Share(Effect.Prepare record) {
            this.record = record;
        }
    }

    private final Region region;
    private final Context context;
    private final Map<RoundId, Share> inDoubt = new LinkedHashMap<>();
    private final Chore ask;
    private int waitingForPredecessors;

    Voter(Region region) {
        this.region = region;
        this.context = region.context;
        this.ask = new Chore(context.timers.afterMillis(100), this::ask);
    }

    /** @param votesLast false if the round goes on to fragments below, whose votes will come through here later */
    void prepare(RoundId round, Messages.Share wanted, List<Messages.Item> items, boolean votesLast) {
        if (!region.part.store.isAboveMark(round)) {
            return;
        }
        Share share = new Share(new Effect.Prepare(round, List.copyOf(wanted.getRouteList()), new ArrayList<>()));
        int prefix = holdLongestPrefix(share, new Needs(region, round, items), Wire.needs(wanted));
        Runnable vote = () -> region.relay.send(
                Messages.Notice.Kind.VOTE, round, share.record.route().reversed(), prefix, !votesLast);
        if (share.holds.isEmpty()) {
            vote.run();
            return;
        }
        context.count(Counter.PREPARES);
        region.part.write(share.record);
        inDoubt.put(round, share);
        ask.schedule();
        context.afterCommit(() -> {
            share.saved = true;
            vote.run();
        });
    }

    /** Takes up the holds of a share that an earlier leader prepared. */
    void recover(Effect.Prepare record) {
        context.count(Counter.RECOVERED_PREPARES);
        Share share = new Share(record);
        share.saved = true;
        share.old = true;
        for (Effect.Held held : record.holds()) {
            Effect.Use use = held.use();
            OwnEnd end = region.part.end(use.end());
            Lane lane = held.reason() ? null : end.lane(use.lane());
            if (lane instanceof ClientLane client) {
                client.inherit(held.index(), use.fingerprint());
            }
            // A gap means that a round before this one was aborted, and so will this one be.
            end.broken |= lane != null && lane.cursor != held.index();
            Hold.Role role = held.reason() ? Hold.Role.REASON : Hold.Role.USE;
            acquire(
                    share,
                    new Hold(end, role, lane, held.index(), held.step(), use.step(), use.value(), use.refusal()));
        }
        inDoubt.put(record.round(), share);
        ask.schedule();
    }

    void decided(RoundId round, int prefix, List<Integer> routeBack) {
        Share share = inDoubt.get(round);
        if (share == null) {
            acknowledge(round, prefix, routeBack);
        } else if (share.decisionRoute == null) {
            share.prefix = prefix;
            share.decisionRoute = routeBack;
            if (!tryToResolve(share)) {
                context.count(Counter.COMMITS_OUT_OF_ORDER);
                waitingForPredecessors++;
            } else if (waitingForPredecessors > 0) {
                for (Share later : List.copyOf(inDoubt.values())) {
                    waitingForPredecessors -= tryToResolve(later) ? 1 : 0;
                }
            }
        } else {
            share.decisionRoute = routeBack;
        }
    }

    private int holdLongestPrefix(Share share, Needs needs, List<Messages.Need> wanted) {
        List<Hold> step = new ArrayList<>();
        for (int next = 0; next < wanted.size(); next++) {
            Messages.Need need = wanted.get(next);
            Hold hold = needs.meet(need);
            if (hold == null) {
                return need.getStep();
            }
            step.add(hold);
            // A step is judged whole, on the state before it.
            if (next + 1 == wanted.size() || wanted.get(next + 1).getStep() != need.getStep()) {
                for (Hold met : step) {
                    Effect.Use use = ((OwnEnd) met.end()).effect(met);
                    share.record
                            .holds()
                            .add(new Effect.Held(met.step(), met.index(), met.role() == Hold.Role.REASON, use));
                    acquire(share, met);
                }
                step.clear();
            }
        }
        return Round.WHOLE;
    }

    private static void acquire(Share share, Hold hold) {
        RoundId round = share.record.round();
        LiveEnd end = hold.end();
        if (end.isHeld() && end.lastRound != round.number()) {
            share.predecessors.add(round.sibling(end.lastRound));
        }
        share.holds.add(hold);
        end.acquire(hold, Chain.of(round), round.number());
    }

    private boolean tryToResolve(Share share) {
        List<Integer> routeBack = share.decisionRoute;
        if (routeBack == null
                || (share.prefix > 0 && share.predecessors.stream().anyMatch(inDoubt::containsKey))) {
            return false;
        }
        RoundId round = share.record.round();
        inDoubt.remove(round);
        region.part.write(new Effect.Resolve(round, share.prefix));
        for (int index = 0; index < share.holds.size(); index++) {
            Hold hold = share.holds.get(index);
            boolean happened = hold.step() < share.prefix;
            if (happened && hold.role() == Hold.Role.USE) {
                // The decider has saved the decision and this shard the share, so the answer can go at once.
                ((OwnEnd) hold.end())
                        .applied(hold, share.record.holds().get(index).use(), share.saved);
            }
            hold.end().release(hold, happened);
        }
        region.part.noteActivity();
        acknowledge(round, share.prefix, routeBack);
        return true;
    }

    private void acknowledge(RoundId round, int prefix, List<Integer> routeBack) {
        context.afterCommit(
                prefix != Round.WHOLE,
                () -> region.relay.send(Messages.Notice.Kind.ACKNOWLEDGEMENT, round, routeBack, prefix));
    }

    /** Asks along the way that the prepare came, and along the tree too if that now leads another way. */
    private void ask() {
        List<Integer> path = region.tree.path();
        inDoubt.forEach((round, share) -> {
            if (share.old && share.decisionRoute == null) {
                context.count(Counter.QUESTIONS);
                List<Integer> route = share.record.route();
                region.relay.send(Messages.Notice.Kind.QUESTION, round, route.reversed(), 0);
                int decider = path.indexOf(round.shard());
                if (decider >= 0 && !path.subList(decider, path.size()).equals(route)) {
                    region.relay.send(
                            Messages.Notice.Kind.QUESTION,
                            round,
                            path.subList(decider, path.size()).reversed(),
                            0);
                }
            }
            share.old = share.saved;
        });
        if (!inDoubt.isEmpty() && region.part.isAlive()) {
            ask.schedule();
        }
    }
}
