package dev.tidelock.engine.link;

import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.model.Value;
import java.util.List;

/** Converts between the engine's types and those of its messages. */
public final class Wire {
    private Wire() {}

    public static Messages.Item item(Value value) {
        return Messages.Item.newBuilder()
                .setData(value.bytes())
                .setOpaque(value.opaque())
                .build();
    }

    public static Value value(Messages.Item item) {
        return Value.copyOf(item.getData(), item.getOpaque());
    }

    public static List<Messages.Need> needs(Messages.Share share) {
        return Links.parse(Messages.Needs.parser(), share.getNeeds()).getNeedsList();
    }

    public static List<Messages.Item> items(Messages.Prepare prepare) {
        return Links.parse(Messages.Cargo.parser(), prepare.getCargo()).getItemsList();
    }

    public static Messages.Round round(RoundId id) {
        return Messages.Round.newBuilder()
                .setShard(id.shard())
                .setTerm(id.term())
                .setNumber(id.number())
                .build();
    }

    public static Messages.Notice.Builder notice(Messages.Notice.Kind kind, RoundId round) {
        return Messages.Notice.newBuilder().setKind(kind).setRound(round(round));
    }

    public static Messages.Notice.Builder notice(
            Messages.Notice.Kind kind, RoundId round, List<Integer> route, int prefix) {
        return notice(kind, round).addAllRoute(route).setPrefix(prefix);
    }

    public static RoundId roundId(int region, Messages.Round round) {
        return new RoundId(region, round.getShard(), round.getTerm(), round.getNumber());
    }
}
