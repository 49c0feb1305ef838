package dev.tidelock.client;

import com.google.common.primitives.Longs;
import dev.tidelock.client.proto.Opened;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides when a {@link Link} asks a server to relay its stream, and when it goes back to the leader. Owned by the
 * connection's loop.
 *
 * <p>It asks once a leader that a redirect named has failed to answer, or if the last stream was not direct. So an ordinary failover relays nothing.
 */
final class Detour {
    private static final String ANY_LEADER = "*";

    /** The first dials of the leader are this close, so that one which this client could reach never seems hidden from clients. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The most between two dials of the leader. */
    private static final long REDIAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Servers servers;

    /** The latest address that answered. */
    private String gateway = "";

    /** The leader that a redirect of this search has named. */
    private String named = "";

    private String unreachable = "";

    /** Whether the latest stream opened at another address than its leader's own. */
    private boolean indirect;

    private String relayedTo = "";
    private long openedNanos;
    private long returnAtNanos;

    Detour(Servers servers) {
        this.servers = servers;
    }

    /** The leader of the latest stream, if that was relayed; otherwise empty. */
    String relayedTo() {
        return relayedTo;
    }

    /** For an opening there. Behind a load balancer, a search that first tried the leader would take seconds. */
    String unreachableLeader(String address) {
        return indirect && gateways().contains(address) ? ANY_LEADER : unreachable;
    }

    /** Whether a search should ask the {@link #gateways} too, since the copies' own addresses may lead nowhere. */
    boolean isNeeded() {
        return indirect || !unreachable.isEmpty();
    }

    /** Whether no copy is in reach but by the gateway, so that only a new connection there can lead to another server. */
    boolean isOnlyWay(List<String> copies) {
        return indirect && copies.stream().noneMatch(copy -> !copy.equals(gateway) && servers.isConnected(copy));
    }

    /** One that has failed is still asked, beside another, since a load balancer outlives the server behind it. */
    List<String> gateways() {
        Stream<String> other = servers.options().addresses().stream()
                .filter(given -> servers.isTroubled(gateway) && !servers.isTroubled(given))
                .limit(1);
        return Stream.concat(Stream.of(gateway), other).toList();
    }

    /** Returns whether that leader is not worth waiting for. */
    boolean redirected(String address, String leader) {
        gateway = address;
        named = leader;
        unreachable = unreachable.equals(leader) ? unreachable : "";
        return !leader.isEmpty()
                && ((indirect && !servers.isConnected(leader))
                        || servers.relayedTo.containsKey(leader)
                        || !servers.mayDial(leader, System.nanoTime()));
    }

    /** That address does not answer. Returns whether that is a new reason to ask for a relay. */
    boolean missed(String address) {
        if (!address.equals(named) || address.equals(unreachable)) {
            return false;
        }
        unreachable = address;
        return true;
    }

    void searchEnded() {
        named = "";
        unreachable = "";
    }

    void opened(String address, Opened opened) {
        gateway = address;
        String leader = opened.getLeader();
        indirect = !leader.isEmpty() && !leader.equals(address);
        relayedTo = opened.getRelayed() ? leader : "";
        openedNanos = System.nanoTime();
        returnAtNanos = openedNanos;
        if (opened.getRelayed()) {
            servers.relayedTo.merge(leader, openedNanos, (due, now) -> Math.min(due, now + RETRY_NANOS));
        } else {
            servers.relayedTo.remove(address);
        }
    }

    /** For each response. It keeps dialling a relayed stream's leader, and returns whether to ask that one itself now. */
    boolean tryReturn() {
        if (relayedTo.isEmpty()) {
            return false;
        }
        long now = System.nanoTime();
        if (servers.isConnected(relayedTo) && now - returnAtNanos >= 0) {
            returnAtNanos = now + RETRY_NANOS;
            return true;
        }
        if (now - servers.relayedTo.getOrDefault(relayedTo, now) >= 0) {
            servers.relayedTo.put(
                    relayedTo, now + Longs.constrainToRange(now - openedNanos, RETRY_NANOS, REDIAL_NANOS));
            servers.connectAhead(relayedTo);
        }
        return false;
    }
}
