package dev.tidelock.cluster.control;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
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

    /** Comes before the answer to a heartbeat, whose sender may have been away when the term began. */
    void hear(Roster.Beat beat) {
        LongStream.of(beat.unreported(), beat.version())
                .flatMap(viewed -> writer.lastSharedWith(viewed).stream())
                .min()
                .ifPresent(shared -> {
                    String server = beat.server().id();
                    Collection<ByteString> answers = calls.answers(List.of(server), _ -> ask(server, shared))
                            .values();
                    // One at a new address cannot be reached until it has been let in.
                    if (answers.isEmpty()
                            && beat.server().equals(writer.committed().server(server))) {
                        throw Waiting.unavailable("server " + server + " has a later catalog, and has yet to send it");
                    }
                    List<Catalog> rows = unpacked(answers).toList();
                    if (rows.stream().anyMatch(writer::lacks)) {
                        writer.resume(rows);
                    }
                });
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
