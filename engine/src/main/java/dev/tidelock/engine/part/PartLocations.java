package dev.tidelock.engine.part;

import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Translates between the names of a connector's parts and the shards that run them now. A part's name is its
 * <i>origin</i>, the shard on which it was deployed. Cuts, buffers, routes and rounds have only such names.
 */
public final class PartLocations {
    private final PartStore store;
    private final Set<Integer> neighbours = new TreeSet<>();

    public PartLocations(PartStore store) {
        this.store = store;
        store.part().fragments().forEach(fragment -> fragment.cuts().forEach(cut -> neighbours.add(cut.neighbour())));
        for (Buffer buffer : store.part().buffers()) {
            neighbours.add(buffer.writerShard());
            neighbours.add(buffer.readerShard());
        }
        neighbours.remove(store.part().shard());
    }

    /** By name. */
    public Set<Integer> neighbours() {
        return neighbours;
    }

    public int shardOf(int origin) {
        return store.location(origin).shard();
    }

    /** The name of the part that a shard runs. */
    public int originAt(int shard) {
        return store.locations().stream()
                .filter(location -> location.shard() == shard)
                .findAny()
                .map(Effect.Locate::origin)
                .orElse(shard);
    }

    public List<Integer> neighboursAt(int shard) {
        return neighbours.stream().filter(origin -> shardOf(origin) == shard).toList();
    }

    /** The shards to keep links to: those of the neighbours, and both ends of a move. */
    public Stream<Integer> peers() {
        return Stream.concat(Stream.of(store.location()), neighbours.stream().map(store::location))
                .flatMap(location -> Stream.of(location.shard(), location.other()));
    }

    /** The shards along a way. It ends before a part that is moving, since only its neighbours hear at once where it is. */
    public List<Integer> shardsAlong(List<Integer> way) {
        if (store.locations().isEmpty()) {
            return way;
        }
        List<Integer> shards = new ArrayList<>(way.size());
        for (int origin : way) {
            Effect.Locate hop = store.location(origin);
            if (!shards.isEmpty() && hop.other() != hop.shard()) {
                break;
            }
            shards.add(hop.shard());
        }
        return shards;
    }

    /** Names both parts, as far as their shards do not. */
    public Messages.Message address(Messages.Message.Builder message, int neighbour) {
        if (!store.locations().isEmpty()) {
            Effect.Locate own = store.location();
            Effect.Locate theirs = store.location(neighbour);
            if (own.moves() > 0) {
                message.setSender(stay(own.origin(), own.moves()));
            }
            if (theirs.moves() > 0) {
                message.setReceiver(stay(neighbour, theirs.moves()));
            }
        }
        return message.setDeployment(store.part().deployment()).build();
    }

    /** Whether the message is for this part as it is now, and not for another that was here, or for an earlier stay. */
    public boolean isAddressee(Messages.Message message) {
        Effect.Locate own = store.location();
        Messages.Stay receiver = message.getReceiver();
        return receiver.getMoves() == own.moves() && (own.moves() == 0 || receiver.getOrigin() == own.origin());
    }

    public static Messages.Stay stay(int origin, int moves) {
        return Messages.Stay.newBuilder().setOrigin(origin).setMoves(moves).build();
    }
}
