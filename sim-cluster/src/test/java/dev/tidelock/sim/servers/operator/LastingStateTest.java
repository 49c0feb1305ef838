package dev.tidelock.sim.servers.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Seek;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Settings;
import dev.tidelock.sim.servers.ClusterSimulation;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import dev.tidelock.treo.Treo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Crosses every kind of state with every operation on a connector, at each fill, with and without partitions. Afterwards clients and
 * {@code inspect} see what they see of a connector that was left alone, unless the operation named what goes.
 */
class LastingStateTest {
    private static final String FILTER = "value.n != 101";
    private static final Duration WAIT = Duration.ofMillis(100);

    /** Its puts belong to partition 0 of two and of three. */
    private static final String WRITER = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "writer-" + number)
            .filter(name -> IntStream.of(2, 3)
                    .allMatch(count -> new Routing(count, Routing.By.WRITER, "").partitionOfWriter(name) == 0))
            .findFirst()
            .orElseThrow();

    /** Each leads from {@code in} to {@code out}. */
    enum Holder {
        FIFO("fifo<99>(in, out)"),
        CELL("fifo<99>(in, a) syncfifo1(a, out)"),
        DELAY("delay<\"10ms\", 99>(in, out)"),
        LOG("log<\"10ms\", 99>(in, out)"),
        MAILBOX("mailbox<\"'reader'\", \"1h\", 99>(in, out, late)"),
        JOIN("sync(in, p[1]) sync(in, p[2]) join<\"value.n\", \"1h\", 99>(p[1..2], out, late)"),
        BAG("bag<99>(in, out)"),
        POOL("pool<\"value.n\", \"true\", 99>(in, remove, ask, out) syncspout(ask, spare) syncdrain(spare, spare)"),
        JOBS("jobs<\"\", \"1h\", 3, 99>(in, out, result, done, late)"),
        CANCELLABLE_JOBS("cancellablejobs<\"value.n\", \"1h\", 3, 99>(in, out, result, done, late, cancel, gone)");

        private final String text;

        Holder(String text) {
            this.text = text;
        }

        Connector compile(String output, boolean edited) {
            String ports = List.of("late", "remove", "result", "done", "cancel", "gone").stream()
                    .filter(text::contains)
                    .reduce("in, out", (all, port) -> all + ", " + port);
            String main = edited
                    ? "main(%s, x, y) { %s fifo1(x, y) }".formatted(ports, text)
                    : "main(%s) { %s }".formatted(ports, text);
            return Treo.compileText("main", Treo.libraryImports() + main.replaceAll("\\bout\\b", output), Map.of());
        }
    }

    /** The edited one has a further queue, and the renamed one another name for {@code out}. */
    private record Shapes(Connector plain, Connector edited, Connector renamed) {}

    enum Fill {
        /** Its reader has come, and nothing else has happened. */
        UNUSED(0, 0, 0),
        EMPTIED(4, 4, 0),
        /** Its reader has taken all, and has not said done. */
        TAKEN_AHEAD(4, 4, 0),
        LITTLE(5, 2, 0),
        /** On servers with small heaps, but for bags and pools, whose items never leave the heap. */
        ON_DISK(16, 2, 150_000);

        final int puts;
        final int takes;
        final int padding;

        Fill(int puts, int takes, int padding) {
            this.puts = puts;
            this.takes = takes;
            this.padding = padding;
        }
    }

    enum Operation {
        CHANGE,
        MOVE,
        REDEPLOY,
        /** From no partitions to two, or from two to none. */
        DIVIDE,
        THREE_PARTITIONS,
        UNDEPLOY_AND_DIVIDE,
        RENAME_AND_RETURN,
        RESTORE,
        PURGE
    }

    @Test
    void nothingGoesUnlessItWasNamed() {
        // It is compiled on real threads, which no run may wait for.
        var _ = Expressions.compile(FILTER, List.of(Expressions.ITEM));
        Lists.cartesianProduct(List.of(Holder.values()), List.of(Fill.values())).parallelStream()
                .forEach(pair -> cross((Holder) pair.getFirst(), (Fill) pair.getLast()));
    }

    private static void cross(Holder holder, Fill fill) {
        var shapes =
                new Shapes(holder.compile("out", false), holder.compile("out", true), holder.compile("other", false));
        ClusterSimulation.prepare();
        long seed = LongStream.iterate(1, next -> next + 1)
                .filter(next -> {
                    var mix = new World(next, false).mix;
                    return mix.servers == 3
                            && !mix.faulty
                            && !mix.beginsAtEarlierLevel
                            && mix.bulky == (fill == Fill.ON_DISK && holder != Holder.BAG && holder != Holder.POOL);
                })
                .findFirst()
                .orElseThrow();
        ClusterSimulation.run(seed, world -> {
            var stage = new Stage(world);
            var _ = new Healing(stage).run();
            for (int partitions : List.of(0, 2)) {
                var alone = new Subject(stage, holder, shapes, fill, partitions);
                List<String> expected = alone.probe();
                alone.erase();
                alone.checkReuse();
                var subject = new Subject(stage, holder, shapes, fill, partitions);
                for (Operation operation : Operation.values()) {
                    if (subject.check(operation, expected)) {
                        subject.erase();
                        subject = operation == Operation.PURGE
                                ? subject
                                : new Subject(stage, holder, shapes, fill, partitions);
                    }
                }
            }
            stage.cluster.machines().forEach(Machine::checkForBugs);
            return () -> true;
        });
    }

    /** One connector, with its writer and its reader. */
    private static final class Subject {
        private final Stage stage;
        private final Holder holder;
        private final Shapes shapes;
        private final Fill fill;
        private final String name;
        private int partitions;

        Subject(Stage stage, Holder holder, Shapes shapes, Fill fill, int partitions) {
            this.stage = stage;
            this.holder = holder;
            this.shapes = shapes;

            this.fill = fill;
            name = "c" + stage.nextNumber();
            assertThat(deploy(shapes.plain(), partitions)).isTrue();
            Open.Builder open = Open.newBuilder();
            if (holder == Holder.LOG) {
                open.setSeek(Seek.newBuilder().setTo("oldest").setWhere(FILTER));
            }
            var reader = new User("out", "reader", open);
            var writer = new User("in", WRITER, Open.newBuilder());
            IntStream.range(0, fill.puts).forEach(number -> writer.put(number, fill.padding));
            IntStream.range(0, fill.takes)
                    .forEach(_ -> assertThat(reader.take()).isNotNull());
            if (fill != Fill.TAKEN_AHEAD) {
                reader.sayDone();
            }
            stage.world.sleep(WAIT.toNanos());
        }

        /** Returns whether it has been probed. After a refusal it is not: the next operation's probe shows that nothing has changed. */
        boolean check(Operation operation, List<String> expected) {
            String context = "%s of a %s that is %s, with %d partitions".formatted(operation, holder, fill, partitions);
            if (operation == Operation.PURGE) {
                checkPurge(context);
                return true;
            }
            boolean done = apply(operation);
            // A leased job is still in its buffer.
            boolean holdsItems = fill.takes < fill.puts || (fill.puts > 0 && holder.text.contains("jobs"));
            boolean mayEnd = !holdsItems && holder != Holder.LOG;
            switch (operation) {
                case CHANGE, MOVE, RESTORE -> assertThat(done).as(context).isTrue();
                case REDEPLOY -> assertThat(done).as(context).isEqualTo(mayEnd);
                case DIVIDE, THREE_PARTITIONS, UNDEPLOY_AND_DIVIDE ->
                    assertThat(done).as(context).isEqualTo(mayEnd && fill != Fill.TAKEN_AHEAD);
                case RENAME_AND_RETURN, PURGE -> {}
            }
            if (done) {
                assertThat(probe()).as(context).isEqualTo(expected);
            }
            return done;
        }

        /** A forgotten name comes back only when that is asked for, however it is divided, and has nothing left. */
        void checkReuse() {
            int other = partitions == 0 ? 2 : 0;
            assertThat(deploy(shapes.plain(), other)).isFalse();
            assertThat(deploy(shapes.plain(), other, true)).isTrue();
            assertThat(new User("out", "reader", Open.newBuilder()).seq).isOne();
            erase();
        }

        /** False if it was refused. */
        private boolean apply(Operation operation) {
            int before = partitions;
            int other = partitions == 0 ? 2 : 0;
            return switch (operation) {
                case CHANGE -> deploy(shapes.edited(), before);
                case MOVE ->
                    List.of("b1", "c1").stream()
                            .allMatch(to -> !stage.desk
                                    .ask("move", admin -> admin.move(new Move(name, to, false)))
                                    .isRefused());
                case REDEPLOY -> undeploy() && deploy(shapes.plain(), before);
                case DIVIDE -> deploy(shapes.plain(), other);
                case THREE_PARTITIONS -> deploy(shapes.plain(), 3);
                case UNDEPLOY_AND_DIVIDE ->
                    undeploy() && (deploy(shapes.plain(), other) || !deploy(shapes.plain(), before));
                case RENAME_AND_RETURN -> {
                    boolean done = (undeploy() || holder == Holder.LOG) && deploy(shapes.renamed(), before);
                    if (done && fill == Fill.TAKEN_AHEAD) {
                        assertThat(collect(false)).hasSize(fill.takes);
                    }
                    yield done && deploy(shapes.plain(), before);
                }
                case RESTORE -> {
                    SavedBackup backup = SavedBackup.take(stage).orElseThrow();
                    erase();
                    yield backup.restore(Map.of()) != null;
                }
                case PURGE -> throw new IllegalArgumentException();
            };
        }

        /** The items go, and are counted. A log's offsets and filters go on, and so do the clients' numbers. */
        private void checkPurge(String context) {
            List<Inspect.BufferContent> buffers = inspect().buffers();
            for (Inspect.BufferContent buffer : buffers) {
                Purge.Reply reply = stage.desk
                        .ask("purge", admin -> admin.purge(new Purge(name, buffer.name())))
                        .require(context);
                assertThat(reply.dropped()).as(context).isEqualTo(buffer.fill());
            }
            List<String> seen = probe();
            assertThat(seen).as(context).contains("next seq " + (fill.takes + 1));
            List<String> taken =
                    seen.stream().filter(line -> line.startsWith("taken")).toList();
            int inCell = holder == Holder.CELL && fill.takes < fill.puts ? 1 : 0;
            assertThat(taken).as(context).hasSize(inCell + (holder == Holder.LOG ? 2 : 3));
            assertThat(taken.getLast())
                    .as(context)
                    .contains(holder == Holder.LOG ? "\"offset\":" + (fill.puts + 2) + "," : "\"n\":102");
        }

        /** All that can be seen of it, without what differs from one connector to another. */
        List<String> probe() {
            List<String> seen = new ArrayList<>();
            Inspect.Reply inspected = inspect();
            inspected.buffers().stream()
                    .filter(buffer -> !buffer.name().equals("x->y"))
                    .forEach(buffer -> seen.add(buffer.name() + " holds " + buffer.fill()));
            inspected.cells().forEach(cell -> seen.add(cell.name() + " is full"));
            // A log holds the new items only for a subscriber that it still knows.
            var writer = new User("in", WRITER, Open.newBuilder());
            IntStream.rangeClosed(100, 102).forEach(number -> writer.put(number, 0));
            stage.world.sleep(WAIT.toNanos());
            var reader = new User("out", "reader", Open.newBuilder());
            seen.add("next seq " + reader.seq);
            reader.seq = reader.done + 1;
            seen.add("done " + reader.done);
            for (String item = reader.take(); item != null; item = reader.take()) {
                String kind = reader.seq <= fill.takes + 1 ? "kept " : "taken ";
                seen.add(
                        kind + item.replaceAll("\"(at|ticket)\":\"[^\"]*\"", "").replaceAll("x{100,}", "..."));
            }
            return seen;
        }

        private List<Collect.Take> collect(boolean done) {
            var request = new Collect(name + "/out", "reader", null, done);
            return stage.desk
                    .ask("collect", admin -> admin.collect(request))
                    .require("collect")
                    .takes();
        }

        private Inspect.Reply inspect() {
            return stage.desk
                    .ask("inspect", admin -> admin.inspect(new Inspect(first(), 1, false)))
                    .require("inspect");
        }

        private String first() {
            return partitions == 0 ? name : PartitionNames.of(name, 0);
        }

        private boolean deploy(Connector connector, int count) {
            return deploy(connector, count, false);
        }

        private boolean deploy(Connector connector, int count, boolean reuse) {
            Deploy request = new Deploy(
                            name, connector, List.of(), Settings.DEFAULT, true, true, List.of(), List.of(), reuse)
                    .withPartitions(count == 0 ? null : new Deploy.Partitions(count, null, true));
            Answer<Deploy.Reply> answer = stage.desk.ask("deploy", admin -> admin.deploy(request));
            assertThat(answer.isUnknown()).as(answer.toString()).isFalse();
            partitions = answer.isRefused() ? partitions : count;
            return !answer.isRefused();
        }

        private boolean undeploy() {
            return !stage.desk
                    .ask("undeploy", admin -> admin.undeploy(new Undeploy(name, false)))
                    .isRefused();
        }

        void erase() {
            stage.desk
                    .ask("erase", admin -> admin.undeploy(new Undeploy(name, true, true)))
                    .require("undeploy");
        }

        /** It resumes its name, as a library does. */
        private final class User {
            final long done;
            long seq;
            private final Open.Builder open;

            User(String port, String client, Open.Builder opening) {
                open = Open.newBuilder()
                        .setPort(first() + "/" + port)
                        .setClient(client)
                        .setProtocol(1);
                Opened opened = send(Request.newBuilder()
                                .setOpen(opening.mergeFrom(open.build()).setResume(true)))
                        .getOpened();
                open.setGeneration(opened.getGeneration());
                seq = opened.getNextSeq();
                done = opened.getDone();
            }

            void put(int number, int padding) {
                String item = "{\"n\":%d,\"pad\":\"%s\"}".formatted(number, "x".repeat(padding));
                var puts = Puts.newBuilder().setFirstSeq(seq++).addValues(ByteString.copyFromUtf8(item));
                assertThat(send(Request.newBuilder().setOpen(open).addPuts(puts))
                                .getCompletedCount())
                        .as("put %s at a %s that is %s", number, holder, fill)
                        .isOne();
            }

            @Nullable
            String take() {
                Response response = send(Request.newBuilder()
                        .setOpen(open)
                        .addTakes(Takes.newBuilder().setFirstSeq(seq++).setCount(1)));
                return response.getCompletedCount() == 0
                        ? null
                        : response.getCompleted(0).getValues(0).toStringUtf8();
            }

            void sayDone() {
                var _ = send(Request.newBuilder().setOpen(open).setDone(seq - 1));
            }

            private Response send(Request.Builder request) {
                return Waiting.result(Client.send(
                        stage, request.build(), request.getTakesCount() > 0 ? WAIT : Duration.ofSeconds(10)));
            }
        }
    }
}
