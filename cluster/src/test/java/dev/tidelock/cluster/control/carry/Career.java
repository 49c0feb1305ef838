package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Reenactment.Exit;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A connector that the reference semantics runs through a series of changes. Its dead letters all lie in one buffer. */
final class Career {
    private record Letter(Exit exit, long deployment) {
        @Override
        public String toString() {
            return exit.value() + " from " + exit.place() + " of " + deployment;
        }
    }

    private final Random random;
    private final List<Reenactment> runs = new ArrayList<>();
    private final List<Letter> letters = new ArrayList<>();
    private Definition running;
    private Layout layout;

    Career(Definition first, Random random) {
        this.random = random;
        running = first;
        layout = Layouts.of(0, "", first);
        runs.add(new Reenactment(first.connector(), random));
    }

    Definition running() {
        return running;
    }

    Reenactment run() {
        return runs.getLast();
    }

    /** With the dead letters. */
    Stream<Value> held() {
        return Stream.concat(run().held(), deadLetters());
    }

    Stream<Value> deadLetters() {
        return letters().stream().map(letter -> letter.exit.value());
    }

    /** Oldest first. */
    List<Exit> taken() {
        return runs.stream().flatMap(run -> run.taken.stream()).toList();
    }

    /** Those since the first change. */
    Stream<Meeting> meetings() {
        return runs.stream().skip(1).flatMap(run -> run.meetings.stream());
    }

    /** Returns whether it was accepted. */
    boolean change(Definition next) {
        List<Found> stocks = stocks();
        var inheritance = new Inheritance(stocks, layout, running, next);
        if (!inheritance.losses().isEmpty()) {
            layout = inheritance.refused(layout);
            return false;
        }
        var consignments = new Consignments(inheritance.heirs(), stocks, next);
        var heir = new Reenactment(next.connector(), random);
        List<Letter> all = List.copyOf(letters());
        for (Part part : next.plan().parts()) {
            List<End> ends = Bequest.ends(part);
            for (Move move : consignments.to(part.shard()).stream()
                    .flatMap(consignment -> consignment.moves().stream())
                    .toList()) {
                End end = ends.get(move.end());
                Letter letter = move.letter() == null
                        ? null
                        : all.get((int) move.letter().number());
                if (!Layout.BufferPlace.isForDeadLetters(end.name())) {
                    heir.receive(end, move, run(), letter == null ? null : letter.exit.value());
                    letters.remove(letter);
                }
            }
        }
        layout = Layouts.of(runs.size(), "", next).withLineage(inheritance.lineage());
        running = next;
        runs.add(heir);
        return true;
    }

    /** Returns how many letters went back. */
    int retry() {
        int before = letters().size();
        List<Intent.Letter> chosen = new ArrayList<>();
        for (int number = 0; number < before; number++) {
            Letter letter = letters.get(number);
            long place = number;
            requireNonNull(layout.lineage())
                    .wayBack(letter.exit.place(), letter.deployment, letter.exit.number(), layout.id())
                    .ifPresent(
                            way -> chosen.add(new Intent.Letter(layout.id(), office(), place, way.end(), way.past())));
        }
        if (!chosen.isEmpty()) {
            var intent = new Intent.Release("call", chosen, Intent.Progress.NONE);
            var _ = change(new Definition(running.connector(), running.placement(), running.plan(), intent));
        }
        return before - letters.size();
    }

    @Override
    public String toString() {
        return run() + (letters().isEmpty() ? "" : " and " + letters);
    }

    private List<Letter> letters() {
        run().setAside.forEach(exit -> letters.add(new Letter(exit, layout.id())));
        run().setAside.clear();
        return letters;
    }

    private String office() {
        return Bequest.holders(running).stream()
                .filter(Layout.BufferPlace::isForDeadLetters)
                .findFirst()
                .orElse("");
    }

    private List<Found> stocks() {
        List<Found> stocks = new ArrayList<>();
        for (Part part : running.plan().parts()) {
            for (End end : Bequest.ends(part)) {
                String name = end.name();
                if (end.kind() == End.Kind.POP && Layout.BufferPlace.isForDeadLetters(name)) {
                    int count = name.equals(office()) ? letters().size() : 0;
                    stocks.add(new Found(part.shard(), new Stock(end.kind(), name, count, 0, 0)));
                } else if (end.kind() == End.Kind.CELL
                        || (end.kind() == End.Kind.POP && Buffer.nameAt(name).equals(name))) {
                    stocks.add(new Found(part.shard(), run().stock(end)));
                }
            }
        }
        return stocks;
    }
}
