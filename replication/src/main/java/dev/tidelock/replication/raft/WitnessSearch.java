package dev.tidelock.replication.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the best of a copy's {@linkplain Host#witnesses possible witnesses} that answers. Its own machine needs no asking. */
final class WitnessSearch {
    private final Raft raft;
    private final long patienceNanos;
    private final Map<String, Long> heardNanos = new HashMap<>();

    WitnessSearch(Raft raft, long patienceNanos) {
        this.raft = raft;
        this.patienceNanos = patienceNanos;
    }

    void heard(String server) {
        heardNanos.put(server, raft.host.nowNanos());
    }

    boolean answers(String server) {
        Long heard = heardNanos.get(server);
        return server.equals(raft.self) || (heard != null && raft.host.nowNanos() - heard <= patienceNanos);
    }

    /**
     * Calls those that would be better than the present witness, and returns the best of them that has answered lately.
     *
     * @param present empty if there is none
     */
    Optional<String> better(String partner, String present) {
        List<String> better = candidates(partner).stream()
                .takeWhile(server -> !server.equals(present))
                .toList();
        // A revocation asks nothing of one that holds no promise in force.
        better.stream()
                .filter(server -> !server.equals(raft.self))
                .forEach(server -> raft.host.send(server, new Message.Revoke(0)));
        return better.stream()
                .filter(this::answers)
                .filter(server -> present.isEmpty() || !server.equals(raft.self))
                .findFirst();
    }

    /** The own machine comes last. */
    private List<String> candidates(String partner) {
        List<String> others = raft.others();
        return others.stream()
                .filter(server -> !server.equals(partner))
                .limit(1)
                .flatMap(third -> raft.host.witnesses(partner, third).stream())
                .filter(server -> !others.contains(server))
                .sorted((one, other) -> Boolean.compare(one.equals(raft.self), other.equals(raft.self)))
                .toList();
    }
}
