package dev.tidelock.engine.port;

import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/** Those who watch one port's takes. */
public final class TakeWatchers {
    private final List<TakeWatcher> watchers = new ArrayList<>(0);
    private final String port;
    private boolean hadConfirmingClient;
    private long shortages;

    TakeWatchers(String port) {
        this.port = port;
    }

    public void add(TakeWatcher watcher) {
        watchers.add(watcher);
        if (hadConfirmingClient) {
            watcher.noteConfirmingClient(port);
        }
    }

    /** Under this leader. */
    public boolean hadConfirmingClient() {
        return hadConfirmingClient;
    }

    /** How often a step has left no take waiting, under this leader. */
    public long shortages() {
        return shortages;
    }

    void noteShortage() {
        shortages++;
    }

    void noteConfirmingClient() {
        if (!hadConfirmingClient) {
            hadConfirmingClient = true;
            watchers.forEach(watcher -> watcher.noteConfirmingClient(port));
        }
    }

    /** Takes from {@code firstSeq} on get the items, and are about to be settled. One that only an earlier leader knew tells nothing. */
    void noteTaken(ClientLane lane, long firstSeq, List<Value> items) {
        for (int place = 0; place < items.size(); place++) {
            List<PortSession> askers = lane.waiting.sessions(firstSeq + place);
            boolean confirms = askers.stream().anyMatch(PortSession::confirms);
            if (confirms) {
                noteConfirmingClient();
            }
            if (!askers.isEmpty()) {
                for (TakeWatcher watcher : watchers) {
                    watcher.noteTaken(port, items.get(place), confirms);
                }
            }
        }
    }

    boolean isEmpty() {
        return watchers.isEmpty();
    }
}
