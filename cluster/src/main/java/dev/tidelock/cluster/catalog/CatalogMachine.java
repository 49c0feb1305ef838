package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One of the catalog's own copies: the catalog, and the definitions of the layouts that it names. */
public final class CatalogMachine implements StateMachine {
    /**
     * A log record, or a snapshot. Definitions are packed, by the id of their layout, but those of partitions are shared.
     *
     * @param abridged the ids of the layouts that have had an {@link Abridgement}
     */
    public record Entry(
            Catalog delta,
            Map<Long, ByteString> definitions,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SharedDefinition> shared,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Long> abridged)
            implements Snapshot {
        public Entry {
            shared = Objects.requireNonNullElse(shared, List.of());
            abridged = Objects.requireNonNullElse(abridged, Set.of());
        }

        public Entry(Catalog delta, Map<Long, ByteString> definitions) {
            this(delta, definitions, List.of(), Set.of());
        }

        /** As the record that follows those which gave {@code base}. */
        public ByteString recordAfter(Catalog base) {
            return Codec.write(Abridgement.shortened(this, base));
        }

        @Override
        public void writeTo(OutputStream output) throws IOException {
            Codec.write(this, output);
        }
    }

    /** Hears of this copy's terms as leader, on the apply thread. */
    public interface Leading {
        /** With {@code restarted}, it is the first term since most copies restarted */
        void began(CatalogMachine machine, long term, boolean restarted);

        void ended();
    }

    private final CatalogView view;
    private final Leading leading;
    private final Definitions definitions = new Definitions();
    private volatile Catalog catalog = Catalog.EMPTY;

    public CatalogMachine(CatalogView view, Leading leading) {
        this.view = view;
        this.leading = leading;
    }

    /** As committed. */
    public Catalog catalog() {
        return catalog;
    }

    public boolean hasDefinition(long layout) {
        return definitions.has(layout);
    }

    /** See {@link Definitions#get}. */
    public @Nullable Definition definition(long layout) {
        return definitions.get(layout);
    }

    @Override
    public void apply(ByteBuffer record) {
        add(catalog, Codec.read(ByteString.copyFrom(record), Entry.class));
    }

    @Override
    public Snapshot snapshot() {
        return definitions.entryWith(catalog);
    }

    @Override
    public void restore(InputStream snapshot) throws IOException {
        Entry whole = Codec.read(ByteString.readFrom(snapshot), Entry.class);
        add(Catalog.EMPTY, whole);
        Sets.difference(definitions.layouts(), Definitions.of(whole).layouts()).forEach(definitions::remove);
    }

    private void add(Catalog base, Entry entry) {
        Catalog next = base.merge(Abridgement.wholeDelta(entry, base));
        definitions.addAll(entry);
        for (String connector : entry.delta().deployments().rows().keySet()) {
            Sets.difference(layoutsInUse(base, connector), layoutsInUse(next, connector))
                    .forEach(definitions::remove);
        }
        catalog = next;
        view.advance(next);
    }

    /** A retired layout has no definition. After a restore by 0.4.0, the one under its id may be another connector's. */
    private static Set<Long> layoutsInUse(Catalog catalog, String connector) {
        return Stream.ofNullable(catalog.deployed(connector))
                .flatMap(row -> row.layouts().stream())
                .filter(layout -> !layout.hasRetired())
                .map(Layout::id)
                .collect(Collectors.toSet());
    }

    @Override
    public void becameLeader(long term) {
        becameLeader(term, OptionalLong.empty(), 0);
    }

    @Override
    public void becameLeader(long term, OptionalLong vacantSinceNanos, long restartTerm) {
        leading.began(this, term, restartTerm == term);
    }

    @Override
    public void steppedDown() {
        leading.ended();
    }
}
