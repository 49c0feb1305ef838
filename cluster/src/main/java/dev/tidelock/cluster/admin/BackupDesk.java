package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.Restores;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.Captures;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Loads;
import java.time.Duration;

/** Passes the calls of a backup or a restore to the servers that they concern. It keeps nothing, so each may come to any server. */
record BackupDesk(AdminDesk desk, Calls calls, LeaderCalls leaders) implements BackupAdmin {
    private static final Duration PIECE_PATIENCE = Duration.ofSeconds(15);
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
    public Restore.Begun begin(Restore request) {
        return desk.change(Restores.BEGIN, Subject.RESTORE, request, STAGE_PATIENCE);
    }

    @Override
    public void load(Restore.Piece piece) {
        leaders.call(piece.shard(), piece.shard() == Shard.CATALOG ? Restores.LOAD : Loads.LOAD, piece, PIECE_PATIENCE);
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
