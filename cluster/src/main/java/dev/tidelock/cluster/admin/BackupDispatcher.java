package dev.tidelock.cluster.admin;

import com.google.common.hash.HashCode;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.restore.Restores;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.backup.Captures;
import dev.tidelock.cluster.shard.backup.Loads;
import dev.tidelock.cluster.shard.chunk.ChunkTransfers;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.replication.Chunks;
import java.time.Duration;
import java.util.Base64;

/** Passes the calls of a backup or a restore to the servers that they concern. It keeps nothing, so each may come to any server. */
record BackupDispatcher(AdminDispatcher desk, Calls calls, LeaderCalls leaders, ChunkTransfers transfers)
        implements BackupAdmin {
    private static final Duration PIECE_PATIENCE = Duration.ofSeconds(15);
    private static final Duration NOTE_PATIENCE = Duration.ofSeconds(2);
    private static final Duration STAGE_PATIENCE = Duration.ofMinutes(3);

    @Override
    public Backup.Reply capture(Backup request) {
        return new BackupCut(desk::fresh, calls, leaders).take();
    }

    @Override
    public Backup.Batch read(Backup.Read request) {
        return calls.call(request.server(), Captures.READ, request, PIECE_PATIENCE);
    }

    @Override
    public Backup.Fetched fetch(Backup.Fetch request) {
        HashCode hash = requirePlace(request.chunk(), request.offset());
        Chunks.Piece piece = transfers.fetchPiece(request.shard(), hash, request.offset());
        return new Backup.Fetched(
                Base64.getEncoder().encodeToString(piece.content().toByteArray()));
    }

    @Override
    public Backup.Done done(Backup.Done request) {
        var _ = calls.answers(
                desk.fresh().memberIds(), server -> calls.call(server, LastBackup.NOTE, request, NOTE_PATIENCE));
        return request;
    }

    private static HashCode requirePlace(String chunk, int offset) {
        if (!chunk.matches("[0-9a-f]{64}")) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "a chunk's name is its SHA-256, in hexadecimal");
        }
        if (offset < 0 || offset > Backup.BACKLOG_CHUNK_BYTES) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "a piece's offset is from 0 to " + Backup.BACKLOG_CHUNK_BYTES);
        }
        return HashCode.fromString(chunk);
    }

    @Override
    public Restore.Begun begin(Restore request) {
        return desk.change(Restores.BEGIN, Subject.RESTORE, request, STAGE_PATIENCE);
    }

    @Override
    public void load(Restore.Piece piece) {
        leaders.call(piece.shard(), piece.shard() == Shard.CATALOG ? Restores.LOAD : Loads.LOAD, piece, PIECE_PATIENCE);
    }

    @Override
    public Restore.Lacking gaps(Restore.Gaps request) {
        return leaders.call(request.shard(), Loads.GAPS, request, PIECE_PATIENCE);
    }

    @Override
    public void store(Restore.Store piece) {
        transfers.store(
                piece.server(),
                piece.shard(),
                requirePlace(piece.chunk(), piece.offset()),
                new Chunks.Piece(piece.offset(), UnsafeByteOperations.unsafeWrap(Loads.decode(piece.content()))));
    }

    @Override
    public Restore.Reply finish(Restore request) {
        Restore.Reply reply = leaders.call(Shard.CATALOG, Restores.FINISH, request, STAGE_PATIENCE);
        var _ = desk.fresh();
        return reply;
    }

    @Override
    public Restore.Abandoned abandon(Restore.Abandon request) {
        return desk.change(Restores.ABANDON, Subject.RESTORE, request, STAGE_PATIENCE);
    }
}
