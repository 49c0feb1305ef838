package dev.tidelock.cluster.control;

import dev.tidelock.compiler.Succession;
import dev.tidelock.compiler.Succession.Holder;
import dev.tidelock.compiler.Succession.Match;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Decides, for each buffer and cell of a changed connector, whether its contents are kept, start afresh or forbid the change. */
final class Fates {
    /** The holders whose contents, or lack of any, go to their heirs. */
    final List<Match> kept = new ArrayList<>();

    final List<String> destinations = new ArrayList<>();
    final List<String> restarts = new ArrayList<>();
    final List<String> losses = new ArrayList<>();

    /** The new buffers and cells to which acknowledged items can get, although no put can. */
    final List<String> stranded;

    /** Buffers that are to start with other tokens while all their old ones are out. */
    private final List<Holder> lenders = new ArrayList<>();

    private final Succession succession;
    private final ToLongFunction<Holder> counts;
    private final boolean approved;

    /** @param approved whether the change can no longer be refused, so that items go to any heir that has room */
    Fates(Succession succession, ToLongFunction<Holder> counts, Set<String> strandedBefore, boolean approved) {
        this.approved = approved;
        this.succession = succession;
        this.counts = counts;
        Map<Integer, List<Match>> circuits = new TreeMap<>();
        Set<Holder> withItems = new HashSet<>();
        for (Match match : succession.matches()) {
            if (match.circuit() == Succession.NO_CIRCUIT
                    || match.before().slots().stream().anyMatch(slot -> strandedBefore.contains(slot.name()))) {
                judgeItems(match);
                if (count(match) > 0) {
                    withItems.add(match.before());
                }
            } else {
                circuits.computeIfAbsent(match.circuit(), _ -> new ArrayList<>())
                        .add(match);
            }
        }
        if (!withItems.isEmpty()) {
            lenders.forEach(lender -> losses.add(
                    "buffer " + lender.name() + " would start afresh, while held items may have its tokens"));
        }
        Set<Integer> turnedBack = new HashSet<>();
        circuits.forEach((circuit, places) -> {
            if (judgeTokens(circuit, places) && !approved) {
                turnedBack.add(circuit);
            }
        });
        succession.steeredBy(turnedBack).stream()
                .filter(holder -> holder.kind() == End.Kind.POP && withItems.contains(holder))
                .forEach(holder -> losses.add(holds(holder) + ", and a ring of tokens that steers "
                        + (counts.applyAsLong(holder) == 1 ? "it" : "them") + " would start afresh"));
        stranded = succession.stranded(withItems::contains);
    }

    private void judgeItems(Match match) {
        Holder heir = match.heir();
        boolean reseeded = !approved
                && heir != null
                && heir.kind() == End.Kind.POP
                && heir.initial() != match.before().initial();
        if (count(match) == 0) {
            if (heir != null && reseeded) {
                restarts.add("buffer " + heir.name() + " starts afresh, with " + Inheritance.items(heir.initial()));
                if (match.before().initial() > 0 && heir.initial() > 0) {
                    lenders.add(heir);
                }
            } else if (heir != null) {
                kept.add(match);
            }
            return;
        }
        String holds = holds(match.before());
        if (heir == null) {
            losses.add(holds + ", and " + match.remark());
        } else if (!fits(match)) {
            losses.add(holds + ", more than its new capacity");
        } else if (match.objection() != null && !approved) {
            losses.add(holds + ", and " + match.objection());
        } else if (reseeded) {
            losses.add(holds + ", and would start with " + Inheritance.items(heir.initial()) + " in place of "
                    + match.before().initial());
        } else {
            boolean stays = heir.name().equals(match.before().name());
            String verb = (stays ? "stay" : "move") + (count(match) == 1 ? "s" : "");
            destinations.add(holds + ", which " + verb + (stays ? "" : " to " + heir.name()) + ", " + match.remark());
            kept.add(match);
        }
    }

    /**
     * A ring must not end up with a token too few or too many, so then all its places start afresh.
     *
     * @return whether that takes its tokens from where they are
     */
    private boolean judgeTokens(int circuit, List<Match> places) {
        Map<Boolean, List<Match>> byCell = places.stream()
                .collect(Collectors.partitioningBy(match -> match.before().kind() == End.Kind.CELL));
        List<Match> buffers = byCell.getOrDefault(false, List.of());
        List<Match> cells = byCell.getOrDefault(true, List.of());
        if (buffers.isEmpty()
                || (!succession.isReseeded(circuit) && buffers.stream().allMatch(this::fits))) {
            buffers.stream().filter(match -> match.heir() != null).forEach(kept::add);
            cells.forEach(this::judgeItems);
            return false;
        }
        if (places.stream().allMatch(match -> match.heir() == null && !Succession.isContested(match))) {
            cells.forEach(this::judgeItems);
            return false;
        }
        restarts.add(
                "the ring of tokens with buffer " + buffers.getFirst().before().name() + " starts afresh");
        return buffers.stream().anyMatch(match -> count(match) != match.before().initial())
                || cells.stream().anyMatch(match -> count(match) > 0);
    }

    private boolean fits(Match match) {
        return count(match) <= (match.heir() == null ? 0 : match.heir().capacity());
    }

    private long count(Match match) {
        return counts.applyAsLong(match.before());
    }

    private String holds(Holder holder) {
        return Inheritance.holds(holder.kind(), holder.name(), counts.applyAsLong(holder));
    }
}
