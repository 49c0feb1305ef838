package dev.tidelock.engine.end;

import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One end that a fragment offers in place of several ports, and of the channels between those and a cut wire. It is offered, lent and
 * held like a port, and other fragments take it for one. It has no durable state: a hold on it is {@linkplain #bind bound} to holds on its
 * ports, and only those are logged. Its home plans no step on it or on its ports.
 */
public abstract class Fold extends LiveEnd {
    public final List<OwnEnd> ports;

    /** The indexes of the ports that may not be as they look. */
    private final BitSet unknown = new BitSet();

    /** And of those that are out of service, whose requests are not offered. */
    private final BitSet closed = new BitSet();

    private final BitSet awaitingWord = new BitSet();

    protected Fold(End definition, Region region, int offeredIndex, List<OwnEnd> ports) {
        super(definition, region, region.own, offeredIndex);
        this.ports = ports;
        ports.forEach(port -> closed.set(port.index, port.isOutOfService()));
    }

    /** Adds the holds on ports that a hold on one of its lanes stands for, and changes nothing. Returns false if there are none. */
    public abstract boolean bind(Hold hold, List<Hold> bound);

    /** Whether an item may reach its wire other than it was put. */
    public boolean changesItems() {
        return false;
    }

    /** Called in place of offering a lane of one of its ports. */
    public abstract void noteChange(Lane client);

    /** The ports for lack of whose requests it has nothing to offer. */
    public Stream<LiveEnd> lacks() {
        return hasSupply()
                ? Stream.empty()
                : ports.stream().filter(this::isLacking).map(LiveEnd.class::cast);
    }

    protected boolean isLacking(OwnEnd port) {
        return port.first() == null;
    }

    /** The other ports for lack of whose requests one at this port cannot be served. */
    public Stream<LiveEnd> lacksBeside(LiveEnd port) {
        return Stream.empty();
    }

    /** The lane that offers all of that client's puts unchanged, if there is one. */
    public @Nullable Lane standInFor(Lane client) {
        return null;
    }

    /** That lane has been erased. */
    public abstract void forget(Lane client);

    /** As {@link Region#awaitsVerdict}, for a lane of one of its ports. */
    public abstract boolean awaitsVerdict(Lane client);

    /** Whether the client's first request needs no partner, and is about to fire inside the fold. */
    public boolean servesAlone(Lane client) {
        return false;
    }

    /** Called in place of offering one of its ports. */
    public void noteChange(OwnEnd port) {
        if (awaitingWord.get(port.index) != port.awaitsWord()) {
            awaitingWord.flip(port.index);
            changed();
        }
        if (unknown.get(port.index) == port.isKnown() || closed.get(port.index) != port.isOutOfService()) {
            unknown.set(port.index, !port.isKnown());
            closed.set(port.index, port.isOutOfService());
            port.lanes().forEach(this::noteChange);
            changed();
        }
    }

    @Override
    public boolean isOutOfService() {
        return !region.part.isRunning();
    }

    @Override
    public boolean awaitsWord() {
        return !awaitingWord.isEmpty();
    }

    @Override
    public boolean isCertain() {
        return isSettledEnough() && unknown.isEmpty() && closed.isEmpty() && !awaitsItems();
    }

    @Override
    public @Nullable Chain knownOwner() {
        return owner;
    }

    @Override
    public @Nullable Value settledContent() {
        return null;
    }

    @Override
    public void commit(Hold use) {
        throw new IllegalStateException("its own fragment has planned a step at " + definition);
    }
}
