package dev.tidelock.sim.servers.operator;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Opening;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.judge.KeyedLedger;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A client of a connector with partitions, with one operation at a time, as over HTTP. It has a seq and a generation at each port.
 * It guesses where a put belongs and follows the answer, and resumes where it is told that its generation has ended.
 */
final class RoutingClient {
    private static final Duration SILENCE = Duration.ofSeconds(2);
    private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f");
    private static final int MOST_HOPS = 6;

    /** What it knows of one port of one partition. */
    private static final class Lane {
        final int index;
        final String port;
        final Numbers numbers;
        long generation = Opening.FIRST_GENERATION;

        /** When it first completed an operation in that generation. */
        long sinceNanos = Span.NEVER;

        Lane(int index, String port, Numbers numbers) {
            this.numbers = numbers;
            this.index = index;
            this.port = port;
        }
    }

    /** A reader's are the same without partitions and at partition 0. */
    private static final class Numbers {
        long seq = 1;
    }

    /** A last word on an operation: an outcome, or an error that says that it has not happened. */
    private record Word(
            @Nullable Response response, @Nullable ApiException error) {}

    private final Stage stage;
    private final World world;
    private final Family family;
    private final String name;
    private final boolean confirms;
    private final Map<String, Lane> lanes = new TreeMap<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private Runnable lastRepeat = () -> {};
    private boolean stopping;
    private boolean abandoned;
    private boolean lackedKey;
    private @Nullable String complaint;

    RoutingClient(Stage stage, Family family) {
        this.stage = stage;
        this.family = family;
        world = stage.world;
        name = "router-" + stage.nextNumber();
        confirms = !world.mix.beginsAtEarlierLevel && world.chance(0.6);
        if (!confirms) {
            family.plainClients.add(name);
        }
    }

    void start(long restMillis, Runnable operation) {
        world.outside.start(name, () -> {
            while (!stopping && complaint == null) {
                operation.run();
                if (world.chance(0.1)) {
                    world.rest(1500);
                    repeatLast();
                }
                world.rest(restMillis);
            }
            ended.complete(true);
        });
    }

    /** It still repeats an operation that may have happened. */
    void stop() {
        stopping = true;
    }

    void abandon() {
        stopping = true;
        abandoned = true;
    }

    /** The last outcome must come again, whatever has become of the partitions. */
    void finish(Duration patience) {
        stop();
        World.require(Waiting.done(ended, patience), "an operation never gets its outcome: " + name);
        repeatLast();
        requireNoComplaint();
    }

    /** Lets the cluster forget all its takes, so that their partitions may go. */
    void sayDone() {
        lastRepeat = () -> {};
        stopping = false;
        for (Lane lane : lanes.values()) {
            while (lane.numbers.seq > 1
                    && isStale(settle(
                            Request.newBuilder()
                                    .setOpen(opening(lane).setGeneration(lane.generation))
                                    .setDone(lane.numbers.seq - 1)
                                    .setPing(true)
                                    .build(),
                            SILENCE,
                            false))) {
                resume(lane);
            }
        }
    }

    private static boolean isStale(Word word) {
        return word.error() != null && word.error().failure() == Failure.STALE;
    }

    void requireNoComplaint() {
        World.require(complaint == null, "a client gets a wrong answer: " + name + ": " + complaint);
    }

    /** As {@link #put}, but it replaces an item that was drawn without the key, and rightly refused. */
    Optional<Long> putWithKey(String port, Duration timeout) {
        Optional<Long> item = put(port, timeout);
        return lackedKey ? putWithKey(port, timeout) : item;
    }

    /** Returns the item if it was put. */
    Optional<Long> put(String port, Duration timeout) {
        long item = stage.nextNumber();
        lackedKey = false;
        Map<String, String> fields = new TreeMap<>(Map.of("k", world.pick(KEYS)));
        if (!world.stormy || world.chance(0.9)) {
            fields.put("j", world.pick(KEYS));
        }
        String json = fields.entrySet().stream()
                .map(field -> ",\"" + field.getKey() + "\":\"" + field.getValue() + "\"")
                .collect(Collectors.joining("", "{\"n\":" + item, "}"));
        int index = world.pick(Division.allIndexes());
        for (int hops = 0; hops < MOST_HOPS && !stopping; hops++) {
            Lane lane = lane(index, port, false);
            long sentNanos = world.clock.nanos();
            Word word = operate(lane, item, ByteString.copyFromUtf8(json), timeout);
            var span = new Span(sentNanos, world.clock.nanos());
            ApiException error = word.error();
            if (error == null) {
                if (word.response() == null || word.response().getCompletedCount() == 0) {
                    return Optional.empty();
                }
                family.sawRoute("completes " + json, span, name, fields, Optional.of(index));
                return Optional.of(item);
            } else if (error.failure() == Failure.WRONG_PARTITION) {
                world.note("put is sent to its partition", error.getMessage());
                index = PartitionNames.indexOf(error.error().getPort());
                family.sawRoute("is sent on " + json, span, name, fields, Optional.of(index));
            } else if (error.failure() == Failure.BAD_REQUEST) {
                world.note("put lacks its key", json);
                lackedKey = !fields.containsKey("j");
                family.sawRoute("lacks its key " + json, span, name, fields, Optional.empty());
                return Optional.empty();
            } else {
                index = Division.WHOLE;
            }
        }
        return Optional.empty();
    }

    /** Puts a result for a job of that partition. It asks the connector's own name, which must send it there by its ticket. */
    void answer(int source, String json) {
        int index = Division.WHOLE;
        for (int hops = 0; hops < MOST_HOPS && !stopping; hops++) {
            long sentNanos = world.clock.nanos();
            ApiException error = operate(
                            lane(index, KeyedLedger.RESULT, false), 0, ByteString.copyFromUtf8(json), SILENCE)
                    .error();
            if (error == null) {
                return;
            } else if (error.failure() == Failure.WRONG_PARTITION) {
                index = PartitionNames.indexOf(error.error().getPort());
                family.sawResultRoute(json, new Span(sentNanos, world.clock.nanos()), source, index);
            } else if (error.failure() == Failure.BAD_REQUEST) {
                complaint = "a result is rejected: " + error.getMessage();
            }
        }
    }

    /** Returns the item's text if one was taken. */
    Optional<String> take(int index, String port, Duration timeout) {
        Word word = operate(lane(index, port, true), 0, null, timeout);
        if (isStale(word) && !stopping) {
            word = operate(lane(index, port, true), 0, null, timeout);
        }
        return Optional.ofNullable(word.response())
                .filter(response -> response.getCompletedCount() > 0)
                .map(response -> response.getCompleted(0).getValues(0).toStringUtf8());
    }

    private Lane lane(int index, String port, boolean takes) {
        Lane twin = takes && (index == 0 || index == Division.WHOLE)
                ? lanes.get(family.nameOf(index == 0 ? Division.WHOLE : 0) + "/" + port)
                : null;
        return lanes.computeIfAbsent(
                family.nameOf(index) + "/" + port,
                _ -> new Lane(index, port, twin == null ? new Numbers() : twin.numbers));
    }

    private Word operate(Lane lane, long item, @Nullable ByteString value, Duration timeout) {
        Request.Builder builder = Request.newBuilder()
                .setOpen(opening(lane)
                        .setGeneration(lane.generation)
                        .setConfirm(confirms && lane.port.equals(KeyedLedger.WORK)))
                .setDone(Math.max(0, lane.numbers.seq - 2));
        Request request = (value == null
                        ? builder.addTakes(
                                Takes.newBuilder().setFirstSeq(lane.numbers.seq).setCount(1))
                        : builder.addPuts(
                                Puts.newBuilder().setFirstSeq(lane.numbers.seq).addValues(value)))
                .build();
        long sentNanos = world.clock.nanos();
        Word word = settle(request, timeout, false);
        var span = new Span(sentNanos, world.clock.nanos());
        if (word.error() != null
                && EnumSet.of(Failure.STALE, Failure.REPARTITIONED)
                        .contains(word.error().failure())) {
            world.note("generation has ended", lane.index + " of " + name);
            resume(lane);
        }
        Response response = word.response();
        if (response == null) {
            return word;
        }
        Completed completed = response.getCompletedCount() == 0 ? null : response.getCompleted(0);
        String json = (value != null || completed == null
                        ? Objects.requireNonNullElse(value, ByteString.EMPTY)
                        : completed.getValues(0))
                .toStringUtf8();
        var entry = new Ledger.Entry(
                lane.port,
                name,
                lane.numbers.seq++,
                value != null || completed == null ? item : KeyedLedger.itemIn(json),
                span,
                completed == null ? null : Long.toHexString(completed.getSteps(0)));
        if (!KeyedLedger.has(lane.port)) {
            family.ledger(lane.index).add(entry);
        } else if (completed != null) {
            family.keyed.add(lane.index, lane.port, span, json);
        }
        world.note("operation ends in a partition", lane.index + " " + entry);
        if (completed != null) {
            family.sawGeneration(name + " at " + request.getOpen().getPort(), lane.sinceNanos, sentNanos);
            lane.sinceNanos = Math.min(lane.sinceNanos, span.answeredNanos());
        }
        lastRepeat = () -> {
            Word again = settle(request, SILENCE, true);
            if (!abandoned
                    && (again.response() == null
                            || !Client.outcome(again.response()).equals(Client.outcome(response)))) {
                complaint = "a repeat gets " + again + " after " + entry;
            }
        };
        return word;
    }

    private void repeatLast() {
        lastRepeat.run();
    }

    /** No rejected request may have used its seq. A partition that is gone cannot be resumed, and is tried again later. */
    private void resume(Lane lane) {
        family.plainClients.remove(name);
        long generation = world.random.nextLong(2, Long.MAX_VALUE);
        Request request = Request.newBuilder()
                .setOpen(opening(lane).setResume(true).setGeneration(generation))
                .build();
        Response response = settle(request, SILENCE, false).response();
        if (response != null) {
            lane.generation = response.getOpened().getGeneration();
            lane.sinceNanos = world.clock.nanos();
            if (response.getOpened().getNextSeq() != lane.numbers.seq) {
                complaint = "a resume gives " + response.getOpened() + " in place of seq " + lane.numbers.seq;
            }
        }
    }

    private Open.Builder opening(Lane lane) {
        return Open.newBuilder()
                .setPort(family.nameOf(lane.index) + "/" + lane.port)
                .setClient(name);
    }

    /** Each resume over HTTP draws a generation, since one that has been replaced can never begin again. */
    private static Request forNextTry(Request request) {
        Open open = request.getOpen();
        return open.getResume()
                ? request.toBuilder()
                        .setOpen(open.toBuilder().setGeneration(open.getGeneration() + 1))
                        .build()
                : request;
    }

    private Word settle(Request request, Duration timeout, boolean repeat) {
        for (boolean inDoubt = repeat; !abandoned && (inDoubt || !stopping); world.rest(300)) {
            CompletableFuture<Response> answer = Client.send(stage, request, timeout);
            request = forNextTry(request);
            if (!Waiting.done(answer, timeout.plus(SILENCE))) {
                inDoubt = true;
            } else if (answer.state() == Future.State.SUCCESS) {
                Response response = answer.resultNow();
                if (response.getNotCompletedCount() == 0
                        || response.getNotCompleted(0).hasRefused()) {
                    return new Word(response, null);
                }
                inDoubt = true;
            } else if (answer.exceptionNow() instanceof ClusterException) {
                inDoubt = true;
            } else {
                ApiException error = ApiException.from(answer.exceptionNow());
                switch (error.failure()) {
                    case UNAVAILABLE -> inDoubt = true;
                    case TOO_MANY -> {}
                    case NOT_FOUND, WRONG_PARTITION, BAD_REQUEST, STALE, REPARTITIONED -> {
                        return new Word(null, error);
                    }
                    default -> {
                        complaint = error.failure() + " " + error.getMessage();
                        return new Word(null, null);
                    }
                }
            }
        }
        return new Word(null, null);
    }
}
