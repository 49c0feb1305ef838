package dev.tidelock.cluster.catalog;

import static com.google.common.base.Preconditions.checkState;
import static dev.tidelock.cluster.catalog.Fact.Whole.CLUSTER;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Converter;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.net.Levels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** {@link Facts} as they are stored and sent before {@link Levels#TYPED}: one table of texts, whose keys begin with the kind. */
final class OldSettings {
    private static final Converter<String, String> TEXT = Converter.identity();
    private static final Converter<String, Integer> INT = Ints.stringConverter();
    private static final Converter<String, Long> LONG = Longs.stringConverter();
    private static final Converter<String, Boolean> FLAG = Converter.from(Boolean::valueOf, String::valueOf);
    private static final Converter<String, Fact.Whole> NO_KEY = Converter.from(_ -> CLUSTER, _ -> "");
    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();
    private static final Converter<String, List<String>> SPACE_BETWEEN =
            Converter.from(WORDS::splitToList, words -> String.join(" ", words));
    private static final Converter<String, List<String>> SPACE_AFTER = Converter.from(
            WORDS::splitToList, words -> words.stream().map(word -> word + " ").collect(joining()));
    private static final Converter<String, RecentCall> JSON = Converter.from(
            text -> Codec.read(ByteString.copyFromUtf8(text), RecentCall.class),
            call -> Codec.write(call).toStringUtf8());

    /** A key belongs to the first whose prefix it has. */
    private static final List<Spelling<?, ?>> SPELLINGS = List.of(
            new Spelling<>(Fact.CONNECTOR_VERSION, "version of the connector ", TEXT, TEXT),
            new Spelling<>(Fact.SERVER_VERSION, "version of the server ", TEXT, TEXT),
            new Spelling<>(Fact.SUBJECT_VERSION, "version of ", TEXT, TEXT),
            new Spelling<>(Fact.CALL, "call.", INT, JSON),
            new Spelling<>(Fact.LEVEL, "level", NO_KEY, INT),
            new Spelling<>(Fact.BALANCING, "balancing", NO_KEY, FLAG),
            new Spelling<>(Fact.DEMOTED, "demoted ", TEXT, FLAG),
            new Spelling<>(Fact.MARK_AFTER, "skipped-after-", LONG, LONG),
            new Spelling<>(Fact.HEARD, "reported-", TEXT, LONG),
            new Spelling<>(Fact.RECOVERED, "recovered-", INT, LONG),
            new Spelling<>(Fact.RESUMED, "resumed-", INT, LONG),
            // Release 0.5.0 keeps these, and reads none.
            new Spelling<>(Fact.DAMAGED, "damaged ", TEXT, FLAG),
            new Spelling<>(Fact.STOPPED, "stopped", NO_KEY, TEXT),
            new Spelling<>(Fact.FORMER_IDS, "former-ids", NO_KEY, SPACE_BETWEEN),
            new Spelling<>(Fact.RIVAL, "rival-", TEXT, LONG),
            new Spelling<>(Fact.FORGOTTEN, "forgotten-", TEXT, SPACE_AFTER),
            new Spelling<>(Fact.PRUNED_THROUGH, "pruned-through", NO_KEY, LONG));

    // A restore takes two rows, which are always written together.
    private static final String RESTORE_ID = "restore";
    private static final String RESTORE_STAGE = "restore-stage";

    private record Spelling<K extends Comparable<K>, V>(
            Fact<K, V> fact, String prefix, Converter<String, K> keys, Converter<String, V> values) {
        Facts read(Facts facts, String key, Table.Row<String> row) {
            return facts.with(
                    fact, convert(keys, key.substring(prefix.length())), row.stamp(), convert(values, row.value()));
        }

        void write(Facts facts, Map<String, Table.Row<String>> settings) {
            facts.table(fact)
                    .rows()
                    .forEach((key, row) -> settings.put(
                            prefix + convert(keys.reverse(), key),
                            new Table.Row<>(row.stamp(), convert(values.reverse(), row.value()))));
        }

        private static <A, B> B convert(Converter<A, B> converter, A from) {
            return Objects.requireNonNull(converter.convert(from));
        }
    }

    private OldSettings() {}

    /** It leaves out the settings that no release reads any more. */
    static Facts read(Table<String, String> settings) {
        Facts facts = Facts.NONE;
        for (Map.Entry<String, Table.Row<String>> row : settings.rows().entrySet()) {
            for (Spelling<?, ?> spelling : SPELLINGS) {
                if (row.getKey().startsWith(spelling.prefix())) {
                    facts = spelling.read(facts, row.getKey(), row.getValue());
                    break;
                }
            }
        }
        String stage = settings.get(RESTORE_STAGE);
        if (stage == null) {
            return facts;
        }
        var restore = new RestoreMark(
                Objects.requireNonNullElse(settings.get(RESTORE_ID), ""), RestoreMark.Stage.valueOf(stage));
        return facts.with(Fact.RESTORE, CLUSTER, settings.stamp(RESTORE_STAGE), restore);
    }

    static Table<String, String> write(Facts facts) {
        facts.kinds().forEach(fact -> checkState(spells(fact), "the fact '%s' needs level %s", fact, Levels.TYPED));
        Map<String, Table.Row<String>> settings = new TreeMap<>();
        SPELLINGS.forEach(spelling -> spelling.write(facts, settings));
        facts.table(Fact.RESTORE).rows().values().forEach(row -> {
            settings.put(RESTORE_ID, new Table.Row<>(row.stamp(), row.value().id()));
            settings.put(
                    RESTORE_STAGE,
                    new Table.Row<>(row.stamp(), row.value().stage().name()));
        });
        return new Table<>(settings);
    }

    private static boolean spells(Fact<?, ?> fact) {
        return fact.equals(Fact.RESTORE)
                || SPELLINGS.stream().anyMatch(spelling -> spelling.fact().equals(fact));
    }
}
