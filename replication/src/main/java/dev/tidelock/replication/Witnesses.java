package dev.tidelock.replication;

import java.util.List;

/** Chooses who vouches for this server's copy of a group if it restarts while the third copy is away. */
@FunctionalInterface
public interface Witnesses {
    /**
     * A few servers, first those least likely to fail with this one. Each is called until a better one answers. The copy deals with the third again only
     * when the partner or the witness lets it, so no failure that spares this server and the third may take both of
     * those. If this server is among them, its own machine's memory is the witness while no other answers. It must not block.
     */
    List<String> beside(String partner, String third);
}
