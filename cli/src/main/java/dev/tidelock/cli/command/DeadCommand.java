package dev.tidelock.cli.command;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.Transfers;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Dead;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "dead",
        header = {
            "List, add, retry or drop the items on which an expression failed.",
            "",
            "  tidelock dead list orders",
            "  tidelock dead retry orders --all"
        })
final class DeadCommand {
    /** They must fit in one request. */
    private static final int IDS_IN_A_CALL = 2000;

    private static final int CHARACTERS_SHOWN = 60;
    private static final int IDS_SHOWN = 5;

    /** The letters that a command is about. */
    static final class Choice {
        @Parameters(index = "0", paramLabel = "CONNECTOR", description = "The connector.")
        String connector;

        @Parameters(index = "1..*", paramLabel = "ID", description = "A letter, as `dead list` names it.")
        List<String> ids = new ArrayList<>();

        @Option(names = "--all", description = "Every letter that there is now.")
        boolean all;
    }

    @Command(
            name = "list",
            header = {"List every dead letter, with its cause.", "", "  tidelock dead list orders"})
    void list(
            @Parameters(paramLabel = "CONNECTOR", description = "The connector.") String connector,
            @Mixin ClusterOption cluster,
            @Mixin Output output) {
        try (Tidelock connection = cluster.connect()) {
            List<Dead.Letter> letters = read(ClusterOption.admin(connection), connector, letter -> letter);
            output.report(Map.of("letters", letters), () -> {
                Output.line(Output.count(letters.size(), "dead letter") + ".");
                Output.table("ID,AT,BUFFER,VALUE,ERROR", letters, letter -> new Object[] {
                    letter.id(),
                    letter.at(),
                    letter.buffer(),
                    letter.omitted() ? "(too large)" : shortened(letter.value()),
                    letter.error()
                });
            });
        }
    }

    @Command(
            name = "add",
            header = {
                "Set the first item of a buffer, or a cell's, aside as a dead letter.",
                "",
                "  tidelock dead add orders 'in->pool' --item 5f0c3a9e1b7d2c41"
            },
            description = "It frees a buffer or cell that `status` calls blocked.")
    void add(
            @Parameters(paramLabel = "CONNECTOR", description = "The connector.") String connector,
            @Parameters(paramLabel = "BUFFER_OR_CELL", description = "As `status` and `why` name it.") String holder,
            @Option(
                            names = "--item",
                            paramLabel = "ID",
                            description =
                                    "Only if the first item is still this one, as `why` names it. It is then safe to repeat.")
                    @Nullable
                    String item,
            @Mixin ClusterOption cluster,
            @Mixin Output output) {
        try (Tidelock connection = cluster.connect()) {
            Transfers.Admin admin = ClusterOption.admin(connection);
            var look = new Dead.Look(connector, holder, true);
            Dead.First first =
                    item == null ? admin.call("dead-first", look, Dead.First.class) : ifFirst(admin, look, item);
            var order = first == null
                    ? new Dead.Addition(connector, holder, requireNonNull(item))
                    : new Dead.Addition(connector, first.buffer(), first.item());
            try {
                Dead.Added added = admin.call("dead-add", order, Dead.Added.class);
                output.report(
                        added,
                        () -> Output.line("Item " + added.item() + " of " + added.buffer() + " is a dead letter"
                                + (first == null || first.omitted() ? "." : ": " + shortened(first.value()))));
            } catch (TidelockException e) {
                // The library repeats a call that had no answer, so this may be the refusal of a repeat.
                if (e.code() == TidelockException.Code.CONFLICT
                        && first != null
                        && ifFirst(admin, look, first.item()) == null) {
                    throw Failure.unknown(String.valueOf(e.getMessage()));
                }
                // Without the id, a repeat could set the next item aside too.
                if (e.code() == TidelockException.Code.UNREACHABLE && item == null) {
                    Output.note("To repeat this for the same item: "
                            + cluster.commandLine(
                                    List.of("dead", "add", connector, order.buffer(), "--item", order.item())));
                }
                throw e;
            }
        }
    }

    /** Null unless the first item has that id. */
    private static Dead.@Nullable First ifFirst(Transfers.Admin admin, Dead.Look look, String item) {
        try {
            Dead.First first = admin.call("dead-first", look, Dead.First.class);
            return first.item().equals(item) ? first : null;
        } catch (TidelockException e) {
            if (e.code() != TidelockException.Code.CONFLICT) {
                throw e;
            }
            return null;
        }
    }

    private static String shortened(String value) {
        return Ascii.truncate(Output.oneLine(value), CHARACTERS_SHOWN, "...");
    }

    @Command(
            name = "retry",
            header = {
                "Move dead letters to the tail of the buffer that they came from.",
                "",
                "  tidelock dead retry orders --all"
            },
            description =
                    "A letter stays if that buffer is full, gone or a pool, or if a change would not have carried it there.")
    void retry(@Mixin Choice choice, @Mixin ClusterOption cluster, @Mixin Output output) {
        release("dead-retry", "Retried", choice, cluster, output);
    }

    @Command(
            name = "drop",
            header = {"Drop dead letters.", "", "  tidelock dead drop orders 5f0c3a9e1b7d2c41"})
    void drop(@Mixin Choice choice, @Mixin ClusterOption cluster, @Mixin Output output) {
        release("dead-drop", "Dropped", choice, cluster, output);
    }

    private static void release(String method, String verb, Choice choice, ClusterOption cluster, Output output) {
        if (choice.all != choice.ids.isEmpty()) {
            throw Failure.badInput("give either the ids of letters or --all");
        }
        long done = 0;
        long stayed = 0;
        List<String> unknown = new ArrayList<>();
        try (Tidelock connection = cluster.connect()) {
            Transfers.Admin admin = ClusterOption.admin(connection);
            List<String> ids = choice.all ? read(admin, choice.connector, Dead.Letter::id) : choice.ids;
            for (List<String> some : Lists.partition(ids, IDS_IN_A_CALL)) {
                Dead.Outcome outcome = admin.call(method, new Dead.Choice(choice.connector, some), Dead.Outcome.class);
                done += outcome.done();
                stayed += outcome.stayed();
                unknown.addAll(choice.all ? List.of() : outcome.unknown());
            }
        }
        var total = new Dead.Outcome(done, stayed, unknown);
        output.report(total, () -> Output.line(verb + " " + Output.count(total.done(), "dead letter") + "."));
        if (stayed > 0) {
            throw Failure.refused(Output.count(stayed, "letter")
                    + " stayed: a letter cannot go back if its buffer is full, gone or a pool, or if a change would not have"
                    + " carried it there. To return a pool's resource, take it from " + choice.connector
                    + "/dead-letter and put it at the pool's add");
        }
        if (!unknown.isEmpty()) {
            throw Failure.refused(choice.connector + " has no dead letter " + Output.some(unknown, IDS_SHOWN));
        }
        long taken = choice.ids.stream().distinct().count() - done;
        if (taken > 0) {
            throw Failure.refused("a reader of dead-letter took " + Output.count(taken, "letter") + " meanwhile");
        }
    }

    private static <T> List<T> read(Transfers.Admin admin, String connector, Function<Dead.Letter, T> kept) {
        List<T> letters = new ArrayList<>();
        String after = null;
        do {
            Dead.Page page = admin.call("dead-list", new Dead.Listing(connector, after, true), Dead.Page.class);
            page.letters().stream().map(kept).forEach(letters::add);
            after = page.next();
        } while (after != null);
        return letters;
    }
}
