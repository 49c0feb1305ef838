package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.store.WrittenRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

record TurnResult(List<Frame> frames, @Nullable WrittenRecord written, List<Quotes> quotes, List<Runnable> afterCommit)
        implements Turn {
    /** For a turn with no record. */
    TurnResult(List<Frame> frames) {
        this(frames, null, List.of(), List.of());
    }

    @Override
    public @Nullable ByteString record() {
        return written == null ? null : written.bytes();
    }

    @Override
    public byte[] recordBehind(byte tag) {
        return requireNonNull(written).behind(tag);
    }

    @Override
    public Turn recordOnly() {
        return new TurnResult(List.of(), written, List.of(), List.of());
    }

    @Override
    public void onCommit() {
        afterCommit.forEach(Runnable::run);
    }
}
