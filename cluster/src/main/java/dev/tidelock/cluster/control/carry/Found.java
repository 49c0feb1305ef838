package dev.tidelock.cluster.control.carry;

import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stock, and the shard that has it.
 *
 * @param uncrossed those of a split buffer's items that only its writing half has. They are the last of the stock.
 */
public record Found(int shard, Stock stock, @Nullable Found uncrossed) {
    public Found(int shard, Stock stock) {
        this(shard, stock, null);
    }

    /** Makes one stock of the two halves of each split buffer. */
    public static List<Found> joinHalves(List<Found> all) {
        Map<String, Found> writers = new LinkedHashMap<>();
        all.stream()
                .filter(found -> found.stock.kind() == End.Kind.PUSH)
                .forEach(found -> writers.put(found.stock.name(), found));
        List<Found> joined = new ArrayList<>();
        for (Found found : all) {
            switch (found.stock.kind()) {
                case PUSH -> {}
                case POP -> joined.add(found.with(writers.remove(found.stock.name())));
                default -> joined.add(found);
            }
        }
        // Their reading halves are lost, and their items count all the same.
        writers.forEach((name, writer) -> joined.add(
                new Found(writer.shard, new Stock(End.Kind.POP, name, 0, 0, writer.stock.front())).with(writer)));
        return joined;
    }

    private Found with(@Nullable Found writer) {
        if (writer == null) {
            return this;
        }
        Stock rest = writer.stock.beyond(stock);
        var whole = new Stock(
                stock.kind(),
                stock.name(),
                stock.items() + rest.items(),
                stock.bytes() + rest.bytes(),
                stock.front(),
                stock.items() > 0 ? stock.figure() : rest.figure(),
                stock.diskBytes() + rest.diskBytes());
        return new Found(shard, whole, new Found(writer.shard, rest));
    }

    /** What each shard has to send, oldest first. */
    Stream<Found> halves() {
        if (uncrossed == null) {
            return Stream.of(this);
        }
        Stock rest = uncrossed.stock;
        var crossed = new Stock(
                stock.kind(),
                stock.name(),
                stock.items() - rest.items(),
                stock.bytes() - rest.bytes(),
                stock.front(),
                false,
                stock.diskBytes() - rest.diskBytes());
        return Stream.of(new Found(shard, crossed), uncrossed);
    }

    public static List<Stock> stocks(List<Found> found) {
        return found.stream().map(Found::stock).toList();
    }
}
