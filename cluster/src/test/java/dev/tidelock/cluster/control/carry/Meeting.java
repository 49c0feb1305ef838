package dev.tidelock.cluster.control.carry;

import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.reference.Step;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two items, or two copies of one, that a kind of channel has made partners: in a pair, in a group, or by draining both. */
record Meeting(String kind, char first, char second) {
    static Stream<Meeting> in(Step step, Wiring wiring) {
        return IntStream.range(0, wiring.channelCount()).boxed().flatMap(channel -> switch (wiring.primitive(channel)) {
            case Primitive.SyncDrain _ when !takesCredits(wiring, channel) -> on("drain", step, wiring.inputs(channel));
            case Primitive.Join _ -> on("join", step, wiring.outputs(channel)[0]);
            case Primitive.Rules rules when rules.cells().isEmpty() -> on("pair", step, wiring.inputs(channel));
            default -> Stream.empty();
        });
    }

    /** Any credit is as good as another, whichever item it once was. */
    private static boolean takesCredits(Wiring wiring, int drain) {
        List<Channel> channels = wiring.connector().channels();
        return channels.stream()
                .anyMatch(channel -> channel.primitive() instanceof Primitive.Fifo fifo
                        && !fifo.initial().isEmpty()
                        && channels.get(drain).inputs().containsAll(channel.outputs()));
    }

    private static Stream<Meeting> on(String kind, Step step, int... wires) {
        List<Character> items = Arrays.stream(wires)
                .filter(step.wires()::get)
                .mapToObj(step.values()::get)
                .flatMap(Sighting::items)
                .toList();
        return items.size() < 2 ? Stream.empty() : Stream.of(new Meeting(kind, items.getFirst(), items.getLast()));
    }
}
