package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.chunk.ChunkTransfers;
import dev.tidelock.cluster.shard.forward.Forwarding;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.loss.Recoveries;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.engine.Door;
import dev.tidelock.net.Loop;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * What all the copies on a server share.
 *
 * @param cleared whether a shard may serve by the view, as {@code StartCheck} decides
 */
record CopyContext(
        Loop loop,
        Path folder,
        CatalogView view,
        Calls calls,
        Leaders leaders,
        Frames frames,
        Forwarding forwarding,
        ChunkTransfers transfers,
        Tally tally,
        Copy.CatalogDuty duty,
        Recoveries recoveries,
        RevisionReports revisions,
        IntPredicate cleared,
        Supplier<Door> door) {}
