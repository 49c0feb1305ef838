package dev.tidelock.sim.raft;

import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges one group's promises by its messages. A broken one costs a record only after two more faults. */
final class Notary {
    private record Start(long nonce, Promise promise) {}

    private final Map<String, List<Promise>> keptByMaker = new HashMap<>();
    private final Set<Promise> known = new HashSet<>();
    private final Set<Promise> over = new HashSet<>();
    private final Map<Start, Set<String>> vouchers = new HashMap<>();

    void overhear(String from, String to, Message message) {
        switch (message) {
            case Message.Lodge lodge
            when known.add(lodge.promise()) -> keptBy(from).add(lodge.promise());
            case Message.Saved _ -> deals(from, to);
            case Message.Ballot ballot when ballot.granted() -> deals(from, to);
            case Message.Vouch vouch when over.contains(vouch.promise()) -> vouchesInVain(from, vouch);
            default -> {}
        }
    }

    private List<Promise> keptBy(String maker) {
        return keptByMaker.computeIfAbsent(maker, _ -> new ArrayList<>());
    }

    private void deals(String maker, String with) {
        keptBy(maker).removeIf(promise -> !promise.partner().equals(with) && over.add(promise));
    }

    private void vouchesInVain(String holder, Message.Vouch vouch) {
        Promise promise = vouch.promise();
        Set<String> holders = vouchers.computeIfAbsent(new Start(vouch.nonce(), promise), _ -> new HashSet<>());
        holders.add(holder);
        Invariant.PROMISES_ARE_KEPT.require(
                holders.size() < (promise.witness().isEmpty() ? 1 : 2), "all holders vouch for %s", promise);
    }
}
