package dev.tidelock.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Plays a script's commands on bare {@link Raft}s. No message moves and no time passes unless a command says so, and a
 * disk works at once unless it is stalled. The commands are listed in sim/README.md.
 */
final class Stage {
    private record Letter(String from, String to, Message message) {}

    private final Map<String, Actor> actors = new TreeMap<>();
    final Map<String, Custody> witnesses = new TreeMap<>();
    private final List<Letter> inFlight = new ArrayList<>();
    private final List<Letter> delayed = new ArrayList<>();
    private final Set<List<String>> suspicions = new HashSet<>();
    private final Map<Long, String> leaders = new HashMap<>();
    private final Map<Long, Position> committed = new HashMap<>();
    private final List<String> told = new ArrayList<>();
    private List<String> members = List.of();
    private Members sought = Members.of(members);
    private long nowNanos;
    private long nonces;
    private boolean quiet;
    private boolean rolledBack;

    /** Plays commands that are separated by semicolons, and returns what happened. */
    List<String> play(String commands) {
        told.clear();
        for (String command : Splitter.on(';').trimResults().split(commands)) {
            List<String> words = Splitter.on(' ').splitToList(command);
            quiet = words.getFirst().equals("quietly");
            obey(words.get(quiet ? 1 : 0), words.subList(quiet ? 2 : 1, words.size()));
            settle();
        }
        return List.copyOf(told);
    }

    private void obey(String verb, List<String> words) {
        List<Actor> named = words.stream()
                .filter(word -> word.matches("[a-z]"))
                .map(this::actor)
                .toList();
        switch (verb) {
            case "group" -> members = words;
            case "witness" ->
                words.forEach(id ->
                        witnesses.put(id, new Custody(this::nextNonce, (to, message) -> post(id, to, message))));
            case "pass" -> pass(Long.parseLong(words.getFirst()));
            case "disk" -> fill(named.getFirst(), words.subList(1, words.size()));
            case "start" -> named.forEach(actor -> actor.start(new Raft.Plan(members, false)));
            case "crash" -> named.forEach(Actor::crash);
            case "wipe" -> named.forEach(Actor::wipe);
            case "backup" -> named.forEach(Actor::backUp);
            case "rollback" -> {
                named.forEach(Actor::rollBack);
                rolledBack = true;
            }
            case "stall" -> named.forEach(actor -> actor.stalled = true);
            case "resume" -> named.forEach(actor -> actor.stalled = false);
            case "suspect" -> suspicions.add(List.of(words.getFirst(), words.getLast()));
            case "tick" -> named.forEach(this::tick);
            case "campaign" -> campaign(named);
            case "deliver" -> deliver(named, words);
            case "step" -> take(between(words)).ifPresent(this::hand);
            case "drop" -> inFlight.removeIf(words.isEmpty() ? _ -> true : between(words));
            case "delay" -> take(between(words)).ifPresent(delayed::add);
            case "release" -> {
                inFlight.addAll(delayed);
                delayed.clear();
            }
            case "decline" -> take(between(words.reversed())).ifPresent(this::decline);
            case "propose" -> propose(named.getFirst(), words.contains("large") ? 1 << 20 : 1);
            case "handover" -> named.getFirst().leader().handOver(words.getLast());
            case "members" -> {
                sought = Members.of(words);
                named.getFirst().leader().seekMembers(sought);
            }
            case "settled" -> tell(named.getFirst().leader().hasSettledOn(sought) ? "yes" : "no");
            case "survivors" -> {
                named.getFirst().crash();
                named.getFirst().start(new Raft.Plan(Members.of(words).current(), true));
            }
            case "snapshot" -> named.forEach(Actor::takeSnapshot);
            case "install" -> named.forEach(Actor::finishFetch);
            case "state" -> (named.isEmpty() ? actors.values() : named).forEach(actor -> tell(Words.of(actor)));
            default -> throw new IllegalArgumentException("there is no command " + verb);
        }
    }

    private static Predicate<Letter> between(List<String> ends) {
        return letter -> letter.from().equals(ends.getFirst()) && letter.to().equals(ends.getLast());
    }

    private void fill(Actor actor, List<String> terms) {
        for (String term : terms) {
            long index = actor.entries.size() + 1L;
            actor.entries.put(index, new Entry(index, Long.parseLong(term), false, ByteBuffer.allocate(1)));
        }
    }

    private void decline(Letter letter) {
        post(letter.to(), letter.from(), new Message.Absent(((Message.Question) letter.message()).nonce(), "no copy"));
    }

    private void propose(Actor actor, int bytes) {
        if (actor.leader().propose(ByteBuffer.allocate(bytes)) == 0) {
            tell(actor.id + " takes no more records");
        }
    }

    private void tick(Actor actor) {
        nowNanos = Math.max(nowNanos, actor.raft().dueNanos());
        actor.raft().tick();
    }

    private void pass(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        List.copyOf(actors.values()).stream()
                .filter(Actor::isUp)
                .forEach(actor -> actor.raft().tick());
    }

    /** All lose touch for so long that nobody has a leader, and then these are the first to ask for pre-votes. */
    private void campaign(List<Actor> candidates) {
        pass(TimeUnit.NANOSECONDS.toMillis(Raft.LONGEST_SILENCE_NANOS));
        settle();
        inFlight.clear();
        candidates.forEach(this::tick);
    }

    private void deliver(List<Actor> among, List<String> words) {
        Predicate<Letter> reachable = letter ->
                among.isEmpty() || (among.contains(actor(letter.from())) && among.contains(actor(letter.to())));
        int lostIndex = words.contains("losing") ? Integer.parseInt(words.getLast()) : 0;
        int leadersBefore = leaders.size();
        while (!words.contains("until-elected") || leaders.size() == leadersBefore) {
            Letter letter = take(reachable).orElse(null);
            if (letter == null) {
                return;
            }
            if (!(letter.message() instanceof Message.Append append
                    && append.entries().stream().anyMatch(entry -> entry.index() == lostIndex))) {
                hand(letter);
            }
        }
    }

    private Optional<Letter> take(Predicate<Letter> wanted) {
        Optional<Letter> first = inFlight.stream().filter(wanted).findFirst();
        first.ifPresent(inFlight::remove);
        return first;
    }

    private void hand(Letter letter) {
        Custody witness = witnesses.get(letter.to());
        if (witness != null && isForWitness(letter)) {
            witness.hear(letter.from(), letter.message());
            return;
        }
        Actor receiver = actor(letter.to());
        if (receiver.isUp()) {
            if (!quiet) {
                tell("  " + letter.from() + " > " + letter.to() + "  " + Words.of(letter.message()));
            }
            suspicions.remove(List.of(letter.from(), letter.to()));
            receiver.raft().receive(letter.from(), letter.message());
            settle();
        }
    }

    /** A witness with a copy's name is that copy's machine, which hears only what the copy asks of it. */
    private boolean isForWitness(Letter letter) {
        Message message = letter.message();
        return !members.contains(letter.to())
                || (letter.from().equals(letter.to())
                        && (message instanceof Message.Lodge
                                || message instanceof Message.Revoke
                                || message instanceof Message.Question));
    }

    /** Lets the disks work, and checks what no transcript may show, however it was made. */
    private void settle() {
        for (Actor actor : List.copyOf(actors.values())) {
            if (actor.isUp()) {
                actor.work();
                check(actor.id, actor.raft());
            }
        }
    }

    private void check(String id, Raft raft) {
        if (raft.leading() != null) {
            String earlier = leaders.putIfAbsent(raft.term(), id);
            checkState(earlier == null || earlier.equals(id), "%s and %s lead in term %s", earlier, id, raft.term());
            if (earlier == null) {
                tell(id + " leads in term " + raft.term());
            }
        }
        for (long index = raft.baseIndex(); !rolledBack && index <= raft.commitIndex(); index++) {
            Position position = raft.log.positionAt(index);
            Position first = committed.computeIfAbsent(index, _ -> position);
            checkState(first.equals(position), "%s has committed %s in place of %s", id, position, first);
        }
    }

    Actor actor(String id) {
        return actors.computeIfAbsent(id, _ -> new Actor(this, id));
    }

    long nowNanos() {
        return nowNanos;
    }

    long nextNonce() {
        return ++nonces;
    }

    boolean isSuspected(String server, String by) {
        return !actor(server).isUp() || suspicions.contains(List.of(server, by));
    }

    void post(String from, String to, Message message) {
        inFlight.add(new Letter(from, to, message));
    }

    void tell(String line) {
        told.add(line);
    }
}
