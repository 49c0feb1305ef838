package dev.tidelock.engine.shard;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.KnownRevisions;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Store;
import dev.tidelock.model.Part;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gathers the neighbours' revisions from a store and from the records that follow it, without applying those. */
final class RevisionScan implements KnownRevisions {
    private record Key(long deployment, int witness, int subject) {}

    /** The origin of this shard's part of each deployment. */
    private final Map<Long, Integer> origins = new HashMap<>();

    private final Map<Key, Effect.Revision> revisions = new LinkedHashMap<>();
    private long selected;

    RevisionScan(Store store) {
        for (PartStore part : store.parts()) {
            select(part.part());
            part.revisions().forEach(this::note);
        }
    }

    @Override
    public void add(ByteString record) {
        RecordReader.scan(record, effect -> {
            switch (effect) {
                case Effect.Select select -> selected = select.deployment();
                case Effect.Install install -> select(install.part());
                case Effect.Revision revision -> note(revision);
                default -> {}
            }
        });
    }

    @Override
    public void clear() {
        origins.clear();
        revisions.clear();
    }

    @Override
    public ByteString encode(long version) {
        var all = Messages.KnownRevisions.newBuilder().setVersion(version);
        revisions.forEach((key, revision) -> all.addEntries(Messages.KnownRevisions.Entry.newBuilder()
                .setDeployment(key.deployment())
                .setWitness(key.witness())
                .setSubject(key.subject())
                .setRevision(revision.theirs())
                .setRecovery(revision.theirRecovery())));
        return all.build().toByteString();
    }

    private void select(Part part) {
        selected = part.deployment();
        origins.put(selected, part.shard());
    }

    private void note(Effect.Revision revision) {
        Integer witness = origins.get(selected);
        if (witness != null) {
            revisions.put(new Key(selected, witness, revision.neighbour()), revision);
        }
    }
}
