package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonRawValue;
import java.util.List;

/**
 * Lists what a connector holds.
 *
 * @param limit the most items to show of each buffer; 0 for the default
 */
public record Inspect(String connector, int limit) {
    /** {@code unreachable} names, in words, the parts that are left out because they did not answer. */
    public record Reply(
            String connector,
            List<BufferContent> buffers,
            BufferContent deadLetters,
            List<PortClients> ports,
            List<String> unreachable) {}

    /** A buffer and its oldest items. */
    public record BufferContent(String name, long fill, int capacity, List<Item> items) {}

    /** {@code value} is JSON text, and is written as it stands. */
    public record Item(@JsonRawValue String value) {}

    /** The clients that a port remembers. */
    public record PortClients(String name, String operation, List<Client> clients) {}

    /** Outcomes are kept for {@code done < seq < nextSeq}. */
    public record Client(String client, long done, long nextSeq, int waiting, long keptBytes) {}
}
