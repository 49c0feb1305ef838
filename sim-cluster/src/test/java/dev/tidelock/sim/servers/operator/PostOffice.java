package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.client.proto.Open;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stamp and a mailbox. Two writers address three readers, of which the first is away during the storm, and a clerk takes what is unclaimed. */
final class PostOffice extends Resident {
    private static final String NAME = "post";
    private static final String CLERK = "clerk";
    private static final List<String> READERS = List.of("reader-1", "reader-2", "reader-3");

    /** A change to or from the second is refused unless the mailbox is empty. */
    private static final List<Connector> SHAPES = List.of(
            shape("value.value.to", "1h", 1000),
            shape("value['value'].to", "1h", 1000),
            shape("value.value.to", "1h", 3),
            shape("value.value.to", "2s", 1000));

    /** A put, as its stamp names it. */
    private record Letter(String writer, long seq) {}

    private final List<User> writers;
    private final List<User> readers;
    private final User clerk;

    PostOffice(Stage stage) {
        super(stage, NAME, "mailbox", SHAPES);
        writers = List.of(new User("in", "writer-1"), new User("in", "writer-2"));
        readers = READERS.stream().map(name -> new User("out", name)).toList();
        clerk = new User("unclaimed", CLERK);
    }

    /** Has the shapes compiled, on real threads. */
    static void prepare() {}

    private static Connector shape(String to, String time, int capacity) {
        return Treo.compileText("main", """
                import reo.mailbox; import reo.stamp;
                main(in, out, unclaimed) { stamp(in, stamped) mailbox<"%s", "%s", %d>(stamped, out, unclaimed) }""".formatted(to, time, capacity), Map.of());
    }

    @Override
    void begin() {
        deploy(SHAPES.getFirst()).require("deploy");
    }

    @Override
    void startClients() {
        for (User writer : writers) {
            whileStormy(
                    world.mix.bulky ? 80 : 300,
                    () -> writer.send(world.pick(READERS), Duration.ofNanos(world.span(1500))));
        }
        for (User taker : takers().subList(1, takers().size())) {
            whileStormy(world.pick(List.of(50, 1500, 5000)), () -> taker.take(Duration.ofNanos(world.span(1500))));
        }
    }

    /** Leaves some items behind, for a backup. */
    @Override
    BooleanSupplier audit() {
        awaitClients();
        requireDelivered();
        READERS.forEach(to -> writers.getFirst().send(to, PATIENCE));
        return () -> true;
    }

    /** The writers, the readers and the mailbox must be as they were at one instant of the cut. */
    @Override
    void auditRestored(Span cut) {
        for (User user : Stream.concat(writers.stream(), takers().stream()).toList()) {
            user.resume(Open.newBuilder());
            require(
                    user.completed.stream()
                            .allMatch(call -> call.seq() < user.seq
                                    ? call.sentNs() <= cut.answeredNanos()
                                    : call.answeredNs() >= cut.sentNanos()),
                    user.name + " is restored as it never was during the cut: next seq " + user.seq);
            user.completed.removeIf(call -> call.seq() >= user.seq);
        }
        requireDelivered();
        world.note("mailbox is restored", "");
    }

    private List<User> takers() {
        return Stream.concat(readers.stream(), Stream.of(clerk)).toList();
    }

    /** Takes all that is left. Each put must then have left once, at its own name and in order, or unclaimed. */
    private void requireDelivered() {
        takers().forEach(User::drain);
        Map<Letter, JsonNode> sent = new HashMap<>();
        for (User writer : writers) {
            writer.completed.forEach(put -> sent.put(new Letter(writer.name, put.seq()), tree(put)));
        }
        for (User taker : takers()) {
            Map<String, Long> lastByWriter = new HashMap<>();
            for (Call take : taker.completed) {
                JsonNode stamp = tree(take);
                var letter = new Letter(
                        stamp.path("client").asText(), stamp.path("seq").asLong());
                String what = taker.name + " gets " + letter;
                require(stamp.path("value").equals(sent.remove(letter)), what + ", which was not put so, or has left");
                if (!taker.name.equals(CLERK)) {
                    require(stamp.at("/value/to").asText().equals(taker.name), what + ", which is another's");
                    require(
                            lastByWriter.merge(letter.writer, letter.seq, Math::max) == letter.seq,
                            what + " out of order");
                }
            }
        }
        require(
                sent.isEmpty(),
                "a mailbox has lost "
                        + sent.keySet().stream().map(Letter::toString).sorted().toList());
        if (!clerk.completed.isEmpty()) {
            world.note("item is unclaimed", clerk.completed.size());
        }
    }

    private static JsonNode tree(Call call) {
        return Json.read(requireNonNull(call.value()).bytes(), JsonNode.class);
    }

    private final class User extends SteadyClient {
        final List<Call> completed = new ArrayList<>();

        User(String port, String name) {
            super(PostOffice.this.stage, NAME + "/" + port, name);
        }

        void send(String to, Duration timeout) {
            put("{\"to\":\"%s\",\"n\":%d,\"pad\":\"%s\"}".formatted(to, stage.nextNumber(), padding()), timeout);
        }

        @Override
        void onOutcome(Call call, @Nullable String refusal) {
            if (refusal == null) {
                completed.add(call);
            }
        }

        void drain() {
            while (take(SILENCE).outcome() == Outcome.COMPLETED) {}
        }
    }
}
