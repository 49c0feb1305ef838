package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Why;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of items on which a step fails, and how it sets one aside. */
class BlockedItemsTest {
    @TempDir
    Path directory;

    @Test
    void aBlockageIsReportedAndItsItemIsSetAsideOnceThroughAFailover() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.awaitWhole();
            ClusterAdmin admin = cluster.member("c1").admin();
            cluster.deploy("sums", """
                    import reo.binop; import reo.transformer;
                    main(left, right, out) {
                      transformer<"value < 0 ? dyn('minus') : value">(left, l) fifo<8>(l, a) fifo<8>(right, b)
                      binop<"a + b">(a, b, sum) fifo<8>(sum, out)
                    }""", at("a", "a"), at("*", "b"));
            List.of(-1, -1, 1).forEach(new TestClient(cluster, "sums", "left")::put);
            new TestClient(cluster, "sums", "right").put(2);
            Supplier<List<String>> problems = () ->
                    admin.status(new Status("sums")).connectors().getFirst().problems();

            assertThat(TestCluster.await(problems, found -> !found.isEmpty()).getFirst())
                    .contains("l->a", "right->b", "`a + b` failed", "tidelock dead add sums '");
            Dead.First first = admin.firstItem(new Dead.Look("sums", "l->a", false));
            TestCluster.await(
                    () -> admin.why(new Why("sums/out")).causes().toString(),
                    causes -> causes.contains("\"minus\"") && causes.contains("'l->a' --item " + first.item()));

            var order = new Dead.Addition("sums", "l->a", first.item());
            Dead.Added added = admin.addDead(order);
            cluster.crash("a1");
            assertThat(admin.addDead(order)).isEqualTo(added);
            assertThat(admin.listDead(new Dead.Listing("sums", null, false)).letters())
                    .singleElement()
                    .satisfies(letter -> assertThat(List.of(letter.value(), requireNonNull(letter.buffer())))
                            .containsExactly("\"minus\"", "l->a"));

            assertThatThrownBy(() -> admin.addDead(new Dead.Addition("sums", "l->a", "0123456789abcdef")))
                    .hasMessageContaining("no longer the first");
            assertThatThrownBy(() -> admin.firstItem(new Dead.Look("sums", "l->b", false)))
                    .hasMessageContaining("no buffer or cell");
            String second =
                    admin.firstItem(new Dead.Look("sums", "l->a", false)).item();
            admin.addDead(new Dead.Addition("sums", "l->a", second));
            TestCluster.await(problems, List::isEmpty);
        }
    }
}
