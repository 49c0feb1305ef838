package dev.tidelock.cli.local;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.proxy.Network.Link;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Cuts and heals the links of a local cluster. Each method returns, once it is in force, all blocked links. */
public final class Partitions {
    private Partitions() {}

    /**
     * Adds a partition to those in force. A side lists server ids and sites.
     *
     * @param oneWay block only what the first side sends to the second
     */
    public static Set<Link> add(ClusterFolder folder, List<String> side, List<String> otherSide, boolean oneWay)
            throws IOException {
        try (var _ = folder.lock()) {
            Layout layout = proxiedLayout(folder);
            Set<Link> blocked = new HashSet<>(folder.blocked());
            for (String one : servers(layout, side)) {
                for (String other : servers(layout, otherSide)) {
                    if (one.equals(other)) {
                        throw Failure.badInput("the server " + one + " is on both sides of the partition");
                    }
                    blocked.add(new Link(one, other));
                    if (!oneWay) {
                        blocked.add(new Link(other, one));
                    }
                }
            }
            return apply(folder, layout, blocked);
        }
    }

    public static Set<Link> heal(ClusterFolder folder) throws IOException {
        try (var _ = folder.lock()) {
            return apply(folder, proxiedLayout(folder), Set.of());
        }
    }

    private static Set<Link> apply(ClusterFolder folder, Layout layout, Set<Link> blocked) throws IOException {
        Set<Link> before = folder.blocked();
        folder.saveBlocked(blocked);
        if (!Probe.reloadProxy(layout)) {
            folder.saveBlocked(before);
            throw Failure.unknown("the cluster's proxy does not answer. `tidelock up` starts it again.");
        }
        return blocked;
    }

    private static Layout proxiedLayout(ClusterFolder folder) {
        Layout layout = folder.layout();
        if (!layout.proxied()) {
            throw Failure.badInput("the cluster in " + folder.path() + " was started without --faults or --rtt, so its"
                    + " traffic cannot be cut. Run `tidelock down`, then `tidelock up --faults`.");
        }
        return layout;
    }

    private static Set<String> servers(Layout layout, List<String> side) {
        Set<String> ids = new LinkedHashSet<>();
        for (String name : side) {
            List<String> named = layout.indexes()
                    .filter(index -> name.equals(Layout.id(index)) || name.equals(layout.site(index)))
                    .mapToObj(Layout::id)
                    .toList();
            if (named.isEmpty()) {
                throw Failure.badInput("'%s' is neither a server (s1 to s%d) nor the site of one (%s)"
                        .formatted(name, layout.servers(), String.join(", ", layout.sites())));
            }
            ids.addAll(named);
        }
        return ids;
    }
}
