package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings back from one decider the shares that an earlier leader of this shard voted for under its {@link Pledges}, and
 * did not live to save. Until then the pledged ports are in doubt as a whole.
 */
final class Recall {
    private final Region region;
    private final List<Integer> route;

    /** The decider's last round that the log has. No later one is prepared meanwhile, so all that were lost are above. */
    private final RoundId mark;

    private final List<PortEnd> ports = new ArrayList<>();

    Recall(Region region, Effect.Pledge first) {
        this.region = region;
        this.route = first.route();
        this.mark = requireNonNull(region.part.store.mark(first.round()));
    }

    void add(Effect.Pledge pledge) {
        PortEnd port = (PortEnd) region.part.end(pledge.end());
        port.recalling = true;
        ports.add(port);
    }

    /** The shares that the log has came first, so they must be resolved first. */
    void askIfReady() {
        if (ports.stream().noneMatch(LiveEnd::isHeld)) {
            region.context.count(Counter.RECALLS);
            region.voter.askDecider(
                    Wire.notice(Messages.Notice.Kind.RECALL, mark).setVoterTerm(region.context.self.term()), route);
        }
    }

    /** Applies the decider's copies and ends the pledges, all in one record. */
    void finish(ByteString copies) {
        RecordReader.read(copies, effect -> apply((Effect.ShareCopy) effect));
        for (PortEnd port : ports) {
            region.part.write(new Effect.Unpledge(port.store.index()));
            port.recalling = false;
            port.lanes().forEach(lane -> lane.sweep.schedule());
            port.changed();
        }
        region.part.noteActivity();
    }

    private void apply(Effect.ShareCopy copy) {
        region.context.count(Counter.RECALLED_SHARES);
        region.part.write(new Effect.Mark(copy.round()));
        for (Effect.Held held : copy.holds()) {
            Effect.Use use = held.use();
            PortEnd port = (PortEnd) region.own.ends.get(use.end());
            ClientLane lane = port.lane(use.lane());
            // They differ only in a shard that an operator has recovered from an old copy.
            if (lane != null && lane.position() == held.index()) {
                lane.rejectOtherValue(held.index(), use.fingerprint());
                Effect.Use own = new Effect.Use(
                        port.store.index(), use.lane(), use.step(), use.fingerprint(), use.value(), use.refusal());
                region.part.write(own);
                port.applied(
                        new Hold(port, Hold.Role.USE, lane, held.index(), 0, use.step(), use.value(), use.refusal()),
                        own,
                        false);
            }
        }
    }
}
