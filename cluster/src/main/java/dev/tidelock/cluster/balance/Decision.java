package dev.tidelock.cluster.balance;

/** One change that the balancer wants. {@code from} and {@code to} are the servers that lead before and after. */
public sealed interface Decision {
    int shard();

    String from();

    String to();

    String reason();

    /** Another of a shard's copies is to lead it, which moves no data. */
    record Lead(int shard, String from, String to, String reason) implements Decision {}

    /** A connector's part on {@code shard} is to move to {@code toShard}. */
    record Move(String connector, PartName part, int shard, int toShard, String from, String to, String reason)
            implements Decision {}
}
