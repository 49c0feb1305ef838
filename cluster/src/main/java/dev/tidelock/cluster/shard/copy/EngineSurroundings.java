package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.Door;
import dev.tidelock.engine.Turn;
import dev.tidelock.replication.Appender;
import dev.tidelock.replication.Group;
import java.util.concurrent.Executor;

/** What a copy and its server give each of the copy's engines. */
record EngineSurroundings(Copy copy, EngineTerms terms, HeapShare heap, CopyContext context)
        implements EngineHost.Surroundings {
    @Override
    public Group group() {
        return copy.group();
    }

    @Override
    public Appender logFor(Turn turn) {
        return context.forwarding().logFor(group(), copy.shard(), turn);
    }

    @Override
    public void broke(EngineHost failed) {
        terms.broke(failed);
    }

    @Override
    public void giveUpTerm(EngineHost leader) {
        terms.giveUp(leader);
    }

    @Override
    public long recovery() {
        return terms.recovery();
    }

    @Override
    public boolean acceptsRollback(EngineHost leader, String connector, long lostUnder) {
        return terms.acceptsRollback(leader, connector, lostUnder);
    }

    @Override
    public ChunkIo chunks(Executor inputs) {
        return copy.chunks()
                .forEngine(
                        inputs,
                        heap::headBytes,
                        heap::chunkGrowth,
                        hashes -> context.transfers().isAwaitedByStandIn(copy, hashes));
    }

    @Override
    public Door door() {
        return context.door().get();
    }

    @Override
    public int level() {
        return context.view().get().level();
    }

    @Override
    public boolean missesCopyOf(int neighbour) {
        return context.view().get().copies(neighbour).stream().anyMatch(context.frames()::isOutOfReach);
    }

    @Override
    public boolean suspects(int neighbour) {
        return context.frames().suspects(neighbour);
    }

    @Override
    public void send(long term, Turn.Frame frame) {
        context.frames().send(copy.shard(), term, frame);
    }

    @Override
    public void pass(long term, int toShard, byte[] message) {
        context.frames().pass(copy.shard(), term, toShard, message);
    }
}
