package dev.tidelock.automaton.cel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a worker puts at the {@code result} of a {@code jobs}. With neither a value nor an error, it extends the lease.
 *
 * @param confirms false if the ticket's lease is given as 0, by which a worker renews a retry that is not to count yet
 * @param value as it was sent, and likewise {@code error}
 */
public record JobResult(
        Ticket ticket,
        boolean confirms,
        @Nullable Value value,
        @Nullable Value error,
        long retryMillis) {
    private static final JsonParsers PARSERS = JsonParsers.ofMadeItems(JsonParsers.MAX_DEPTH);

    /** A job lies deeper than it was put. */
    private static final JsonParsers JOB_PARSERS = JsonParsers.ofMadeItems(Integer.MAX_VALUE);

    private static final List<Set<String>> FORMS = List.of(
            Set.of("ticket", "value"),
            Set.of("ticket", "error"),
            Set.of("ticket", "error", "retryMs"),
            Set.of("ticket", "extend"));
    private static final int MOST_FIELDS = 3;

    /** Names one attempt at one job. The serial is unique in the cluster, so no other buffer or later deployment honours it. */
    public record Ticket(long job, long serial) {
        private static final Pattern FORM = Pattern.compile("(\\d{1,18})-([0-9a-f]{16})(?:-\\d{1,18})?");

        private static final Pattern FIRST_ATTEMPT = Pattern.compile("\\{\"ticket\":\"[^\"]*\",\"attempt\":1,");
        private static final int MOST_HEAD_BYTES = 96;

        /** Whether the item is a first attempt, as {@code work} gave it. It reads only the head. */
        public static boolean isOfFirstAttempt(Value item) {
            ByteString head = item.bytes().substring(0, Math.min(item.size(), MOST_HEAD_BYTES));
            return FIRST_ATTEMPT.matcher(head.toString(ISO_8859_1)).lookingAt();
        }

        /** Those anywhere in an item's text, since channels may reshape it. */
        public static List<Ticket> allIn(Value item) {
            return FORM.matcher(item.bytes().toString(ISO_8859_1))
                    .results()
                    .map(Ticket::of)
                    .toList();
        }

        private static Ticket of(MatchResult parts) {
            return new Ticket(Long.parseLong(parts.group(1)), HexFormat.fromHexDigitsToLong(parts.group(2)));
        }

        /** It ends with the lease, which tells a worker how often to renew. */
        public String text(long leaseMillis) {
            return job + "-" + HexFormat.of().toHexDigits(serial) + "-" + leaseMillis;
        }
    }

    static final class BadField extends IOException {
        private static final long serialVersionUID = 1;

        final String name;

        BadField(String name, String problem) {
            super("the result's \"" + name + "\" " + problem);
            this.name = name;
        }
    }

    public boolean isRenewal() {
        return value == null && error == null;
    }

    /** Of an item that has passed the {@link InletCheck}. */
    public static JobResult of(Value item) {
        try {
            return parse(item);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether the item is one that {@code work} gave, so that its buffer still has the job. */
    public static boolean isLeasedJob(Value item) {
        try {
            Map<String, Value> fields = fields(JOB_PARSERS, item, Integer.MAX_VALUE);
            var _ = ticket(fields.getOrDefault("ticket", Value.NULL));
            return fields.containsKey("job");
        } catch (IOException notAJob) {
            return false;
        }
    }

    static JobResult parse(Value item) throws IOException {
        if (item.decoded() instanceof JobResult known) {
            return known;
        }
        Map<String, Value> fields = fields(PARSERS, item, MOST_FIELDS);
        Value extend = fields.get("extend");
        if (!FORMS.contains(fields.keySet())
                || (extend != null && !extend.toString().equals("true"))) {
            throw new IOException(
                    "a result must be an object with a \"ticket\", and only one of a \"value\", an \"error\""
                            + " with an optional \"retryMs\", and \"extend\": true");
        }
        Matcher ticket = ticket(requireNonNull(fields.get("ticket")));
        JobResult result = new JobResult(
                Ticket.of(ticket),
                !ticket.group().endsWith("-0"),
                fields.get("value"),
                fields.get("error"),
                millis(fields.get("retryMs")));
        item.keepDecoded(result);
        return result;
    }

    /** Of an object, up to one too many. They share the item's bytes. */
    private static Map<String, Value> fields(JsonParsers parsers, Value item, int most) throws IOException {
        Map<String, Value> fields = new HashMap<>();
        ByteString bytes = item.bytes();
        try (JsonParser parser = parsers.of(bytes.toByteArray())) {
            boolean object = parser.nextToken() == JsonToken.START_OBJECT;
            for (String name; object && fields.size() <= most && (name = parser.nextFieldName()) != null; ) {
                parser.nextToken();
                int start = (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren().finishToken();
                fields.put(
                        name,
                        new Value(
                                bytes.substring(
                                        start, (int) parser.currentLocation().getByteOffset()),
                                false));
            }
        }
        return fields;
    }

    private static Matcher ticket(Value field) throws IOException {
        Matcher parts = Ticket.FORM.matcher(Items.tree(field).root() instanceof String text ? text : "");
        if (!parts.matches()) {
            throw new BadField("ticket", "is not one that work gives");
        }
        return parts;
    }

    private static long millis(@Nullable Value field) throws IOException {
        if (field == null) {
            return 0;
        }
        if (Items.tree(field).root() instanceof Number number
                && number.doubleValue() >= 0
                && number.doubleValue() <= ConnectorLimits.MILLIS) {
            return (long) Math.ceil(number.doubleValue());
        }
        throw new BadField("retryMs", "must be a number from 0 to " + ConnectorLimits.MILLIS);
    }
}
