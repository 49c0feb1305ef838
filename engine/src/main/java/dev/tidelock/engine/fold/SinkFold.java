package dev.tidelock.engine.fold;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Take ports behind one wire. Each replicator that an item may go to is one lane, a {@link Pool}. Ports that only routers lead to behave
 * as one port with all their clients, so each of those has a lane, which keeps its age.
 */
final class SinkFold extends Fold {
    private record Member(Pool pool, Outlet port) {}

    /** The id of each is the complement of its place here. */
    private final List<Pool> pools = new ArrayList<>();

    /** By the index of the port. */
    private final Map<Integer, Member> pooled = new HashMap<>();

    private final ProxyLanes<TakeLane> takers = new ProxyLanes<>(TakeLane::new);

    SinkFold(End definition, Region region, int offeredIndex, List<OwnEnd> ports, Branch branch) {
        super(definition, region, offeredIndex, ports);
        for (Outlet choice : Outlet.choicesOf(branch)) {
            if (choice.kind != Outlet.Kind.PORT) {
                Pool pool = new Pool(this, ~pools.size(), choice);
                pools.add(pool);
                choice.ports().forEach(port -> pooled.put(port.end, new Member(pool, port)));
            }
        }
    }

    @Override
    public Collection<Lane> lanes() {
        return Stream.<Lane>concat(pools.stream(), takers.all().stream()).toList();
    }

    @Override
    public @Nullable Lane lane(int id) {
        return id < 0 ? pools.get(~id) : takers.get(id);
    }

    @Override
    public boolean awaitsItems() {
        return false;
    }

    @Override
    public boolean bind(Hold hold, List<Hold> bound) {
        if (hold.lane() instanceof Pool pool) {
            return pool.bind(hold, bound);
        }
        ClientLane client = ((TakeLane) requireNonNull(hold.lane())).client;
        return client.cursor == hold.index() && bound.add(hold.at(client, hold.index()));
    }

    @Override
    public void acquire(Hold hold, Chain chain, long round) {
        if (hold.role() == Hold.Role.USE && hold.lane() instanceof Pool pool) {
            pool.noteHeld();
        }
        super.acquire(hold, chain, round);
    }

    @Override
    public void release(Hold hold, boolean happened) {
        if (hold.role() == Hold.Role.USE && hold.lane() instanceof Pool pool) {
            pool.noteReleased();
        }
        super.release(hold, happened);
    }

    @Override
    public void noteChange(Lane client) {
        if (!notePooled(client.end.index)) {
            takers.of(client).follow();
        }
    }

    @Override
    public void noteChange(OwnEnd port) {
        super.noteChange(port);
        var _ = notePooled(port.index);
    }

    @Override
    public void forget(Lane client) {
        takers.forget(client);
    }

    @Override
    public boolean awaitsVerdict(Lane client) {
        Member member = pooled.get(client.end.index);
        if (member == null) {
            return region.awaitsVerdict(takers.of(client));
        }
        member.pool.addClosing(client, member.port);
        return true;
    }

    @Override
    protected boolean isLacking(OwnEnd port) {
        Member member = pooled.get(port.index);
        return member == null ? super.isLacking(port) : member.port.isLacking(piece.ends);
    }

    @Override
    public Stream<LiveEnd> lacksBeside(LiveEnd port) {
        Member member = pooled.get(port.index);
        return member == null ? Stream.empty() : member.port.lacksBeside(piece.ends);
    }

    private boolean notePooled(int port) {
        Member member = pooled.get(port);
        if (member != null) {
            member.port.noteChange();
            member.pool.review.schedule();
        }
        return member != null;
    }

    private final class TakeLane extends Lane {
        final ClientLane client;

        TakeLane(ClientLane client, int id) {
            super(SinkFold.this, id);
            this.client = client;
        }

        void follow() {
            refresh();
            if (client.ageUnreported && isFree() && client.isFree()) {
                client.ageUnreported = false;
                backdateTo(client.since);
            }
        }

        @Override
        public long position() {
            return client.position();
        }

        @Override
        public long limit() {
            return client.end.isOutOfService() ? position() : client.limit();
        }

        @Override
        public Value item(long index) {
            return client.item(index);
        }

        @Override
        public long closingLimit() {
            return client.closingLimit();
        }

        @Override
        public void dismiss(long limit) {
            client.dismiss(limit);
        }
    }
}
