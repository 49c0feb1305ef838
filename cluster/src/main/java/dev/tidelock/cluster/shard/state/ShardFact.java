package dev.tidelock.cluster.shard.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a shard logs beside its engine's records. Each ends in a number, and outdates the same fact with a lower one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "fact")
@JsonSubTypes({
    @JsonSubTypes.Type(name = "order", value = ShardFact.Order.class),
    @JsonSubTypes.Type(name = "breakage", value = ShardFact.Breakage.class),
    @JsonSubTypes.Type(name = "halt", value = ShardFact.Halt.class),
    @JsonSubTypes.Type(name = "stop", value = ShardFact.Stop.class),
    @JsonSubTypes.Type(name = "recovered", value = ShardFact.Recovered.class),
    @JsonSubTypes.Type(name = "checked", value = ShardFact.Checked.class),
    @JsonSubTypes.Type(name = "renumbered", value = ShardFact.Renumbered.class),
    @JsonSubTypes.Type(name = "loaded", value = ShardFact.Loaded.class)
})
public sealed interface ShardFact {
    /** The shard has taken an order about the connector, given at that version of the catalog. It turns down older ones. */
    record Order(String connector, long version) implements ShardFact {}

    /** The connector broke the engine of that term. */
    record Breakage(String connector, long term) implements ShardFact {}

    /** Leaders of that release leave the part asleep, until the connector has had an order of that version or a later one. */
    record Halt(String connector, long deployment, String release, long untilOrder) implements ShardFact {}

    /** A neighbour has shown that records of the connector are lost. Nothing is served before that recovery or a later one. */
    record Stop(String connector, long untilRecovery) implements ShardFact {}

    /** An operator had the shard go on at that version of the catalog. */
    record Recovered(long recovery) implements ShardFact {}

    /** The leader of that term has heard its neighbours after a restart, and found no rollback. */
    record Checked(long term) implements ShardFact {}

    /** Step ids have been skipped for the fork of histories at that version of the catalog. */
    record Renumbered(long fork) implements ShardFact {}

    /** The stage of a restore that began at that version of the catalog has replaced the whole state. */
    record Loaded(long stamp) implements ShardFact {}
}
