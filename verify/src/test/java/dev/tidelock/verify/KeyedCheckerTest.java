package dev.tidelock.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.reference.ConnectorBuilder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The items A and B of key 7 are put at time 0. Each case lists the takes, as a port, a millisecond and a value. */
class KeyedCheckerTest {
    private static final Map<String, Primitive.Keyed> BUFFERS = Map.of(
            "delay", new Primitive.Delay(10, 9),
            "join", new Primitive.Join("value.k", 10, 9, 2),
            "jobs", new Primitive.Jobs("value.k", 10, 2, 9),
            "bag", new Primitive.Bag("value.k", 9),
            "cancellablejoin", new Primitive.Join("value.k", 10, 9, 2, true),
            "cancellablejobs", new Primitive.Jobs("value.k", 10, 2, 9, true));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            delay | []            | b 10 A; b 11 B
            delay | [NOT_ALLOWED] | b 9 A; b 11 B
            delay | [LOST]        | b 10 A
            delay | [DOUBLED]     | b 10 A; b 10 B; b 10 B
            join  | []            | out 1 {'key':7.0,'items':[A,B]}
            join  | []            | late 10 {'key':7,'items':[A,null]}; late 10 {'key':7,'items':[null,B]}
            join  | [NOT_ALLOWED] | late 9 {'key':7,'items':[A,null]}; late 10 {'key':7,'items':[null,B]}
            join  | [NOT_ALLOWED] | out 10 {'key':7,'items':[A,null]}; late 10 {'key':7,'items':[null,B]}
            join  | [NOT_ALLOWED] | out 1 {'key':'7','items':[A,B]}
            join  | [LOST]        | out 1 {'key':7,'items':[B,A]}
            join  | [LOST]        | late 10 {'key':7,'items':[A,null]}
            jobs  | []            | WORK; work 1 {'attempt':2,'job':B}; out 2 {'job':A,'value':{'job':1}}; failed 2 {'job':B,'errors':[[],0]}
            jobs  | [REORDERED]   | WORK; out 2 {'job':B,'value':0}; out 2 {'job':A,'value':0}
            jobs  | [NOT_ALLOWED] | WORK; out 2 {'job':A,'value':{'job':2}}; out 2 {'job':B,'value':0}
            jobs  | [NOT_ALLOWED] | WORK; work 1 {'attempt':3,'job':B}; out 2 {'job':A,'value':0}; out 2 {'job':B,'value':0}
            jobs  | [DOUBLED]     | WORK; work 1 {'attempt':1,'job':B}; out 2 {'job':A,'value':0}; out 2 {'job':B,'value':0}
            jobs  | [DOUBLED]     | WORK; out 2 {'job':A,'value':0}; out 2 {'job':B,'value':0}; failed 2 {'job':B,'errors':[0,0]}
            jobs  | [LOST]        | WORK; out 2 {'job':A,'value':0}
            bag   | []            | b 1 B; cancelled 1 {'key':7,'items':[A]}
            bag   | [LOST]        | b 1 B; cancelled 1 {'key':7,'items':[]}
            bag   | [DOUBLED]     | b 1 B; cancelled 1 {'key':7,'items':[A,B]}
            bag   | [NOT_ALLOWED] | b 1 B; cancelled 1 {'key':8,'items':[A]}
            cancellablejoin | []        | late 10 {'key':7,'items':[A,null]}; cancelled 11 {'key':7,'items':[B]}
            cancellablejoin | [DOUBLED] | out 1 {'key':7,'items':[A,B]}; cancelled 1 {'key':7,'items':[B]}
            cancellablejobs | []        | cancelled 1 {'key':7,'items':[A,B]}
            cancellablejobs | [DOUBLED] | WORK; out 2 {'job':A,'value':0}; cancelled 2 {'key':7,'items':[A,B]}
            """)
    void findsWhatWasPlanted(String kind, String expected, String takes) {
        Primitive.Keyed buffer = requireNonNull(BUFFERS.get(kind));
        String inputs = String.join(" ", buffer.inputNames());
        String outputs = String.join(" ", buffer.outputNames());
        Connector connector =
                new ConnectorBuilder().add(buffer, inputs, outputs).ports(inputs, outputs);
        KeyedChecker writing = new KeyedChecker("c", connector, Duration.ZERO);
        KeyedChecker reading = new KeyedChecker("c", connector, Duration.ZERO);
        requireNonNull(writing.writer(buffer.inputNames().getFirst())).put(1, Outcome.COMPLETED);
        requireNonNull(writing.writer(buffer.inputNames().get(kind.endsWith("join") ? 1 : 0)))
                .put(2, Outcome.COMPLETED);
        Map<String, KeyedChecker.Reader> readers = new HashMap<>();
        buffer.outputNames()
                .forEach(port -> readers.put(port, requireNonNull(reading.reader(port, KeyedCheckerTest::decode))));
        for (String take : Splitter.on("; ")
                .split(takes.replace("WORK", "work 1 {'attempt':1,'job':A}; work 1 {'attempt':1,'job':B}"))) {
            List<String> words = Splitter.on(' ').splitToList(take);
            String value = words.get(2)
                    .replace("A", "{'id':1,'k':7}")
                    .replace("B", "{'id':2,'k':7}")
                    .replace('\'', '"');
            requireNonNull(readers.get(words.getFirst()))
                    .took(value.getBytes(UTF_8), Long.parseLong(words.get(1)) * 1_000_000);
        }
        writing.merge(reading.digest());

        assertThat(writing.finish(true).violations().stream()
                        .map(Violation::kind)
                        .distinct()
                        .toList())
                .hasToString(expected);
        assertThat(writing.gaps()).isEmpty();
    }

    private static KeyedChecker.Item decode(byte[] item) {
        return new KeyedChecker.Item(
                Values.tree(Value.json(new String(item, UTF_8))).path("id").asLong(), true, 0);
    }
}
