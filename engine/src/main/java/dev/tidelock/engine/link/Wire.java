package dev.tidelock.engine.link;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.model.Value;
import java.util.List;

/** Converts between the engine's types and those of its messages. */
public final class Wire {
    private static final Interner<ByteString> SHARED_BYTES = Interners.newWeakInterner();

    private Wire() {}

    public static Messages.Item item(Value value) {
        if (value.isWithheld()) {
            return Messages.Item.newBuilder().setWithheld(value.fingerprint()).build();
        }
        return Messages.Item.newBuilder()
                .setData(value.bytes())
                .setOpaque(value.opaque())
                .setShared(value.isShared())
                .build();
    }

    public static Value value(Messages.Item item) {
        return Value.copyOf(item.getData(), item.getOpaque());
    }

    /** What an offer holds is counted only by its sender, and a shared value once. So all offers of one share their bytes here. */
    public static Value offeredValue(Messages.Item item) {
        if (item.getWithheld() != 0) {
            return Value.withheld(item.getWithheld());
        }
        Value copy = value(item);
        if (!item.getShared()) {
            return copy;
        }
        Value shared = new Value(SHARED_BYTES.intern(copy.bytes()), copy.opaque());
        shared.markShared();
        return shared;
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
