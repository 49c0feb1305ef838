package dev.tidelock.engine;

import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's fragment of a synchronous region, and the roles that it plays.
 *
 * <p>Phase 1 gives progress: {@link Tree}, {@link Offers}, {@link Subtree} and {@link Claims} bring what the fragments
 * can do together, and the {@link Planner} finds steps in it. Phase 2 alone gives safety: {@link Decider}, {@link
 * Voter}, {@link Commits} and {@link Relay}. A region that is not cut uses only its planner.
 */
final class Region {
    final LivePart part;
    final Context context;
    final int id;
    final boolean emptiesBuffers;
    final Piece own;
    final SavingPorts savingPorts;
    final Tree tree;
    final Subtree subtree;
    final Offers offers;
    final Claims claims;
    final Planner planner;
    final Decider decider;
    final EarlyVotes earlyVotes;
    final Commits commits;
    final Voter voter;
    final Relay relay;
    private final Chore run;
    private @Nullable View view;

    Region(LivePart part, Fragment fragment, SavingPorts savingPorts) {
        this.part = part;
        this.savingPorts = savingPorts;
        this.context = part.context;
        this.id = fragment.region();
        this.emptiesBuffers = fragment.ends().stream().anyMatch(end -> end.kind() == End.Kind.POP);
        this.own = new Piece(fragment, List.of(fragment.shard()), null);
        this.run = new Chore(context.firing::add, this::run);
        this.tree = new Tree(this, fragment);
        this.subtree = new Subtree(this);
        this.offers = new Offers(this);
        this.claims = new Claims(this);
        this.planner = new Planner(this);
        this.decider = new Decider(this);
        this.earlyVotes = new EarlyVotes(this);
        this.commits = new Commits(this);
        this.voter = new Voter(this);
        this.relay = new Relay(this);
    }

    View view() {
        if (view == null) {
            view = new View(context.self, subtree.pieces());
        }
        return view;
    }

    void dropView() {
        if (view != null) {
            view.discard();
            view = null;
        }
        schedule();
    }

    void wake(LiveEnd end) {
        if (view != null && end.viewIndex >= 0) {
            view.automaton.wake(end.viewIndex);
        }
        schedule();
    }

    void schedule() {
        run.schedule();
    }

    void send(int neighbour, Messages.Message.Builder message) {
        sendAlong(List.of(neighbour), message, Urgency.NOW);
    }

    void sendAlong(List<Integer> way, Messages.Message.Builder message, Urgency urgency) {
        context.links.sendAlong(
                way, message.setDeployment(part.deployment()).setRegion(id).build(), urgency);
    }

    void receive(int neighbour, Messages.Message message) {
        switch (message.getBodyCase()) {
            case STANDING -> tree.receive(neighbour, message.getStanding());
            case OFFER -> {
                if (tree.isChild(neighbour)) {
                    subtree.receive(neighbour, message.getOffer());
                }
            }
            case CLAIM -> {
                if (neighbour == tree.parent()) {
                    claims.receive(message.getClaim());
                }
            }
            case PREPARE -> relay.forward(message.getPrepare());
            case NOTICE -> relay.forward(message.getNotice());
            default -> throw new IllegalArgumentException("not a message for a region: " + message.getBodyCase());
        }
    }

    private void run() {
        decider.decideReadyRounds();
        if (part.isRunning() && !claims.isYielding() && planner.plan(view())) {
            schedule();
        }
    }
}
