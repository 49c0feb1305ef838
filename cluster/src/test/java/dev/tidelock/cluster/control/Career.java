package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.Definition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A connector that the reference semantics runs through a series of changes. */
final class Career {
    private final Random random;
    private final List<Reenactment> runs = new ArrayList<>();
    private final StringBuilder story = new StringBuilder();
    private Definition running;
    private @Nullable Bequest latest;

    Career(String text, Random random) {
        this.random = random;
        running = Bequest.define(text);
        runs.add(new Reenactment(running, random));
        story.append(text);
    }

    Definition running() {
        return running;
    }

    Reenactment run() {
        return runs.getLast();
    }

    /** Null if it is refused. */
    @Nullable
    Bequest change(String text) {
        Definition next = Bequest.define(text);
        Bequest change =
                latest == null ? new Bequest(running, run()::contents, next) : latest.then(run()::contents, next);
        if (!change.inheritance.losses().isEmpty()) {
            return null;
        }
        latest = change;
        running = next;
        runs.add(new Reenactment(next, random));
        change.contents.forEach(run()::fill);
        story.append("\n").append(text).append("\n").append(change.contents);
        return change;
    }

    List<String> taken(String reader) {
        return runs.stream()
                .flatMap(run -> run.taken.getOrDefault(reader, List.of()).stream())
                .toList();
    }

    @Override
    public String toString() {
        return story.toString();
    }
}
