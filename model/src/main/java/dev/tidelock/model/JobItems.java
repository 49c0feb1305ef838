package dev.tidelock.model;

import com.google.protobuf.ByteString;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognises the items that a {@code jobs} gives to workers. */
public final class JobItems {
    // A job begins with its ticket.
    private static final ByteString JOB_START = ByteString.copyFromUtf8("{\"ticket\":\"");
    private static final Pattern WITH_LEASE = Pattern.compile("\\d+-[0-9a-f]{16}-(\\d{1,18})\"");
    private static final int MOST_HEAD_BYTES = 80;

    private JobItems() {}

    /** The lease of an item that is a job for a worker, and otherwise 0. */
    public static long leaseMillisOf(Value item) {
        ByteString bytes = item.bytes();
        if (!bytes.startsWith(JOB_START)) {
            return 0;
        }
        ByteString head = bytes.substring(JOB_START.size(), Math.min(bytes.size(), MOST_HEAD_BYTES));
        Matcher ticket = WITH_LEASE.matcher(head.toStringUtf8());
        return ticket.lookingAt() ? Long.parseLong(ticket.group(1)) : 0;
    }
}
