package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.link.Cargo;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** The prepare of a {@link Round} that is still open: what it needs of each other fragment, and the items that their ends get. */
final class OpenPrepare {
    private record Share(Messages.Needs.Builder needs, BitSet items) {}

    private final Map<Piece, Share> shares = new LinkedHashMap<>();
    private final List<Value> cargo = new ArrayList<>(0);

    /** Of a single step's item, or of the first in a run's list. */
    private final IdentityHashMap<Object, Integer> itemNumbers = new IdentityHashMap<>(2);

    /** The ends whose sieves the shares have. */
    private final Set<LiveEnd> sieved = new HashSet<>(0);

    private long itemBytes;

    long itemBytes() {
        return itemBytes;
    }

    List<Value> cargo() {
        return cargo;
    }

    /** To be called before the hold is acquired. */
    void add(Hold hold) {
        Share share =
                shares.computeIfAbsent(hold.end().piece, _ -> new Share(Messages.Needs.newBuilder(), new BitSet()));
        Messages.Need.Builder need = need(hold);
        share.needs.addNeeds(need);
        if (need.getItem() > 0) {
            share.items.set(need.getItem(), need.getItem() + hold.steps());
        }
    }

    /** @param terms adds what the coordinator has to say of a share beside its needs */
    Messages.Prepare close(RoundId round, BiConsumer<Piece, Messages.Share.Builder> terms) {
        Messages.Prepare.Builder prepare = Messages.Prepare.newBuilder().setCargo(Cargo.encode(cargo));
        shares.forEach((piece, share) -> {
            Messages.Share.Builder closed = Messages.Share.newBuilder()
                    .addAllRoute(piece.route)
                    .setNeedsAllItems(share.items.cardinality() == cargo.size())
                    .setNeeds(share.needs.build().toByteString());
            terms.accept(piece, closed);
            prepare.addShares(closed);
        });
        return prepare.setRound(Wire.round(round)).build();
    }

    private Messages.Need.Builder need(Hold hold) {
        LiveEnd end = hold.end();
        Messages.Need.Builder need = Messages.Need.newBuilder()
                .setStep(hold.step())
                .setStepId(hold.stepId())
                .setEnd(end.index)
                .setAfter(end.lastRound);
        Lane lane = hold.lane();
        if (lane != null) {
            need.setLane(lane.id).setIndex(hold.index());
        }
        if (hold.isRun()) {
            return forRun(hold, need.setRun(hold.steps()));
        }
        need.setOptional(hold.optional()).setSieved(hold.sieve() != null);
        if (hold.sieve() != null && sieved.add(end)) {
            need.setSieve(Json.write(hold.sieve()));
        }
        if (hold.role() == Hold.Role.REASON && !hold.optional()) {
            if (lane == null) {
                return need.setReason(true).setExpected(end.digest());
            }
            long item = end.kind().source() ? end.identify(lane.item(hold.index())) : 0;
            return need.setPartner(true).setExpected(item);
        }
        if (hold.refusal() != null) {
            need.setRefusal(hold.refusal());
        }
        Value value = hold.value();
        if (end.kind().source()) {
            return need.setExpected(end.identify(value));
        }
        if (end.kind() == End.Kind.CELL) {
            need.setExpected(end.digest());
        }
        return need.setItem(value == null ? 0 : itemNumbers.computeIfAbsent(value, _ -> addItems(List.of(value))));
    }

    private Messages.Need.Builder forRun(Hold hold, Messages.Need.Builder need) {
        if (hold.end().kind().sink()) {
            return need.setItem(itemNumbers.computeIfAbsent(hold.run(), _ -> addItems(hold.run())));
        }
        hold.run().forEach(item -> need.addFingerprints(hold.end().identify(item)));
        return need;
    }

    /** Returns the number of the first. */
    private int addItems(List<Value> items) {
        int first = cargo.size() + 1;
        for (Value item : items) {
            itemBytes += item.size();
        }
        cargo.addAll(items);
        return first;
    }
}
