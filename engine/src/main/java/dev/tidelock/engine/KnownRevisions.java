package dev.tidelock.engine;

import com.google.protobuf.ByteString;

/**
 * How far one copy knows the parts on neighbouring shards to have come. A copy without a leader tells them that itself, since
 * no engine can. A part tells only revisions that it has saved, so even a record that never commits is true evidence.
 */
public interface KnownRevisions {
    /** Reads the next record that the copy has saved and not applied. */
    void add(ByteString record);

    /** The state has been replaced. */
    void clear();

    /** For {@link Admin#hearRevisions}. {@code version} is the latest of the catalog that the copy's log has heard of. */
    ByteString encode(long version);
}
