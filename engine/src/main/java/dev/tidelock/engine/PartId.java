package dev.tidelock.engine;

import dev.tidelock.model.Part;

/** Names a part within its shard. */
public record PartId(String connector, long deployment) {
    public static PartId of(Part part) {
        return new PartId(part.connector(), part.deployment());
    }

    /** For clients and operators, if the part is {@linkplain ShardState#lead halted}. */
    public String whyHalted() {
        return connector + " is halted, since it met a bug that kept breaking its shard;"
                + " it keeps its items until you change or undeploy it";
    }
}
