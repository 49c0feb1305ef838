package dev.tidelock.cluster.control.carry;

import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.cluster.catalog.Overrides;
import dev.tidelock.compiler.compare.EditKind;
import dev.tidelock.compiler.compare.Position;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides, for each buffer and cell of a changed connector, whether its contents are kept, start afresh or forbid the change. */
final class CarryOver {
    /** The holders whose contents, or lack of any, go to their heirs. */
    final List<Match> kept = new ArrayList<>();

    final List<String> destinations = new ArrayList<>();
    final List<String> restarts = new ArrayList<>();
    final List<String> losses = new ArrayList<>();

    final Lineage lineage;

    /** Of the running connector, should it go on. */
    final Lineage present;

    /** The matches whose items go to their heirs. */
    private final List<Match> carried = new ArrayList<>();

    /** Empty holders among items, whose own tokens are out while the change gives them others or none. */
    private final List<Match> lenders = new ArrayList<>();

    /** The holders for which an operator is asked already. */
    private final Set<Holder> doubted = new HashSet<>();

    private final Succession succession;
    private final Function<Holder, List<Stock>> stocks;
    private final ItemHistories itemHistories;

    /** See {@link Overrides#heirs}. */
    private final Map<String, String> chosenHeirs;

    CarryOver(Succession succession, Function<Holder, List<Stock>> stocks, Lineage past, Overrides overrides) {
        this.chosenHeirs = overrides.heirs();
        this.succession = succession;
        this.stocks = stocks;
        this.itemHistories = new ItemHistories(succession, past, stocks);
        Set<String> stranded = Set.copyOf(past.stranded());
        Map<Integer, List<Match>> circuits = new TreeMap<>();
        Set<Holder> withItems = new HashSet<>();
        for (Match match : succession.matches()) {
            if (match.mayHoldItems(stranded)) {
                if (judgeItems(match)) {
                    withItems.add(match.before());
                }
            } else {
                circuits.computeIfAbsent(match.circuit(), _ -> new ArrayList<>())
                        .add(match);
            }
        }
        judgeLenders(withItems);
        Set<Integer> turnedBack = new HashSet<>();
        circuits.forEach((circuit, places) -> {
            if (judgeTokens(circuit, places)) {
                turnedBack.add(circuit);
            }
        });
        succession.steeredBy(turnedBack).stream()
                .filter(holder -> !holder.register() && withItems.contains(holder) && !isKept(holder))
                .forEach(holder -> object(
                        holder,
                        "a ring of tokens that steers " + (contents(holder) == 1 ? "it" : "them")
                                + " would start afresh"));
        Set<String> origins = overrides.letters().stream()
                .map(Overrides.Letter::origin)
                .filter(Objects::nonNull)
                .flatMap(end -> Stream.of(end, Buffer.nameAt(end)))
                .collect(Collectors.toSet());
        lineage = itemHistories.next(
                carried.stream()
                        .filter(match -> withItems.contains(match.before()))
                        .toList(),
                succession.stranded(holder -> withItems.contains(holder) || holder.hasSlotIn(origins)),
                overrides.letters());
        present = itemHistories.present();
    }

    /** A dead letter counts as content of the holder that it left, so it can go back only where items would be carried. */
    Optional<Lineage.Rename> waysBack(long deployment, Consumer<String> notes) {
        Map<String, String> heirs = new TreeMap<>();
        Map<String, Position> positions = new TreeMap<>();
        Map<String, Lineage.Suspects> suspects = new TreeMap<>();
        Map<Holder, Match> matches = new LinkedHashMap<>();
        succession.matches().forEach(match -> matches.put(match.before(), withChosenHeir(match)));
        kept.forEach(match -> matches.put(match.before(), match));
        Map<String, Set<EditKind>> pasts = present.pastsOfLetters();
        matches.forEach((holder, match) -> {
            Holder heir = match.heir();
            Position position = isKept(holder) ? match.position().cleared() : match.position();
            boolean barred = position.isPartway(Set.of()) || (!isKept(holder) && succession.lacksPartners(match));
            boolean someStay = barred;
            for (Succession.Slot slot : holder.slots()) {
                String name = slot.name();
                Lineage.Suspects own = present.suspectsIn(name);
                someStay |= position.isPartway(Lineage.ofLetter(own.past(), pasts.getOrDefault(name, Set.of())));
                if (heir == null || barred) {
                    heirs.put(name, Lineage.GONE);
                    continue;
                }
                if (!heir.slots().equals(holder.slots())) {
                    heirs.put(name, heir.slots().getFirst().name());
                    heirs.remove(name, name);
                }
                positions.put(name, position);
                suspects.put(name, own);
            }
            if (heir != null && someStay) {
                notes.accept("any dead letters from %s%s could not be retried afterwards [--keep '%s']"
                        .formatted(
                                name(holder),
                                barred ? "" : " that may be older than an earlier change",
                                holder.name()));
            }
        });
        positions.values().removeIf(Position.APART::equals);
        suspects.values().removeIf(own -> own.past().isEmpty());
        return heirs.isEmpty() && positions.isEmpty() && suspects.isEmpty()
                ? Optional.empty()
                : Optional.of(new Lineage.Rename(deployment, heirs, positions, suspects));
    }

    /**
     * Where puts can reach, a token may be an acknowledged item that looks like one.
     *
     * @return whether it holds items
     */
    private boolean judgeItems(Match match) {
        Holder before = match.before();
        Holder heir = match.heir();
        long count = before.register() ? count(before) : contents(before);
        boolean reseeded =
                heir != null && heir.initial() != before.initial() && !(before.register() && contents(before) > 0);
        if (count > 0) {
            carry(match, reseeded);
            return true;
        }
        // Credits that were used up in the old way may never come back in the new.
        reseeded |= match.spentOtherwise();
        if ((reseeded || heir == null) && before.startsWithTokens()) {
            lenders.add(match);
        }
        if (heir != null && reseeded) {
            restart(heir);
        } else if (heir != null) {
            kept.add(match);
        }
        return false;
    }

    private void carry(Match paired, boolean reseeded) {
        Holder before = paired.before();
        Match match = withChosenHeir(paired);
        Holder heir = match.heir();
        String holds = holds(before);
        String objection = succession.hasAllCredits(match, contents(before)) ? null : itemHistories.objection(match);
        Optional<String> renamed = chosenHeir(before).filter(name -> !before.isNamed(name));
        if (renamed.isPresent() && (heir == null || !heir.isNamed(renamed.get()))) {
            losses.add(holds + ", and the new connector has no " + renamed.get() + " that is free for them");
        } else if (heir == null) {
            losses.add("%s, and %s [--keep '%s=NEW' or --drop '%<s']".formatted(holds, match.remark(), before.name()));
        } else if (!fits(match)) {
            losses.add("%s, more than its new capacity [--drop '%s']".formatted(holds, before.name()));
        } else if (objection != null && !isKept(before)) {
            object(before, objection);
        } else if (reseeded && !isKept(before)) {
            object(
                    before,
                    "would start with " + Inheritance.items(heir.initial()) + " in place of " + before.initial());
        } else {
            boolean stays = heir.name().equals(match.before().name());
            String verb = (stays ? "stay" : "move") + (contents(match.before()) == 1 ? "s" : "");
            destinations.add(holds + ", which " + verb + (stays ? "" : " to " + heir.name()) + ", " + match.remark());
            kept.add(match);
            carried.add(match);
        }
    }

    private Match withChosenHeir(Match match) {
        Holder before = match.before();
        return chosenHeir(before)
                .filter(name -> match.heir() == null || !before.isNamed(name))
                .flatMap(name -> succession.vacant(before, name))
                .filter(heir -> kept.stream().noneMatch(other -> heir.equals(other.heir())))
                .map(match::withHeir)
                .orElse(match);
    }

    private Optional<String> chosenHeir(Holder holder) {
        return chosenHeirs.entrySet().stream()
                .filter(entry -> holder.isNamed(entry.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    private boolean isKept(Holder holder) {
        return chosenHeir(holder).isPresent();
    }

    private void object(Holder holder, String objection) {
        doubted.add(holder);
        losses.add(holds(holder) + ", and " + objection + flags(holder));
    }

    private static String flags(Holder holder) {
        return " [--keep '%s' or --drop '%<s']".formatted(holder.name());
    }

    /** Tokens that come back would be too many. That does not matter where none are to be left. */
    private void judgeLenders(Set<Holder> withItems) {
        Set<Holder> chosen = lenders.stream().map(Match::before).collect(Collectors.toSet());
        Set<Holder> line = succession.inLineWith(chosen::contains);
        boolean amongTokens = line.stream().anyMatch(withItems::contains)
                && (succession.addsTokensAmongItems()
                        || succession.matches().stream()
                                .anyMatch(match -> line.contains(match.before()) && getsTokens(match)));
        List<Holder> undecided = withItems.stream()
                .filter(holder -> !isKept(holder))
                .sorted(Comparator.comparing(Holder::name))
                .toList();
        for (Match lender : lenders) {
            Optional<Holder> suspect = undecided.stream()
                    .filter(holder -> getsTokens(lender) || (amongTokens && line.contains(holder)))
                    .findFirst();
            if (suspect.isPresent() && !doubted.contains(suspect.get())) {
                losses.add(name(lender.before()) + (lender.heir() == null ? " would go" : " would start afresh")
                        + ", while held items may have its tokens" + flags(suspect.get()));
            }
        }
    }

    private static boolean getsTokens(Match match) {
        Holder heir = match.heir();
        return heir != null && heir.startsWithTokens();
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
        List<Match> ring =
                places.stream().filter(match -> !match.before().register()).toList();
        if (ring.isEmpty()
                || (!succession.isReseeded(circuit) && ring.stream().allMatch(this::fits))
                || places.stream().allMatch(match -> match.heir() == null && !Succession.isContested(match))) {
            buffers.stream().filter(match -> match.heir() != null).forEach(kept::add);
            cells.forEach(this::judgeCell);
            return false;
        }
        restarts.add("the ring of tokens with " + name(ring.getFirst().before()) + " starts afresh");
        return places.stream().map(Match::before).anyMatch(holder -> contents(holder) != holder.initial())
                || cells.stream().anyMatch(match -> count(match.before()) > 0);
    }

    /** Of a circuit that goes on. A register that is still as it started takes its new start. */
    private void judgeCell(Match match) {
        Holder heir = match.heir();
        if (count(match.before()) > 0) {
            carry(match, false);
        } else if (heir != null && heir.register() && !match.sameStart()) {
            restart(heir);
        } else if (heir != null) {
            kept.add(match);
        }
    }

    private void restart(Holder heir) {
        restarts.add(name(heir) + " starts afresh, with " + Inheritance.items(heir.initial()));
    }

    private boolean fits(Match match) {
        return contents(match.before())
                <= (match.heir() == null ? 0 : match.heir().capacity());
    }

    private long count(Holder holder) {
        return stocks.apply(holder).stream().mapToLong(Stock::items).sum();
    }

    /** Unlike {@link #count}, it includes a cell's initial value. */
    private long contents(Holder holder) {
        return holder.kind() == End.Kind.CELL
                ? stocks.apply(holder).stream()
                        .filter(stock -> stock.front() != 0)
                        .count()
                : count(holder);
    }

    private String holds(Holder holder) {
        return Inheritance.holds(holder.kind(), holder.name(), contents(holder));
    }

    private static String name(Holder holder) {
        return Inheritance.called(holder.kind(), holder.name());
    }
}
