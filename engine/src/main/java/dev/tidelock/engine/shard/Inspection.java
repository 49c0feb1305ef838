package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.search.Obstacle;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.negotiate.Inquiry;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a live part to operators. It changes nothing. */
final class Inspection {
    private static final int NO_SHARD = -1;

    private Inspection() {}

    static PartReport report(AssembledPart part) {
        return new PartReport(
                part.store.part().connector(),
                part.live.deployment(),
                part.asleep ? part.whyAsleep() : null,
                !part.live.isRunning(),
                part.isDrained(),
                part.isOutOfStep(),
                part.store.prepared().size(),
                part.live.steps,
                part.ends().stream()
                        .filter(end -> !(end.region instanceof KeyedBuffer))
                        .map(end -> report(part, end))
                        .toList(),
                part.blockages(),
                part.history == null ? null : part.store.history().bytes());
    }

    static void why(AssembledRegion region, int shard, End.Kind kind, String name, Consumer<Explanation> answer) {
        if (region instanceof ServedRegion served) {
            answer.accept(new Explanation(
                    NO_SHARD, served.lacks(kind).map(Inspection::cause).toList()));
            return;
        }
        int askShard = region.path().size() == 1 ? NO_SHARD : region.path().getFirst();
        Piece piece = region.piece(shard);
        if (piece == null) {
            answer.accept(
                    new Explanation(askShard, List.of(new Explanation.Cause(Explanation.Kind.UNREACHABLE, shard, ""))));
            return;
        }
        LiveEnd end = Stream.concat(piece.ends.stream(), piece.offeredEnds().stream())
                .filter(any -> any.kind() == kind && any.definition.name().equals(name))
                .findFirst()
                .orElse(null);
        List<Explanation.Cause> causes = new ArrayList<>();
        if (end == null) {
            answer.accept(new Explanation(askShard, causes));
            return;
        }
        if (end instanceof Fold fold) {
            Stream.concat(fold.ports.stream().filter(Inspection::isObstructed), fold.lacks())
                    .distinct()
                    .forEach(port -> causes.add(cause(port)));
            answer.accept(new Explanation(NO_SHARD, causes));
            return;
        }
        if (isObstructed(end)) {
            causes.add(cause(end));
        }

        if (end.fold != null && askShard != NO_SHARD) {
            end.fold.lacksBeside(end).forEach(port -> causes.add(cause(port)));
            answer.accept(new Explanation(askShard, causes, end.fold.definition.name()));
            return;
        }
        if (end instanceof BufferEnd own && own.isCutOff()) {
            causes.add(new Explanation.Cause(Explanation.Kind.HALF_CUT_OFF, shard, name));
        }
        region.negotiation().explain(end, findings -> {
            findings.forEach(finding -> causes.add(cause(shard, finding)));
            answer.accept(new Explanation(askShard, causes));
        });
    }

    private static PartReport.EndReport report(AssembledPart part, OwnEnd end) {
        List<PartReport.ClientReport> clients = new ArrayList<>();
        long waiting = end.store.holdsValue() ? 1 : end.store.items().size();
        if (end instanceof PortEnd port) {
            for (ClientLane lane : port.lanes()) {
                Ledger ledger = lane.ledger;
                int count = lane.waiting.count();
                long missingSeq = count > lane.arrived() ? ledger.nextSeq() + lane.arrived() : 0;
                clients.add(new PartReport.ClientReport(
                        ledger.client(), ledger.done(), ledger.nextSeq(), count, missingSeq, ledger.keptBytes()));
                waiting += count;
            }
        }
        int capacity = end instanceof BufferEnd buffered ? buffered.buffer.capacity() : 0;
        Long nextItem = end instanceof BufferEnd buffered && buffered.isSplit()
                ? end.store.items().end()
                : null;
        Value content = end.store.content();
        long heldBytes = content == null ? end.store.items().bytes() : content.size();
        double fullness = end instanceof BufferEnd buffered ? buffered.fullness() : 0;
        KeyedBuffer keyed =
                end.store.keyed() == null || end.store.isBehindFace() ? null : part.keyed(end.definition.name());
        if (keyed != null) {
            waiting = keyed.store.held();
            heldBytes = keyed.store.itemBytes();
            fullness = keyed.fullness();
        } else if (end.store.isBehindFace()) {
            waiting = 0;
            heldBytes = 0;
            capacity = 0;
            fullness = 0;
        }
        return new PartReport.EndReport(
                end.region.id,
                end.kind(),
                end.definition.name(),
                end.flowed,
                end.flowedBytes,
                end.refused,
                end.lastRefusal,
                waiting,
                heldBytes,
                capacity,
                fullness,
                end.holdsWritersBack(),
                end instanceof BufferEnd buffered
                        ? (keyed == null ? buffered.storageLimit() : keyed.storageLimit())
                        : end instanceof PortEnd port ? port.storageLimit() : null,
                end instanceof BufferEnd buffered && !end.store.isBehindFace()
                        ? (keyed == null ? backlog(part, buffered) : keyed.delay(buffered))
                        : null,
                nextItem,
                clients,
                end instanceof PortEnd port ? port.whyClosedToNewClients() : null,
                keyed == null ? null : keyed.summary(),
                keyed != null && keyed.holdsGroups(),
                keyed == null ? waiting : keyed.store.heldItems(),
                keyed == null ? null : keyed.report());
    }

    /** Resources that wait to be booked are there to stay, so they count only at a limit other than their places. */
    private static PartReport.@Nullable Delay backlog(AssembledPart part, BufferEnd end) {
        PartReport.Delay delay = end.delay();
        return delay == null || (!delay.heldBack() && part.pools().contains(end)) ? null : delay;
    }

    private static Explanation.Cause cause(int shard, Inquiry.Finding finding) {
        Obstacle obstacle = finding.obstacle();
        return switch (obstacle.kind()) {
            case END -> cause(requireNonNull(finding.end()));
            case UNSEEN -> new Explanation.Cause(Explanation.Kind.UNREACHABLE, obstacle.shard(), "");
            case STRUCTURE -> new Explanation.Cause(Explanation.Kind.STRUCTURE, shard, obstacle.detail());
        };
    }

    private static Explanation.Cause cause(LiveEnd end) {
        KeyedStore keyed = end instanceof OwnEnd own ? own.store.keyed() : null;
        return new Explanation.Cause(
                causeKind(end), end.piece.shard(), end.definition.name(), keyed != null && keyed.held() > 0);
    }

    private static Explanation.Kind causeKind(LiveEnd end) {
        if (isOverLimit(end)) {
            return Explanation.Kind.OVER_LIMIT;
        }
        if (isObstructed(end)) {
            return Explanation.Kind.IN_DOUBT;
        }
        return switch (end.kind()) {
            case PUT -> Explanation.Kind.NO_PUT;
            case TAKE -> Explanation.Kind.NO_TAKE;
            case PUSH -> Explanation.Kind.BUFFER_FULL;
            case POP -> end.awaitsItems() ? Explanation.Kind.BUFFER_UNREAD : Explanation.Kind.BUFFER_EMPTY;
            case CELL -> Explanation.Kind.IN_DOUBT;
        };
    }

    private static boolean isObstructed(LiveEnd end) {
        return end.knownOwner() != null
                || end.isBlocked()
                || isOverLimit(end)
                || (end instanceof PortEnd port && port.hasLanesAside());
    }

    private static boolean isOverLimit(LiveEnd end) {
        return end.kind() != End.Kind.POP && end instanceof OwnEnd own && own.holdsWritersBack();
    }
}
