package dev.tidelock.engine.end;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fragment as one leader sees it: its own, or a mirror of one in its subtree, kept up by offers. */
public final class Piece {
    public final Fragment fragment;

    /** Shards from the leader that sees it to the fragment, both included. */
    public final List<Integer> route;

    public final List<LiveEnd> ends = new ArrayList<>();

    /** Whether the parent has been sent its sketch. */
    public boolean offered;

    /** In a mesh, what it wants of the ends around it, and whether that has yet to be offered on. */
    public Messages.Bids bids = Messages.Bids.getDefaultInstance();

    public boolean bidsUnreported;

    public final VoteTiming votes = new VoteTiming();

    private @Nullable ByteString sketch;
    private @Nullable List<LiveEnd> folded;

    public Piece(Fragment fragment, List<Integer> route, @Nullable ByteString sketch) {
        this.fragment = fragment;
        this.route = route;
        this.sketch = sketch;
    }

    public int shard() {
        return fragment.shard();
    }

    public boolean isOwn() {
        return route.size() == 1;
    }

    /** The ends of its sketch. */
    public List<LiveEnd> offeredEnds() {
        return folded == null ? ends : folded;
    }

    /** Only its own leader can tell. */
    public boolean hasFolds() {
        return folded != null;
    }

    /** Has it offer a smaller fragment, with these ends. */
    public void offerAs(Fragment reduced, List<LiveEnd> offeredEnds) {
        sketch = Json.write(reduced);
        folded = offeredEnds;
    }

    public ByteString sketch() {
        if (sketch == null) {
            sketch = Json.write(fragment);
        }
        return sketch;
    }
}
