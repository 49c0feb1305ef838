package dev.tidelock.cluster.shard.backup;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.state.Load;
import dev.tidelock.cluster.shard.state.ShardFormat;
import dev.tidelock.cluster.shard.state.ShardMachine;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * A shard leader's side of a restore: it logs the pieces of a backup, from which every copy builds the same state. The last
 * piece replaces the state under the engine, so the engine is ended before that is logged, and another is started after it.
 */
public final class Loads {
    private static final Duration VIEW_PATIENCE = Duration.ofSeconds(3);

    /** It is answered once the piece is saved, and may be repeated. */
    public static final Method<Restore.Piece, Boolean> LOAD =
            new Method<>("restore-shard", Restore.Piece.class, Boolean.class);

    /** Names a shard, and a stage of a restore. */
    public record Check(int shard, long stamp) {}

    /** Whether the shard has its whole state of that stage, and the chunks that it lists. */
    public static final Method<Check, Boolean> CHECK = new Method<>("restore-check", Check.class, Boolean.class);

    public static final Method<Restore.Gaps, Restore.Lacking> GAPS =
            new Method<>("restore-gaps", Restore.Gaps.class, Restore.Lacking.class);

    private static final int GAPS_PER_CALL = 1024;

    private final String self;
    private final Copies copies;
    private final CatalogView view;
    private final Supplier<Future<?>> refresh;

    /** {@code refresh} brings the view up to date. */
    public Loads(String self, Copies copies, CatalogView view, Supplier<Future<?>> refresh) {
        this.self = self;
        this.copies = copies;
        this.view = view;
        this.refresh = refresh;
    }

    public void serve(Calls calls) {
        calls.serve(LOAD, this::load);
        calls.serve(
                CHECK,
                check -> machineOf(led(check.shard())).holdings().facts().loadedStamp() == check.stamp()
                        && gaps(check.shard()).whole());
        calls.serve(GAPS, request -> gaps(request.shard()));
    }

    public static ByteString contentOf(Restore.Piece piece) {
        return UnsafeByteOperations.unsafeWrap(decode(piece.content()));
    }

    public static byte[] decode(String content) {
        try {
            return Base64.getDecoder().decode(content);
        } catch (IllegalArgumentException e) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "a piece's content must be in base64");
        }
    }

    private boolean load(Restore.Piece request) {
        requireStage(request);
        var piece =
                new Load.Piece(request.stamp(), request.term(), request.offset(), request.last(), contentOf(request));
        Copy copy = led(request.shard());
        ShardMachine machine = machineOf(copy);
        if (!Waiting.result(append(copy, machine, piece))) {
            throw Waiting.unavailable("shard " + request.shard() + " changed leader");
        }
        String objection = machine.objectionTo(piece);
        if (objection != null) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED, "shard " + request.shard() + " was not restored: " + objection);
        }
        return true;
    }

    private Restore.Lacking gaps(int shard) {
        Copy copy = led(shard);
        Set<HashCode> listed = copy.machine().chunks();
        List<String> missing = copy.chunks().missing(listed).stream()
                .limit(GAPS_PER_CALL)
                .map(HashCode::toString)
                .toList();
        return new Restore.Lacking(
                self,
                missing,
                missing.isEmpty() && copies.transfers().lacking(shard, listed).isEmpty());
    }

    private Copy led(int shard) {
        Copy copy = copies.get(shard);
        if (copy == null || copy.host() == null) {
            throw Waiting.unavailable("shard " + shard + " changed leader");
        }
        return copy;
    }

    private static ShardMachine machineOf(Copy copy) {
        return (ShardMachine) copy.machine();
    }

    private void requireStage(Restore.Piece piece) {
        if (view.get().version() < piece.stamp()) {
            Waiting.done(refresh.get(), VIEW_PATIENCE);
        }
        Catalog catalog = view.get();
        if (catalog.version() < piece.stamp()) {
            throw Waiting.unavailable("the leader of shard " + piece.shard() + " has not heard of the restore");
        }
        if (!RestoreMark.isUnfinished(catalog) || RestoreMark.stampIn(catalog) != piece.stamp()) {
            throw new ClusterException(ClusterException.Kind.REFUSED, RestoreMark.REPLACED);
        }
    }

    /** One at a time, so that each engine is ended for only one piece. */
    private synchronized Future<Boolean> append(Copy copy, ShardMachine machine, Load.Piece piece) {
        EngineHost host = copies.requireHost(copy.shard());
        byte[] record = ShardFormat.loadRecord(piece);
        var saved = new CompletableFuture<Boolean>();
        Runnable append = () -> copy.group().append(host.term(), record, committed -> {
            if (committed && piece.last()) {
                machine.steppedDown();
                machine.becameLeader(host.term());
            }
            saved.complete(committed);
        });
        if (piece.last()) {
            var _ = host.onEnd(append);
            host.end();
        } else {
            append.run();
        }
        return saved;
    }
}
