package dev.tidelock.verify.meaning;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The verdicts of a connector's filters, worked out once for all items that agree in the fields read. Not thread-safe. */
public final class Filters {
    private static final int SHAPES_KEPT = 4096;

    /** What a filter does with an item. */
    public enum Verdict {
        PASS,
        DROP,
        FAIL,
        /** It depends on something that is not known. */
        OPEN
    }

    private record Test(Expression expression, Optional<Set<String>> fields) {}

    private final List<Test> tests = new ArrayList<>();
    private final int[] testOfChannel;
    private final Set<String> fieldsRead = new TreeSet<>();
    private final Map<JsonNode, Shape> shapes = new HashMap<>();

    public Filters(Wiring wiring) {
        Map<String, Integer> numbers = new HashMap<>();
        testOfChannel = new int[wiring.channelCount()];
        for (int channel = 0; channel < testOfChannel.length; channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Filter filter) {
                testOfChannel[channel] = numbers.computeIfAbsent(filter.expression(), this::addTest);
            }
        }
    }

    private int addTest(String text) {
        Expression expression = Expression.overItem(text);
        Test test = new Test(expression, expression.fields());
        test.fields().ifPresent(fieldsRead::addAll);
        tests.add(test);
        return tests.size() - 1;
    }

    /** Whether a server may set the item aside at some filter, whatever that one's verdict. */
    public boolean mayCostTooMuch(Value item) {
        List<Value> arguments = List.of(item);
        return tests.stream().anyMatch(test -> test.expression().mayCostTooMuch(arguments));
    }

    /** The shape of an item, or of some of its fields. */
    public Shape shape(Value item) {
        ObjectNode known = Json.MAPPER.createObjectNode();
        if (!fieldsRead.isEmpty()) {
            JsonNode tree = Values.tree(item);
            fieldsRead.stream().filter(tree::has).forEach(field -> known.set(field, tree.get(field)));
        }
        if (shapes.size() >= SHAPES_KEPT) {
            shapes.clear();
        }
        return shapes.computeIfAbsent(known, _ -> new Shape(known));
    }

    /** The verdict of the filter {@code channel} on a whole item, which is never {@link Verdict#OPEN}. */
    public Verdict verdict(int channel, Value item, Shape shape) {
        Verdict known = shape.verdict(channel);
        return known == Verdict.OPEN ? judge(tests.get(testOfChannel[channel]).expression(), item) : known;
    }

    private static Verdict judge(Expression expression, Value item) {
        try {
            return expression.holds(item) ? Verdict.PASS : Verdict.DROP;
        } catch (ExpressionFailure _) {
            return Verdict.FAIL;
        }
    }

    /** The fields of an item that filters read. */
    public final class Shape {
        private final ObjectNode known;
        private final Value fields;
        private final @Nullable Verdict[] verdicts = new Verdict[tests.size()];

        private Shape(ObjectNode known) {
            this.known = known;
            fields = new Value(Json.write(known), false);
        }

        public Value fields() {
            return fields;
        }

        /** The verdict of the filter {@code channel} on every item of this shape. */
        public Verdict verdict(int channel) {
            int number = testOfChannel[channel];
            Verdict verdict = verdicts[number];
            if (verdict == null) {
                Test test = tests.get(number);
                boolean decided = test.fields()
                        .filter(read -> read.stream().allMatch(known::has))
                        .isPresent();
                verdict = decided ? judge(test.expression(), fields) : Verdict.OPEN;
                verdicts[number] = verdict;
            }
            return verdict;
        }
    }
}
