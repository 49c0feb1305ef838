package dev.tidelock.engine;

import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.model.Value;

/** Converts between the engine's types and those of its messages. */
final class Wire {
    private Wire() {}

    static Messages.Item item(Value value) {
        return Messages.Item.newBuilder()
                .setData(value.bytes())
                .setOpaque(value.opaque())
                .build();
    }

    static Value value(Messages.Item item) {
        return new Value(item.getData(), item.getOpaque());
    }

    static Messages.Round round(RoundId id) {
        return Messages.Round.newBuilder()
                .setShard(id.shard())
                .setTerm(id.term())
                .setNumber(id.number())
                .build();
    }

    static RoundId roundId(int region, Messages.Round round) {
        return new RoundId(region, round.getShard(), round.getTerm(), round.getNumber());
    }
}
