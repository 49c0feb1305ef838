package dev.tidelock.engine.negotiate;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Fragment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A fragment's place in its region's spanning tree. Each fragment tells its neighbours its path from the best root that
 * it knows, and adopts the best path that does not already pass through itself. So the tree mends itself around a lost
 * link, and each side of a partition grows its own.
 *
 * <p>The best path is the first in the order of a dictionary, which makes the tree a depth-first one: of two neighbours,
 * one is above the other. So every step has a fragment of its own that sees all of it, and needs no other to decide it.
 */
final class Tree {
    static final int NO_PARENT = -1;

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
    private List<Integer> higher = List.of();

    Tree(Negotiation negotiation, Fragment fragment) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.shard = fragment.shard();
        this.rootRank = fragment.rank();
        this.path = List.of(shard);
        this.tell = new Chore(region.context.reporting::add, this::tell);
        fragment.cuts().forEach(cut -> neighbours.add(cut.neighbour()));
    }

    Set<Integer> neighbours() {
        return neighbours;
    }

    /** Shards from the root to this one. */
    List<Integer> path() {
        return path;
    }

    int parent() {
        return parentIn(path);
    }

    /** The neighbours above the parent that can be heard. */
    List<Integer> higherNeighbours() {
        return higher;
    }

    boolean isBelow(int neighbour) {
        Messages.Standing standing = standings.get(neighbour);
        return standing != null && standing.getPathList().contains(shard);
    }

    boolean isChild(int neighbour) {
        Messages.Standing standing = standings.get(neighbour);
        return standing != null && parentIn(standing.getPathList()) == shard;
    }

    void greet(int neighbour) {
        if (neighbours.contains(neighbour)) {
            untold.add(neighbour);
            tell.schedule();
        }
    }

    void receive(int neighbour, Messages.Standing standing) {
        standings.put(neighbour, standing);
        if (standing.getAsks()) {
            greet(neighbour);
        }
        reconsider(neighbour);
    }

    void lose(int neighbour) {
        if (standings.remove(neighbour) != null) {
            reconsider(neighbour);
        }
    }

    /** Sends what the neighbours have not been told. A parent must know of its child before that child offers. */
    void tell() {
        for (int neighbour : untold) {
            Messages.Standing.Builder standing = Messages.Standing.newBuilder()
                    .setRootRank(rootRank)
                    .addAllPath(path)
                    .setAsks(!standings.containsKey(neighbour));
            region.send(neighbour, Messages.Message.newBuilder().setStanding(standing));
        }
        untold.clear();
    }

    private void reconsider(int changedNeighbour) {
        if (!isBelow(changedNeighbour)) {
            negotiation.subtree.forget(changedNeighbour);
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
        if (!bestPath.equals(path)) {
            boolean newParent = parentIn(bestPath) != parent();
            List<Integer> oldPath = path;
            path = bestPath;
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
        if (!before.containsAll(higher)) {
            negotiation.offers.restart();
        }
    }

    private static int parentIn(List<Integer> path) {
        return path.size() < 2 ? NO_PARENT : path.get(path.size() - 2);
    }
}
