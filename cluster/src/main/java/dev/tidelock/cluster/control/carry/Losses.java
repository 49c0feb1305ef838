package dev.tidelock.cluster.control.carry;

import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** What clients would lose with a deployment's stocks, by what each says of itself. Changes, purges, undeploys and new divisions all ask here. */
public final class Losses {
    private final List<Stock> stocks;
    private final Set<String> tokens;

    public Losses(List<Stock> stocks, Layout layout) {
        this.stocks = stocks;
        tokens = new HashSet<>(layout.tokenBuffers());
        Objects.requireNonNullElse(layout.lineage(), Lineage.NONE).stranded().forEach(tokens::remove);
        stocks.stream().filter(Losses::needsHeir).map(Stock::name).forEach(tokens::remove);
    }

    /** Whether clients count on the buffer itself, whatever feeds it and even if it is empty. Only an operator's flag ends it. */
    static boolean needsHeir(Stock stock) {
        return stock.stakes().stream().anyMatch(stake -> switch (stake.kind()) {
            case OFFSETS, REPLAY, CANCELLED_ATTEMPTS -> true;
            case UNACKNOWLEDGED -> false;
        });
    }

    /** A connector's own tokens were never acknowledged to anyone. */
    public boolean holdsOnlyTokens(String buffer) {
        return tokens.contains(buffer);
    }

    /** The buffers and cells that have items. */
    public List<Stock> items() {
        return stocks.stream()
                .filter(stock -> !stock.kind().port() && stock.items() > 0 && !holdsOnlyTokens(stock.name()))
                .toList();
    }

    /** In words, the {@link #items} for which somebody still waits. */
    public List<String> undelivered() {
        return items().stream()
                .filter(stock -> !stock.has(Stake.Kind.REPLAY))
                .map(Difference::holds)
                .toList();
    }

    /** In words, all else that would end with the buffers and cells. */
    public List<String> lasting() {
        return stocks.stream().filter(Losses::needsHeir).map(Losses::inWords).toList();
    }

    /** In words, the takes that a reader's program may have yet to see. They outlast their port, but only where they are. */
    public List<String> unacknowledged(String connector) {
        return stocks.stream()
                .flatMap(stock -> stock.stakes().stream()
                        .filter(stake -> stake.kind() == Stake.Kind.UNACKNOWLEDGED)
                        .map(stake -> "%s has not said done for %s at %s/%s"
                                .formatted(stake.client(), Difference.items(stake.count()), connector, stock.name())))
                .toList();
    }

    /** Of a stock that {@link #needsHeir}. */
    static String inWords(Stock stock) {
        if (stock.has(Stake.Kind.CANCELLED_ATTEMPTS)) {
            return Difference.called(stock.kind(), stock.name())
                    + " holds keys back until their cancelled jobs are reported or their leases run out";
        }
        return Difference.called(stock.kind(), stock.name()) + " is a log with offsets and subscribers"
                + (stock.has(Stake.Kind.REPLAY)
                        ? ", and keeps " + Difference.items(stock.items())
                                + " for later ones, though its present ones have taken them all"
                        : "");
    }
}
