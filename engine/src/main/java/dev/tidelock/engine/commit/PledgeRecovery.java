package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings back from one coordinator the shares that an earlier leader of this shard voted for under its {@link Pledges}, and
 * did not live to save. Until then the pledged ports are in doubt as a whole.
 * A leader that recalls its own {@link Ballots} knows which clients they have, and only those are in doubt.
 */
final class PledgeRecovery {
    private final Region region;
    private final Relay relay;
    private final List<Integer> route;

    /** The coordinator's last round that the log has. No later one is prepared meanwhile, so all that were lost are above. */
    private final RoundId mark;

    private final List<PortEnd> ports = new ArrayList<>();
    private @Nullable ByteString copies;

    // Only for ballots.
    private List<ClientLane> lanes = List.of();
    private long lastBallot;
    private Runnable afterwards = () -> {};

    /** @param round any of the coordinator's */
    PledgeRecovery(Region region, Relay relay, RoundId round, List<Integer> route) {
        this.relay = relay;
        this.region = region;
        this.route = route;
        this.mark = requireNonNull(region.part.store.mark(round));
    }

    PledgeRecovery forBallots(long throughNumber, List<ClientLane> clients, Runnable then) {
        lastBallot = throughNumber;
        lanes = clients;
        afterwards = then;
        return this;
    }

    int coordinator() {
        return mark.shard();
    }

    /** An answer to an earlier term or recall may lack what was voted for since. */
    boolean isAnsweredBy(Messages.Notice answer) {
        return answer.getParticipantTerm() == region.part.self.term() && answer.getBallotNumber() == lastBallot;
    }

    /** Whether it is a recall that can bring no copy, since the coordinator's new term counts none of its ballots, and began with no later commit. */
    boolean lacksNothing(long newTerm, @Nullable RoundId lastCommit) {
        return lastBallot > 0 && mark.term() < newTerm && (lastCommit == null || !lastCommit.isAfter(mark));
    }

    void add(Effect.Pledge pledge) {
        PortEnd port = (PortEnd) region.storedEnd(pledge.end());
        port.recovering = true;
        port.changed();
        ports.add(port);
    }

    /** A recall lets the rounds finish that this leader has prepared. */
    void askIfReady() {
        if (copies == null && lanes.stream().noneMatch(ClientLane::isHeld)) {
            region.context.count(Counter.PLEDGE_RECOVERIES);
            relay.askCoordinator(
                    Wire.notice(Messages.Notice.Kind.RECOVERY, mark)
                            .setParticipantTerm(region.part.self.term())
                            .setBallotNumber(lastBallot),
                    route);
        }
    }

    /** They stay complete, since the coordinator counts no more votes of earlier leaders, and this one gives it none. */
    void keep(ByteString returned) {
        copies = returned;
    }

    /** The shares that the log has came first, so they must be resolved first. */
    boolean canFinish() {
        return copies != null
                && lanes.stream().noneMatch(ClientLane::isHeld)
                && ports.stream().noneMatch(port -> port.isHeld() || port.hasLanesAside());
    }

    /** Applies the coordinator's copies and ends the pledges, all in one record. */
    void finish() {
        RecordReader.read(requireNonNull(copies), effect -> apply((Effect.PrepareCopy) effect));
        for (PortEnd port : ports) {
            region.part.write(new Effect.Unpledge(port.store.index()));
            port.recovering = false;
            port.lanes().forEach(lane -> lane.sweep.schedule());
            port.changed();
        }
        afterwards.run();
        region.part.noteActivity();
    }

    private void apply(Effect.PrepareCopy copy) {
        region.context.count(Counter.RECOVERED_COPIES);
        region.part.write(new Effect.Mark(copy.round()));
        for (Effect.SavedHold held : copy.holds()) {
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
