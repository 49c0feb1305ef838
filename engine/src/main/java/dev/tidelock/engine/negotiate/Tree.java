package dev.tidelock.engine.negotiate;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Greeting;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Fragment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A fragment's place in its region's spanning tree. Each fragment tells its neighbours its path from the best root that
 * it knows, and adopts the best path that does not already pass through itself. So the tree mends itself around a lost
 * link, and each side of a partition grows its own.
 *
 * <p>The best path is the first in the order of a dictionary, which makes the tree a depth-first one: of two neighbours,
 * one is above the other. So every step has a fragment of its own that sees all of it, and needs no other to decide it.
 */
final class Tree implements Overlay {
    private static final int NO_PARENT = -1;

    private static final Comparator<Iterable<Integer>> AS_IN_A_DICTIONARY =
            Comparators.lexicographical(Comparator.<Integer>naturalOrder());

    private final Negotiation negotiation;
    private final Region region;
    private final int shard;
    private final Set<Integer> neighbours = new TreeSet<>();
    private final Map<Integer, Messages.Standing> standings = new TreeMap<>();
    private final Set<Integer> untold = new TreeSet<>();
    private final Chore tell;
    private int rootRank;
    private List<Integer> path;

    /** A root's new leader may be back before anybody has missed it. Those below must still ask it about their rounds. */
    private long rootTerm;

    private final Shortcuts shortcuts;

    /** The neighbours above the parent that can be heard. */
    private List<Integer> higher = List.of();

    /** The parent, and those. */
    private List<Integer> listeners = List.of();

    Tree(Negotiation negotiation, Fragment fragment) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.shortcuts = new Shortcuts(negotiation);
        this.shard = fragment.shard();
        this.rootRank = fragment.rank();
        this.path = List.of(shard);
        this.rootTerm = region.part.self.term();
        this.tell = new Chore(region.context.reporting::add, this::tell);
        fragment.cuts().forEach(cut -> neighbours.add(cut.neighbour()));
    }

    @Override
    public Set<Integer> neighbours() {
        return neighbours;
    }

    @Override
    public List<Integer> path() {
        return path;
    }

    private int parent() {
        return parentIn(path);
    }

    @Override
    public Collection<Integer> listeners() {
        return listeners;
    }

    @Override
    public boolean passesOn(Piece piece) {
        return parent() != NO_PARENT;
    }

    @Override
    public void send(Messages.Offer.Builder offer, Urgency urgency) {
        tell();
        region.sendAlong(List.of(parent()), Messages.Message.newBuilder().setOffer(offer), urgency);
        shortcuts.send(higher, offer, urgency);
    }

    @Override
    public boolean expects(int shard) {
        return true;
    }

    /** A child's mirror, unless a shortcut offers the same fragment by a shorter route. */
    @Override
    public void choose(Map<Integer, Map<Integer, Piece>> offered, Map<Integer, Piece> chosen) {
        offered.forEach((neighbour, pieces) -> {
            if (isChild(neighbour)) {
                pieces.forEach(chosen::putIfAbsent);
            }
        });
        offered.forEach((neighbour, pieces) -> {
            if (!isChild(neighbour)) {
                pieces.forEach((far, shortcut) -> chosen.computeIfPresent(
                        far, (_, known) -> shortcut.route.size() < known.route.size() ? shortcut : known));
            }
        });
    }

    /** Those that are below this fragment. */
    @Override
    public boolean listensTo(int neighbour) {
        Messages.Standing standing = standings.get(neighbour);
        return standing != null && standing.getPathList().contains(shard);
    }

    private boolean isChild(int neighbour) {
        Messages.Standing standing = standings.get(neighbour);
        return standing != null && parentIn(standing.getPathList()) == shard;
    }

    @Override
    public void greet(int neighbour) {
        if (neighbours.contains(neighbour)) {
            untold.add(neighbour);
            tell.schedule();
        }
    }

    @Override
    public void receive(int neighbour, Messages.Standing standing) {
        standings.put(neighbour, standing);
        if (standing.getAsks()) {
            greet(neighbour);
        }
        reconsider(neighbour);
    }

    @Override
    public void lose(int neighbour) {
        if (standings.remove(neighbour) != null) {
            reconsider(neighbour);
        }
    }

    /** Sends what the neighbours have not been told. A parent must know of its child before that child offers. */
    private void tell() {
        for (int neighbour : untold) {
            Messages.Standing.Builder standing = Messages.Standing.newBuilder()
                    .setRootRank(rootRank)
                    .setRootTerm(region.context.host.level() >= Greeting.LEVEL ? rootTerm : 0)
                    .addAllPath(path)
                    .setAsks(!standings.containsKey(neighbour));
            region.send(neighbour, Messages.Message.newBuilder().setStanding(standing));
        }
        untold.clear();
    }

    private void reconsider(int changedNeighbour) {
        if (!listensTo(changedNeighbour)) {
            negotiation.mirrors.forget(changedNeighbour);
        }
        int ownRank = region.own.fragment.rank();
        Optional<Messages.Standing> best = standings.values().stream()
                .filter(standing -> standing.getRootRank() < ownRank
                        && !standing.getPathList().contains(shard))
                .min(Comparator.comparingInt(Messages.Standing::getRootRank)
                        .thenComparing(
                                standing -> Iterables.concat(standing.getPathList(), List.of(shard)),
                                AS_IN_A_DICTIONARY));
        List<Integer> bestPath =
                new ArrayList<>(best.map(Messages.Standing::getPathList).orElse(List.of()));
        bestPath.add(shard);
        long bestTerm = best.map(Messages.Standing::getRootTerm).orElse(region.part.self.term());
        if (!bestPath.equals(path) || bestTerm != rootTerm) {
            boolean newParent = parentIn(bestPath) != parent();
            List<Integer> oldPath = path;
            path = bestPath;
            rootTerm = bestTerm;
            rootRank = best.map(Messages.Standing::getRootRank).orElse(ownRank);
            neighbours.forEach(this::greet);
            negotiation.commit.noteNewWay();
            negotiation.offers.noteNewPath();
            negotiation.noteNewPath(oldPath);
            if (newParent) {
                region.context.count(Counter.TREE_CHANGES);
                negotiation.offers.restart();
            }
        }
        List<Integer> before = higher;
        higher = path.subList(0, Math.max(0, path.size() - 2)).stream()
                .filter(standings::containsKey)
                .toList();
        listeners = parent() == NO_PARENT
                ? List.of()
                : Stream.concat(Stream.of(parent()), higher.stream()).toList();
        if (!before.containsAll(higher)) {
            negotiation.offers.restart();
        }
    }

    private static int parentIn(List<Integer> path) {
        return path.size() < 2 ? NO_PARENT : path.get(path.size() - 2);
    }
}
