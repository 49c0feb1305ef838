package dev.tidelock.model;

import com.google.protobuf.ByteString;
import java.util.regex.Pattern;

/** Recognises the items that a {@code jobs} gives to workers. */
public final class JobItems {
    // A job begins with its ticket.
    private static final ByteString JOB_START = ByteString.copyFromUtf8("{\"ticket\":\"");
    private static final Pattern WITH_LEASE = Pattern.compile("\\d+-[0-9a-f]{16}-(\\d{1,18})\"");
    private static final int MOST_HEAD_BYTES = 80;

    private JobItems() {}
}
