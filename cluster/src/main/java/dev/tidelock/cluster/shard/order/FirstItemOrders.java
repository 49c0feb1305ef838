package dev.tidelock.cluster.shard.order;

import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes an operator's orders about the first item of a buffer, or a cell's, to the engine that stores it. Each may be repeated. */
public final class FirstItemOrders {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int MOST_SHOWN_BYTES = 64 << 10;

    /** Without an id, it only looks. */
    public record Order(
            Queries.PartOf part, String holder, @Nullable String id) {}

    /** See {@link FirstItem}. The item is also null if it is too large to show. */
    public record Answer(FirstItem.State state, String id, Queries.@Nullable Item item) {}

    public static final Method<Order, Answer> FIRST_ITEM = new Method<>("first-item", Order.class, Answer.class);

    private FirstItemOrders() {}

    public static void serve(Calls calls, Copies copies) {
        calls.serve(FIRST_ITEM, order -> {
            Queries.PartOf part = order.part();
            String id = order.id();
            CompletableFuture<FirstItem> answer = copies.requireHost(part.shard())
                    .ask((engine, saved) -> engine.admin().runFor(part.deployment(), () -> {
                        if (id == null) {
                            engine.admin().firstItem(part.deployment(), order.holder(), saved::complete);
                        } else {
                            engine.admin().setAside(part.deployment(), order.holder(), id, saved::complete);
                        }
                    }));
            FirstItem first = Waiting.result(
                    answer,
                    PATIENCE,
                    () -> "a step that is in doubt holds " + order.holder() + ", or its disk is slow");
            Value value = first.value();
            return new Answer(
                    first.state(),
                    first.id(),
                    value == null || value.size() > MOST_SHOWN_BYTES ? null : Queries.Item.of(value));
        });
    }
}
