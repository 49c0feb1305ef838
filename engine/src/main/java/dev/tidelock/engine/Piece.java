package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fragment as one leader sees it: its own, or a mirror of one in its subtree, kept up by offers. */
final class Piece {
    final Fragment fragment;

    /** Shards from the leader that sees it to the fragment, both included. */
    final List<Integer> route;

    final List<LiveEnd> ends = new ArrayList<>();

    /** Whether the parent has been sent its sketch. */
    boolean offered;

    final VoteTiming votes = new VoteTiming();

    private @Nullable ByteString sketch;

    Piece(Fragment fragment, List<Integer> route, @Nullable ByteString sketch) {
        this.fragment = fragment;
        this.route = route;
        this.sketch = sketch;
    }

    int shard() {
        return fragment.shard();
    }

    boolean isOwn() {
        return route.size() == 1;
    }

    ByteString sketch() {
        if (sketch == null) {
            sketch = Json.write(fragment);
        }
        return sketch;
    }
}
