package dev.tidelock.sim.machine;

import dev.tidelock.replication.raft.Envelope;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Promise;
import dev.tidelock.replication.storage.MachineMemory;
import java.util.HashMap;
import java.util.Map;

/** What a machine remembers of its process, until it loses power. */
public final class Memory implements MachineMemory {
    private final Map<String, byte[]> groups = new HashMap<>();

    public void losePower() {
        groups.clear();
    }

    public boolean holds(Promise promise) {
        return groups.values().stream()
                .anyMatch(bytes -> Envelope.decode(bytes).message() instanceof Message.Lodge lodge
                        && lodge.promise().equals(promise));
    }

    @Override
    public byte[] recall(String groupId) {
        return groups.getOrDefault(groupId, new byte[0]);
    }

    @Override
    public void keep(String groupId, byte[] bytes) {
        groups.put(groupId, bytes);
    }

    @Override
    public void forget(String groupId) {
        groups.remove(groupId);
    }
}
