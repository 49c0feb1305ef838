package dev.tidelock.engine;

import com.google.protobuf.ByteString;

/**
 * How far one copy knows the parts on neighbouring shards to have come. A copy without a leader tells them that itself, since
 * no engine can. A part tells only revisions that it has saved, so even a record that never commits is true evidence.
 */
public interface KnownRevisions {
    /** Reads the next record that the copy has saved and not applied. */
    void add(ByteString record);

    /** For {@link Admin#hearRevisions}. */
    ByteString encode();
}
