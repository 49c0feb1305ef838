package dev.tidelock.verify;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Filters;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.search.Client;
import dev.tidelock.verify.search.Item;
import dev.tidelock.verify.search.Op;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Feeds a recording to a {@link LiveChecker}. That names the common faults at any size, where a search could only say
 * that it is stuck, and might not finish.
 */
final class Replay {
    private static final int CLIENTS_LIMIT = 4096;

    private final Recording recording;
    private final LiveChecker checker;
    private final Filters filters;
    private final Map<Item.Ledger, Long> ids = new HashMap<>();
    private final Set<Item.Ledger> tokens = new HashSet<>();

    private Replay(Recording recording) {
        this.recording = recording;
        checker = new LiveChecker(recording.name, recording.wiring.connector());
        filters = new Filters(recording.wiring);
        for (int channel = 0; channel < recording.wiring.channelCount(); channel++) {
            if (recording.wiring.primitive(channel) instanceof Primitive.Fifo fifo) {
                fifo.initial()
                        .forEach(token -> tokens.add(recording.items.of(token).ledger()));
            }
        }
    }

    /**
     * Returns a checker that has seen the recording, if every item can be told by its value, and the filters surely judge it.
     *
     * @param drained whether takes that were still waiting at the end are known to have got nothing
     */
    static Optional<LiveChecker> of(Recording recording, boolean drained) {
        List<Client> clients = recording.clients();
        if (clients.size() > CLIENTS_LIMIT || recording.wiring.has(Values::makes)) {
            return Optional.empty();
        }
        Replay replay = new Replay(recording);
        for (int number = 0; number < clients.size(); number++) {
            if (clients.get(number).puts && !replay.addWriter(clients.get(number), number)) {
                return Optional.empty();
            }
        }
        clients.stream().filter(client -> !client.puts).forEach(client -> replay.addReader(client, drained));
        return Optional.of(replay.checker);
    }

    private boolean addWriter(Client client, int number) {
        LiveChecker.Writer writer = checker.writer(recording.wiring.portName(client.port), client.name, number);
        for (Op put : client.ops()) {
            long id = writer.nextId(writer.kind(put.item().value()));
            if (put.items.size() > 1
                    || filters.mayCostTooMuch(put.item().value())
                    || tokens.contains(put.item().ledger())
                    || ids.put(put.item().ledger(), id) != null) {
                return false;
            }
            Outcome outcome = put.refused ? Outcome.REFUSED : put.completed() ? Outcome.COMPLETED : Outcome.UNKNOWN;
            writer.put(put.seq, id, outcome, put.firing == null ? 0 : put.firing.number, put.sentNs, put.answeredNs);
        }
        return true;
    }

    private void addReader(Client client, boolean drained) {
        LiveChecker.Reader reader = checker.reader(recording.wiring.portName(client.port), client.name);
        long lastSettled = client.ops().stream()
                .filter(take -> !take.uncertain())
                .mapToLong(take -> take.seq)
                .max()
                .orElse(Long.MIN_VALUE);
        for (Op take : client.ops()) {
            if (take.firing != null) {
                long id = ids.getOrDefault(take.item().ledger(), LiveChecker.FOREIGN);
                if (id == LiveChecker.FOREIGN && !tokens.contains(take.item().ledger())) {
                    recording.report.add(
                            Violation.Kind.INVENTED, 1, "the %s got a value that no recorded put sent", take);
                }
                reader.took(take.seq, id, true, take.firing.number, take.sentNs, take.answeredNs);
            } else if (take.uncertain() && !(drained && take.seq > lastSettled)) {
                reader.unknown(take.seq, take.sentNs);
            }
        }
    }
}
