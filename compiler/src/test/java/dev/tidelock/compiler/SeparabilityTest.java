package dev.tidelock.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeparabilityTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            sync(a, x)                                 | value.order.id         | order.id |
            fifo<4>(a, y) filter<"value.n > 1">(y, x)  | value['order'] .id     | order.id |
            delay<"1s", 4>(a, y) lossy(y, x)           | value.id               | id       |
            sync(a, x)                                 | value.id               |          | without --key
            sync(a, x)                                 | value.id               | order.id | its key is not value.order.id
            sync(a, x)                                 | value['order.id']      | order.id | its key is not value.order.id
            sync(a, x)                                 | value.id + 'x'         | id       | its key is not value.id
            sync(a, x)                                 | value.s.id             | id       | its key is not value.id
            transformer<"value.n">(a, y) fifo<4>(y, x) | value.id               | id       | those at x need not be as they were put
            sync(a, x) syncspout(x, y)                 | value.id               | id       | those at x need not be as they were put
            """)
    void aJoinMustBeKeyedByTheFieldOfUnchangedItems(
            String way, String expression, @Nullable String key, @Nullable String objection) {
        List<String> found = of(
                        "t(a, b, out, late) { " + way + " join<\"" + expression + "\", \"1s\", 9>(x, b, out, late) }",
                        key)
                .objections();

        if (objection == null) {
            assertThat(found).isEmpty();
        } else {
            assertThat(found).singleElement().asString().contains(objection);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            variable(a, b)                 | its own cell at a and b | 1
            fifofull<1>(a, b)              | its own initial token   | 1
            sequencer(a, b)                | its own initial token   | 4
            """)
    void cellsAndTokensAreNamed(String channel, String objection, int inAll) {
        assertThat(of("t(a, b) { " + channel + " }", "id").objections())
                .hasSize(inAll)
                .filteredOn(text -> text.contains(objection))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            binop<"[a, b]">(a, b, out)                                              | must meet
            fifo<4>(a, x) fifo<4>(b, y) binop<"[a, b]">(x, y, out)                  | must meet
            sync(a, out) syncdrain(a, b)                                            | must meet
            sync(a, x) sync(b, x) sync(b, y) syncdrain(x, y) sync(x, out)           | must meet
            sync(a, out) syncspout(x, y) syncdrain(a, x) syncdrain(b, y)            | must meet
            sync(a, out) sync(b, out) delay<"1h", 2>(a, back) syncdrain(back, back) | its own permits
            sync(a, out) fifo<2>(b, x) delay<"1h", 2>(x, y) syncdrain(y, y)         | its own permits
            sync(a, x) sync(b, x) transformer<"1">(x, y) binop<"[a, b]">(x, y, out) |
            sync(a, x) sync(b, x) filter<"true">(x, y) syncdrain(x, y) sync(x, out) |
            prioritymerger(a, b, x) fifo<4>(x, y) xrouter(y, out, z) syncdrain(z, z) |
            asyncdrain(a, b) lossy(a, out)                                          |
            """)
    void itemsMeetOnlyTheirOwnCopiesAndNoBufferHoldsPermits(String body, @Nullable String objection) {
        List<String> found = of("t(a, b, out) { " + body + " }", "id").objections();

        if (objection == null) {
            assertThat(found).isEmpty();
        } else {
            assertThat(found).isNotEmpty().allMatch(text -> text.contains(objection));
        }
    }

    @Test
    void aPartThatAlreadyRunsIsNotNamedAgain() {
        String pair = "binop<\"[a, b]\">(a, b, out)";
        Connector running = Plans.compile("t(a, b, out) { " + pair + " }");

        assertThat(of("t(a, b, out, c, d) {\nfifo<4>(c, d) " + pair + " }", "id")
                        .objectionsBeyond(running))
                .isEmpty();
        assertThat(of("t(a, b, out, c, d) { variable(c, d) " + pair + " }", "id")
                        .objectionsBeyond(running))
                .singleElement()
                .asString()
                .contains("its own cell");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            stamp(answer, x) transformer<"value.value">(x, m) filter<"false">(asked, m)
            transformer<"value.value">(asked, m) fifo<4>(answer, requests)
            jobs<"", "1s", 2, 9>(answer, w, r, m, m) sync(w, r) fifo<4>(asked, requests)
            """)
    void repliesAreSafeOnlyWhereTheyAreShownToBeTheirWritersOwn(String way) {
        String text = "t(ask, answer, reply, unclaimed) { stamp(ask, asked) " + way
                + " mailbox<\"value.client\", \"1h\", 9>(m, reply, unclaimed) }";

        assertThat(of(text.replace("requests", "unclaimed"), null).objections())
                .anyMatch(objection -> objection.contains("could miss their caller's partition"));
    }

    @Test
    void resultsFollowTheirTicketsOnlyFromAPortThatLeadsNowhereElse() {
        Separability found = of("""
                t(in, work, result, both, out, failed) {
                  fifo<4>(result, r) sync(both, r) sync(both, i) sync(in, i)
                  jobs<"", "1s", 2, 9>(i, work, r, out, failed)
                }""", "id");

        assertThat(found.objections()).singleElement().asString().startsWith("results that are put at both ");
        assertThat(found.partitioning(4, 1).exceptions()).isEqualTo(Map.of("result", Routing.By.TICKET));
    }

    @Test
    void whatJobsGiveIsNoLongerAsItWasPut() {
        String two = """
                t(in, w1, r1, w2, r2, out, failed) {
                  jobs<"value.id", "1s", 2, 9>(in, w1, r1, x, failed)
                  jobs<"value.id", "2s", 2, 9>(x, w2, r2, out, failed)
                }""";

        assertThat(of(two, "id").objections()).singleElement().asString().contains("2s", "those at x");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fifo<4>(cancel, k)                   | true  | false
            transformer<"value.id">(cancel, k)   | false | false
            transformer<"value.ship">(cancel, k) | false | true
            """)
    void aCancelMustReachItsKeysPartition(String way, boolean byItem, boolean strays) {
        Separability found = of(
                "t(a, b, out, late, cancel, gone) { " + way
                        + " cancellablejoin<\"value.id\", \"1s\", 9>(a, b, out, late, k, gone) }",
                "id");

        assertThat(found.objections()).hasSize(strays ? 1 : 0);
        assertThat(found.partitioning(4, 1).exceptions())
                .isEqualTo(byItem ? Map.of("cancel", Routing.By.ITEM) : Map.of());
    }

    @Test
    void aServiceThatPutsItsOwnRepliesNeedsAKey() {
        String mailbox = " mailbox<\"value.client\", \"1h\", 9>(answer, reply, unclaimed) }";
        String direct =
                "t(ask, request, answer, reply, unclaimed) { stamp(ask, asked) fifo<9>(asked, request)" + mailbox;
        String byTicket = "t(ask, work, result, reply, unclaimed) { stamp(ask, asked)"
                + " jobs<\"\", \"1s\", 2, 9>(asked, work, result, answer, answer)" + mailbox;

        assertThat(of(direct, null).objections()).singleElement().asString().contains("put at answer");
        String stamped =
                direct.replace("(answer, reply, unclaimed) }", "(signed, reply, unclaimed) stamp(answer, signed) }");
        assertThat(of(stamped, null).objections()).singleElement().asString().contains("put at answer");
        assertThat(of("t(say, reply, unclaimed) { stamp(say, answer)" + mailbox, null)
                        .objections())
                .isEmpty();
        assertThat(of(direct, "id").objections()).isEmpty();
        assertThat(of(byTicket, null).objections()).isEmpty();
        assertThat(of("t(answer, reply, unclaimed) {" + mailbox, null).objections())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"id, ITEM", "terminal, NAMED", ", NAMED"})
    void anIdPicksItsResourcesPartitionOnlyIfItIsTheKey(@Nullable String key, Routing.By by) {
        Separability found =
                of("t(add, remove, ask, got) { pool<\"value.id\", \"true\", 9>(add, remove, ask, got) }", key);

        assertThat(found.partitioning(4, 1).exceptions()).isEqualTo(Map.of("remove", by));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            sync(in, x)                                     | id       | ITEM
            sync(in, x)                                     | terminal | NAMED
            transformer<"{'id': value.box}">(in, x)         | box      | NAMED
            transformer<"{'id': value.box}">(in, x)         | id       | NAMED
            transformer<"{'id': value.box}">(in, x)         |          | NAMED
            sync(in, x) transformer<"value.again">(in, x)   | terminal | NAMED
            """)
    void everyItemCanBeCancelled(String way, @Nullable String key, Routing.By by) {
        Separability found = of(
                "t(in, out, cancel, gone) { " + way + " cancellablebag<\"value.id\", 9>(x, out, cancel, gone) }", key);

        assertThat(found.partitioning(4, 1).exceptions()).isEqualTo(Map.of("cancel", by));
    }

    @Test
    void aResourceThatComesBackAsItWasStillLiesByItsId() {
        Separability found = of(
                "t(add, remove, ask) { sync(add, a) pool<\"value.id\", \"true\", 9>(a, remove, ask, got) delay<\"1s\", 9>(got, a) }",
                "id");

        assertThat(found.partitioning(4, 1).exceptions()).isEqualTo(Map.of("remove", Routing.By.ITEM));
    }

    private static Separability of(String text, @Nullable String key) {
        return new Separability(Plans.compile(text), key);
    }
}
