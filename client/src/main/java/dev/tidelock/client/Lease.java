package dev.tidelock.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A job that a {@link Worker} holds. It reads the JSON that {@code work} gives, and writes what {@code result} takes. */
final class Lease {
    /** A ticket ends with its lease, in milliseconds. The top bit of its middle part says that the last lease ran out. */
    private static final Pattern TICKET = Pattern.compile("(\\d+-([0-9a-f])[0-9a-f]*-)(\\d{1,18})");

    /** Two renewals in a row may be late. */
    private static final int RENEWALS_PER_LEASE = 3;

    private static final int MAX_ERROR_CHARS = 4096;
    /** The cluster refuses a longer delay. */
    private static final long MAX_RETRY_MILLIS = TimeUnit.DAYS.toMillis(3650);

    // An item may have 1,000 levels. A job lies one level down, and so does a result's value. An expression can make a
    // key of any length.
    private static final JsonFactory JOBS = parsers(
            StreamReadConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).maxNameLength(Integer.MAX_VALUE));
    private static final JsonFactory RESULTS =
            parsers(StreamReadConstraints.builder().maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH - 1));

    final Job job;

    /** Where it was taken. */
    final int partition;

    /** Whether it may have killed its last worker. */
    final boolean lapsed;

    /** With a lease of 0 in it, a ticket renews a retry without making it count. */
    private final String renewingTicket;

    private final long renewalNanos;
    private long renewedNanos = System.nanoTime();

    /** Whether a renewal is unanswered. */
    boolean renewing;

    /** Whether a lapsed job's confirmation has been answered. */
    boolean confirmed;

    private Lease(Job job, int partition, Matcher ticket) {
        this.job = job;
        this.partition = partition;
        lapsed = Integer.parseInt(ticket.group(2), 16) >= 8;
        renewingTicket = job.attempt() == 1 ? job.ticket() : ticket.group(1) + "0";
        renewalNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(ticket.group(3))) / RENEWALS_PER_LEASE;
    }

    /** Null if the item is no job. */
    static @Nullable Lease of(Outcome.Completed taken) {
        Payload item = taken.item();
        String ticket = "";
        int attempt = 0;
        Payload value = null;
        try (JsonParser parser = JOBS.createParser(item.bytes().toByteArray())) {
            boolean object = parser.nextToken() == JsonToken.START_OBJECT;
            for (String name; object && (name = parser.nextFieldName()) != null; ) {
                parser.nextToken();
                int start = (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren().finishToken();
                int end = (int) parser.currentLocation().getByteOffset();
                switch (name) {
                    case "ticket" -> ticket = parser.getText();
                    case "attempt" -> attempt = parser.getValueAsInt();
                    case "job" -> value = new Payload(item.bytes().substring(start, end), false);
                    default -> {}
                }
            }
        } catch (IOException notJson) {
            return null;
        }
        Matcher parts = TICKET.matcher(ticket);
        return value == null || !parts.matches()
                ? null
                : new Lease(new Job(ticket, attempt, value), taken.partition(), parts);
    }

    boolean isRenewalDue(long nowNanos) {
        return !renewing && !job.isCancelled() && nowNanos - renewedNanos >= renewalNanos;
    }

    Payload renewal(long nowNanos) {
        renewing = true;
        renewedNanos = nowNanos;
        return extension(renewingTicket);
    }

    /** From then on the attempt counts, even if nothing more is heard of it. */
    Payload confirmation() {
        return extension(job.ticket());
    }

    private static Payload extension(String ticket) {
        return Payload.json("{\"ticket\":\"" + ticket + "\",\"extend\":true}");
    }

    /** @throws IOException if the cluster would not take the value */
    Payload success(@Nullable Payload value) throws IOException {
        if (value == null) {
            return report("value", ByteString.copyFromUtf8("null"));
        }
        try (JsonParser parser = RESULTS.createParser(value.bytes().toByteArray())) {
            if (value.opaque()
                    || parser.nextToken() == null
                    || parser.skipChildren().nextToken() != null) {
                throw new IOException("the handler's result must be one JSON value");
            }
        } catch (JsonProcessingException e) {
            throw new IOException("the handler's result is not JSON: " + e.getOriginalMessage(), e);
        }
        Payload report = report("value", value.bytes());
        if (report.bytes().size() > PortWriter.MAX_VALUE_BYTES) {
            throw new IOException("the handler's result has " + report.bytes().size()
                    + " bytes with its ticket, and the limit is " + PortWriter.MAX_VALUE_BYTES);
        }
        return report;
    }

    /** It throws nothing, whatever the error's own methods do. */
    Payload failure(Throwable error) {
        try {
            return error instanceof RetryLater later
                    ? failure(String.valueOf(later.getMessage()), TimeUnit.MILLISECONDS.convert(later.delay()))
                    : failure(error.toString(), 0);
        } catch (Throwable unprintable) {
            return failure(error.getClass().getName(), 0);
        }
    }

    Payload failure(String message, long retryMillis) {
        StringBuilder fields = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(Ascii.truncate(message, MAX_ERROR_CHARS, "…"), fields);
        return report(
                "error", ByteString.copyFromUtf8(fields + "\",\"retryMs\":" + Math.min(retryMillis, MAX_RETRY_MILLIS)));
    }

    private Payload report(String field, ByteString json) {
        ByteString head = ByteString.copyFromUtf8("{\"ticket\":\"" + job.ticket() + "\",\"" + field + "\":");
        return new Payload(head.concat(json).concat(ByteString.copyFromUtf8("}")), false);
    }

    private static JsonFactory parsers(StreamReadConstraints.Builder limits) {
        return JsonFactory.builder()
                .disable(JsonFactory.Feature.CHARSET_DETECTION)
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .streamReadConstraints(limits.build())
                .build();
    }
}
