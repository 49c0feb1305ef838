package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.control.carry.Bequest;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StoredDeploymentTest {
    private static final Layout OLD = Layouts.of(1, "", Bequest.define("main(a, b) { fifo1(a, b) }"));
    private static final Layout NEW = Layouts.of(2, "", Bequest.define("main(a, b) { fifo1(a, b) }"));
    private static final Moving.Trip TRIP = new Moving.Trip(1, 2);
    private static final Refusal REFUSAL = new Refusal(ClusterException.Kind.REFUSED, "no");
    private static final Heirs HEIRS = new Heirs(
            List.of(new Heirs.Holding(End.Kind.POP, "a->b", 3, -1)),
            List.of(new Heirs.Heir(
                    End.Kind.POP,
                    "a->c",
                    4,
                    List.of(
                            new Heirs.Share("a->b", 0, 3),
                            new Heirs.Share(
                                    "a->dead-letter",
                                    0,
                                    0,
                                    new Heirs.Letter(7, new Heirs.Entrance(End.Kind.PUSH, "a->c")))),
                    "for c")));

    /** Each with what release 0.5.0 wrote for it, where layouts are given by their ids, and null, 0 and false are left out. */
    static Stream<Arguments> states() {
        return Stream.of(
                arguments(new State.Running(OLD, "mismatch"), "stage=RUNNING layout=1"),
                arguments(new State.Stopped(OLD, 3, "call"), "stage=STOPPED layout=1 dropped=3 toldTo=call"),
                arguments(new State.Resuming(OLD, REFUSAL, "mismatch"), "stage=THAWING layout=1"),
                arguments(new Deploying.Installing(NEW, null), "stage=INSTALLING layout=2"),
                arguments(new Deploying.Starting(NEW, OLD.retired(), Fetch.LONG), "stage=RETIRING layout=2 other=1"),
                arguments(new Deploying.Abandoning(NEW, OLD, REFUSAL), "stage=ABANDONING layout=2 other=1"),
                arguments(new Changing.Freezing(OLD, NEW), "stage=FREEZING layout=1 other=2"),
                arguments(new Changing.Filling(OLD, NEW, HEIRS), "stage=REPLACING layout=2 other=1"),
                arguments(
                        new Changing.Stranded(new Changing.Filling(OLD, NEW, HEIRS), "why"),
                        "stage=REPLACING layout=2 other=1"),
                arguments(
                        new Changing.Switching(OLD, NEW, Fetch.WITHOUT_ITEMS),
                        "stage=RETIRING layout=2 other=1 forced=ITEMS"),
                arguments(new Moving.Sending(OLD, TRIP, REFUSAL), "stage=MOVING layout=1 move={\"from\":1,\"to\":2}"),
                arguments(new Moving.Staying(OLD, TRIP, REFUSAL), "stage=STAYING layout=1 move={\"from\":1,\"to\":2}"),
                arguments(
                        new Moving.Settling(OLD, TRIP, Fetch.GIVEN_UP),
                        "stage=SETTLING layout=1 move={\"from\":1,\"to\":2} forced=ITEMS_AND_OUTCOMES"),
                arguments(new Undeploying.Stopping(OLD, true), "stage=STOPPING layout=1 toForget=true"),
                arguments(new Undeploying.Clearing(OLD, 3), "stage=CLEARING layout=1 dropped=3"),
                arguments(
                        new Undeploying.Forgetting(OLD, 3, "call"), "stage=FORGETTING layout=1 dropped=3 toldTo=call"),
                arguments(new Forcing.Halting(OLD, true), "stage=FORCING layout=1 forced=ITEMS"),
                arguments(new Forcing.Discarding(OLD, 0), "stage=CONCLUDING layout=1"),
                arguments(new Forcing.Discarding(OLD, 3), "stage=DISCARDING layout=1 dropped=3"));
    }

    @ParameterizedTest
    @MethodSource("states")
    void level3KeepsEveryFactAndLevel2WhatTheLastReleaseWrote(State state, String written) throws IOException {
        var row = new Deployment("c", state);
        assertThat(Codec.read(Codec.write(row.atLevel(3)), Deployment.class)).isEqualTo(row);

        JsonNode old = Json.MAPPER.readTree(Codec.write(row.atLevel(2)).newInput());
        assertThat(old.properties())
                .map(Map.Entry::getKey)
                .containsExactly(
                        "name", "stage", "layout", "other", "move", "dropped", "toldTo", "steps", "toForget", "forced");
        assertThat(old.properties().stream()
                        .map(field -> field.getKey() + "=" + brief(field.getValue()))
                        .filter(field -> !field.matches(".*=(null|0|false)"))
                        .collect(Collectors.joining(" ")))
                .isEqualTo("name=c " + written);
    }

    @Test
    void anIntentIsStoredAsTheLastReleaseStoredIt() {
        var progress = new Intent.Progress(2, List.of("id"));
        Definition plain = Bequest.define("main(a, b) { fifo1(a, b) }");
        Map.of(
                        new Intent.Flagged(List.of("a=b"), List.of("c")),
                        "{'keep':['a=b'],'drop':['c'],'purge':null,'letters':[],'progress':{'count':0,'found':[]}}",
                        new Intent.Purge("call", "c"),
                        "{'keep':[],'drop':['c'],'purge':'call','letters':[],'progress':{'count':0,'found':[]}}",
                        new Intent.Spent("call", progress),
                        "{'keep':[],'drop':[],'purge':'call','letters':[],'progress':{'count':2,'found':['id']}}",
                        new Intent.Release("call", List.of(new Intent.Letter(1, "d", 7, "c")), progress),
                        "{'keep':[],'drop':[],'purge':'call','letters':[{'deployment':1,'buffer':'d','number':7,'origin':'c','past':[]}],"
                                + "'progress':{'count':2,'found':['id']}}")
                .forEach((intent, written) -> {
                    ByteString stored = Codec.write(new Definition(plain.connector(), List.of(), plain.plan(), intent));

                    assertThat(stored.toStringUtf8()).contains(("'overrides':" + written).replace('\'', '"'));
                    assertThat(Codec.read(stored, Definition.class).intent()).isEqualTo(intent);
                });
    }

    private static String brief(JsonNode value) {
        return value.has("id") ? value.get("id").asText() : value.isObject() ? value.toString() : value.asText();
    }
}
