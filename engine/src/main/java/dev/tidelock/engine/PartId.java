package dev.tidelock.engine;

import dev.tidelock.model.Part;

/** Names a part within its shard. */
public record PartId(String connector, long deployment) {
    public static PartId of(Part part) {
        return new PartId(part.connector(), part.deployment());
    }
}
