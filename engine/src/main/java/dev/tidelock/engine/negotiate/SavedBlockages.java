package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.RackLane;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.negotiate.Blockages.Item;
import dev.tidelock.engine.negotiate.Blockages.Note;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Effect.Blockage.Holder;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Blockages} of one fragment that refused puts have shown. No later search can meet those again, so they are logged. */
final class SavedBlockages {
    private static final int LEVEL = 4;

    private final Negotiation negotiation;
    private final Region region;

    SavedBlockages(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
    }

    void save(Note note) {
        if (region.context.host.level() < LEVEL) {
            return;
        }
        List<Holder> holders = note.items().stream()
                .map(item -> new Holder(
                        item.end().definition.name(),
                        item.held() == null ? item.index() : item.held().number,
                        item.fingerprint()))
                .toList();
        if (saved().noneMatch(known -> known.holders().equals(holders))) {
            region.part.write(new Effect.Blockage(
                    ((OwnEnd) region.own.ends.getFirst()).store.index(),
                    holders,
                    note.fault().expression(),
                    note.fault().error()));
        }
        for (int place = 0; place < holders.size(); place++) {
            if (note.items().get(place).end() instanceof MirrorEnd far) {
                tellHome(
                        far,
                        Messages.Loans.Blockage.newBuilder()
                                .setIndex(holders.get(place).index())
                                .setFingerprint(holders.get(place).fingerprint())
                                .setExpression(note.fault().expression())
                                .setError(note.fault().error()));
                far.blamed = far.kind() == End.Kind.CELL;
            }
        }
    }

    /** A change hands state on only with the items, so their home keeps a report too. It goes ahead of the share that refuses the put. */
    private void tellHome(MirrorEnd end, Messages.Loans.Blockage.Builder blockage) {
        negotiation.forward(Messages.Loans.newBuilder()
                .addAllRoute(end.piece.route)
                .addBlockages(blockage.setEnd(end.index))
                .build());
    }

    void receive(Messages.Loans loans) {
        for (Messages.Loans.Blockage told : loans.getBlockagesList()) {
            if (region.part.isRunning() && region.own.offeredEnds().get(told.getEnd()) instanceof OwnEnd end) {
                var blockage = new Effect.Blockage(
                        end.store.index(),
                        List.of(new Holder("", told.getIndex(), told.getFingerprint())),
                        told.getExpression(),
                        told.getError());
                if (!region.part.store.blockages().contains(blockage)) {
                    region.part.write(blockage);
                }
                region.report(end);
            }
        }
    }

    /** Whether the cell's home has a report that names it alone. */
    boolean blames(LiveEnd cell) {
        return cell instanceof MirrorEnd far
                ? far.blamed
                : !isEmpty()
                        && saved().anyMatch(saved ->
                                saved.holders().getFirst().name().isEmpty() && cell.equals(ownEnd(saved.end())));
    }

    /** A step with a put is about to use those ends. It ends what they had blocked, and so has any step that took one of the items. */
    void noteStep(View view, Set<LiveEnd> usedWithPut) {
        saved().filter(saved -> {
                    List<LiveEnd> ends = saved.holders().stream()
                            .map(holder -> endOf(saved, holder, view))
                            .filter(Objects::nonNull)
                            .toList();
                    return ends.size() == saved.holders().size()
                            && (usedWithPut.containsAll(ends) || hasOtherCell(saved, ends));
                })
                .toList()
                .forEach(saved -> region.part.write(saved.ended()));
        for (LiveEnd end : usedWithPut) {
            if (end instanceof MirrorEnd cell && cell.blamed) {
                cell.blamed = false;
                tellHome(cell, Messages.Loans.Blockage.newBuilder());
            }
        }
    }

    boolean isEmpty() {
        return region.part.store.blockages().isEmpty();
    }

    /** Those whose items are known to be where they were. */
    Stream<PartReport.Blockage> standing(@Nullable View view) {
        return saved().filter(this::mayStillFail).mapMulti((saved, out) -> {
            List<Item> items = saved.holders().stream()
                    .map(holder -> itemOf(endOf(saved, holder, view), holder))
                    .filter(Objects::nonNull)
                    .toList();
            if (items.size() == saved.holders().size() && items.stream().allMatch(Item::stays)) {
                items.forEach(Item::suspect);
                out.accept(Blockages.report(items, saved.expression(), saved.error(), true));
            }
        });
    }

    private Stream<Effect.Blockage> saved() {
        return region.part.store.blockages().stream().filter(saved -> ownEnd(saved.end()) != null);
    }

    private @Nullable LiveEnd ownEnd(int number) {
        return region.own.ends.stream()
                .filter(end -> ((OwnEnd) end).store.index() == number)
                .findAny()
                .orElse(null);
    }

    private @Nullable LiveEnd endOf(Effect.Blockage saved, Holder holder, @Nullable View view) {
        if (holder.name().isEmpty()) {
            return ownEnd(saved.end());
        }
        return (view == null ? region.own.ends.stream().map(LiveEnd.class::cast) : view.ends())
                .filter(end -> end.kind() == End.Kind.POP || end.kind() == End.Kind.CELL)
                .filter(end -> end.definition.name().equals(holder.name()))
                .findAny()
                .orElse(null);
    }

    private static @Nullable Item itemOf(@Nullable LiveEnd end, Holder holder) {
        RackLane rack = end == null ? null : end.rackLane();
        Rack.Held held = rack == null ? null : rack.rack().numbered(holder.index());
        return end == null || (rack != null && held == null)
                ? null
                : new Item(end, holder.index(), holder.fingerprint(), held);
    }

    /** Only a cell can hold an item again that has left it. */
    private static boolean hasOtherCell(Effect.Blockage saved, List<LiveEnd> ends) {
        for (int place = 0; place < ends.size(); place++) {
            LiveEnd end = ends.get(place);
            if (end.kind() == End.Kind.CELL
                    && end.piece.isOwn()
                    && LiveEnd.fingerprint(end.content())
                            != saved.holders().get(place).fingerprint()) {
                return true;
            }
        }
        return false;
    }

    /** False if a change is known to have removed its expression. */
    private boolean mayStillFail(Effect.Blockage saved) {
        Fragment fragment = region.own.fragment;
        return !saved.holders().getFirst().name().isEmpty()
                || saved.expression().isEmpty()
                || !fragment.cuts().isEmpty()
                || fragment.atoms().stream()
                        .flatMap(atom -> expressions(atom.primitive()))
                        .anyMatch(saved.expression()::equals);
    }

    private static Stream<String> expressions(Primitive channel) {
        return switch (channel) {
            case Primitive.Filter(String text) -> Stream.of(text);
            case Primitive.Transformer(String text) -> Stream.of(text);
            case Primitive.InletCheck check -> Stream.of(check.buffer().key());
            case Primitive.Rules rules -> rules.rules().stream().flatMap(SavedBlockages::expressions);
            default -> Stream.empty();
        };
    }

    private static Stream<String> expressions(Rule rule) {
        return Stream.concat(
                Stream.concat(rule.outputs().stream(), rule.updates().stream())
                        .flatMap(assignment -> expressions(assignment.term())),
                rule.guards().stream().flatMap(SavedBlockages::expressions));
    }

    private static Stream<String> expressions(Guard guard) {
        return switch (guard) {
            case Guard.Equal(Term left, Term right) -> Stream.concat(expressions(left), expressions(right));
            case Guard.Not(var guards) -> guards.stream().flatMap(SavedBlockages::expressions);
            case Guard.Fits(String text) -> Stream.of(text);
        };
    }

    private static Stream<String> expressions(Term term) {
        return term instanceof Term.Cel cel
                ? Stream.concat(
                        Stream.of(cel.expression()), cel.arguments().stream().flatMap(SavedBlockages::expressions))
                : Stream.empty();
    }
}
