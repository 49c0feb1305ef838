package dev.tidelock.cluster.control;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Brings the catalog's log up to the servers' views. A log that was put back from a backup, or recovered, can lack rows
 * that the cluster has acted on, and nothing in it says so. A view holds only what has committed, so of two rows the
 * later is true, wherever it is found.
 */
final class Reconciliation {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Asks a server for the rows of its view that changed after a version. */
    private static final Method<Long, ByteString> ROWS_AFTER = new Method<>("rows-after", Long.class, ByteString.class);

    private final CatalogWriter writer;
    private final CatalogView view;
    private final Calls calls;
    private final Set<String> expected = ConcurrentHashMap.newKeySet();
    private final Set<String> told = ConcurrentHashMap.newKeySet();

    Reconciliation(CatalogWriter writer, CatalogView view, Calls calls) {
        this.writer = writer;
        this.view = view;
        this.calls = calls;
    }

    static void serve(Calls calls, CatalogView view) {
        calls.serve(ROWS_AFTER, view::deltaSince);
    }

    /** Comes before all else in a term. A server that has followed a leader since its start needs none of it. */
    void beginTerm() {
        Catalog own = view.get();
        long version = writer.committed().version();
        if (!view.known() || (view.confirmed() && own.version() <= version)) {
            return;
        }
        List<String> servers =
                own.members().stream().map(enrolment -> enrolment.server().id()).toList();
        Collection<ByteString> answers =
                calls.answers(servers, server -> ask(server, version)).values();
        writer.resume(Stream.concat(Stream.of(own), unpacked(answers)).toList());
    }

    /**
     * Comes before the answer to a heartbeat, whose sender may have been away when the term began. Each server tells once what
     * its folder has. If it later shows an earlier version that the catalog never had, that is from a backup.
     *
     * @param enrol lets the sender in, without which one at a new address cannot be asked
     */
    void hear(Roster.Beat beat, Runnable enrol) {
        String server = beat.server().id();
        Catalog catalog = writer.committed();
        LongStream.of(beat.unreported(), beat.version())
                // A newcomer has only what another server gave it, and that one answers for it.
                .filter(viewed -> !beat.newcomer() && !catalog.hasGivenUp(server, viewed))
                .flatMap(viewed -> writer.lastSharedWith(viewed).stream())
                .min()
                .ifPresent(shared -> takeRows(beat.server(), shared, enrol));
        if (!beat.admitted() && catalog.awaitsReport(server)) {
            writer.update(edit -> edit.noteReport(server));
        }
        told.add(server);
    }

    private void takeRows(Server server, long shared, Runnable enrol) {
        expected.add(server.id());
        Collection<ByteString> answers =
                calls.answers(List.of(server.id()), id -> ask(id, shared)).values();
        if (answers.isEmpty()) {
            if (!server.equals(writer.committed().server(server.id()))) {
                enrol.run();
            }
            throw Waiting.unavailable("server " + server.id() + " has a later catalog, and has yet to send it");
        }
        List<Catalog> rows = unpacked(answers).toList();
        Catalog known = writer.committed();
        rows.stream()
                .flatMap(delta -> delta.servers().rows().keySet().stream())
                .filter(other -> known.server(other) == null)
                .forEach(expected::add);
        if (rows.stream().anyMatch(writer::lacks)) {
            writer.resume(rows);
        }
    }

    /** Whether servers that a restored catalog had forgotten have yet to tell it what copies they have. */
    boolean expectsRows() {
        Catalog catalog = writer.committed();
        return Sets.difference(expected, told).stream()
                .map(catalog.servers()::get)
                .anyMatch(enrolment -> enrolment != null && enrolment.state() == Enrolment.State.ACTIVE);
    }

    /** Whether the server may have a later row than the catalog, for all that this term knows. */
    boolean awaits(String server) {
        return !told.contains(server) && writer.committed().awaitsReport(server);
    }

    private ByteString ask(String server, long version) {
        return calls.call(server, ROWS_AFTER, version, PATIENCE);
    }

    private Stream<Catalog> unpacked(Collection<ByteString> deltas) {
        return deltas.stream()
                .filter(delta -> !delta.isEmpty())
                .distinct()
                .map(delta -> Codec.unpack(delta, Catalog.class))
                .filter(delta -> delta.clusterId().equals(view.get().clusterId()));
    }
}
