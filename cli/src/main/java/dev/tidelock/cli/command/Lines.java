package dev.tidelock.cli.command;

import dev.tidelock.client.Payload;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The values of stdin, or those of them that belong to one partition. */
interface Lines {
    /** Returns null at the end. */
    @Nullable
    Payload next() throws IOException;

    /** The number of the line that {@link #next} last returned. */
    long line();
}
