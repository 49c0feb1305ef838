package dev.tidelock.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.keys.KeyHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    private static final Path QUAYMARK = Path.of("../examples/quaymark/workload.yaml");
    private static final List<String> SITES = List.of("a", "b", "c");

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        {put: c/in, shar: 1}                           | unknown key 'shar'
        {put: c/in}                                    | either 'share'
        {put: c/in, share: 1, share: 2}                | given twice
        {put: c/in, share: -1}                         | 'share' must be a number above 0
        {put: c/in, window: 1.5}                       | 'window' must be a whole number
        {put: c/in, share: 1, bytes: []}               | 'bytes' is an empty list
        {put: c/in, share: 1, fields: {id: [1]}}       | every item has already
        {put: c/out, share: 1}                         | matches only outputs
        {take: 'c/o[*]'}                               | no port matches 'c/o[*]'
        {take: c/out, burst: {onMs: 5}}                | needs 'offMs'
        {relay: c/out, to: reply}                      | has no input named 'reply'
        {share: 1}                                     | one of 'put', 'take' and 'relay'
        {take: c/out]                                  | expected
        """)
    void faultsNameTheLineAndTheCause(String entry, String cause) throws IOException {
        Path file = write("deploy:\n  - {name: c, connector: c.treo}\nload:\n  - " + entry + "\n");

        assertThatThrownBy(() -> WorkloadFile.read(file))
                .isInstanceOf(WorkloadException.class)
                .hasMessageStartingWith(file + ":4: ")
                .hasMessageContaining(cause);
    }

    @Test
    void readsAFileSavedOnWindows() throws IOException {
        Path file = write("\ufeff" + """
                # Größe
                deploy:
                  - {name: c, connector: c.treo, copies: 2}
                load:
                  - put: c-*/in
                    share: 1
                    fields: {port: [Göteborg]}
                rate: 7
                """.replace("\n", "\r\n"));

        Workload workload = WorkloadFile.read(file);

        assertThat(workload.deployments()).containsOnlyKeys("c-1", "c-2");
        assertThat(workload.rate()).isEqualTo(7);
        assertThat(workload.load().getFirst().shape().fields(0)).hasToString("{\"port\":\"Göteborg\"}");
    }

    @Test
    void quaymarkHasItsClientsRateAndSeededHotSpots() {
        Workload workload = WorkloadFile.read(QUAYMARK);
        List<Member> members = new ClientPlan(workload, 60_000, 1, SITES, 1).members();

        assertThat(members).hasSize(1_200);
        assertThat(members.stream().mapToDouble(Member::putsPerSecond).sum()).isCloseTo(60_000, within(0.01));
        assertThat(hottest(members).putsPerSecond()).isBetween(5_200.0, 5_250.0);
        assertThat(LongStream.range(1, 6)
                        .mapToObj(seed -> hottest(new ClientPlan(workload, 60_000, seed, SITES, 1).members()))
                        .distinct())
                .hasSizeGreaterThan(1);
    }

    @Test
    void eachReshuffleMovesTheHotSpotsAndKeepsTheRate() {
        ClientPlan clientPlan = new ClientPlan(WorkloadFile.read(QUAYMARK), 60_000, 1, SITES, 5);
        List<Member> hottest = new ArrayList<>();
        for (long next = 0; next < 5; next++) {
            long draw = next;
            assertThat(clientPlan.members().stream()
                            .mapToDouble(member -> clientPlan.putsPerSecond(member, draw))
                            .sum())
                    .isCloseTo(60_000, within(0.01));
            hottest.add(clientPlan.members().stream()
                    .max(Comparator.comparingDouble(member -> clientPlan.putsPerSecond(member, draw)))
                    .orElseThrow());
        }

        assertThat(hottest.stream().distinct()).hasSizeGreaterThan(3);
    }

    @Test
    void everyClientIsInExactlyOnePart() {
        ClientPlan clientPlan = new ClientPlan(WorkloadFile.read(QUAYMARK), 60_000, 1, SITES, 1);
        List<Member> driven = new ArrayList<>();
        for (String site : SITES) {
            for (int part = 1; part <= 3; part++) {
                driven.addAll(clientPlan.part(site, part, 3));
            }
        }

        assertThat(driven.stream().map(Member::number).sorted())
                .isEqualTo(clientPlan.members().stream().map(Member::number).toList());
        assertThatThrownBy(() -> clientPlan.part("d", 1, 1)).hasMessageContaining("no site 'd'");
    }

    @Test
    void hotConnectorsGetPartitionsThatProcessesShare() {
        ClientPlan plan =
                new ClientPlan(WorkloadFile.read(QUAYMARK.resolveSibling("keyed.yaml")), 2_000_000, 1, SITES, 1);
        Map<String, Double> offered = plan.members().stream()
                .collect(Collectors.toMap(member -> member.port().connector(), Member::putsPerSecond, Double::sum));
        String hot = hottest(new ClientPlan(WorkloadFile.read(QUAYMARK), 2_000_000, 1, SITES, 1).members())
                .port()
                .connector();

        assertThat(offered.values().stream().mapToDouble(rate -> rate).sum()).isCloseTo(2_000_000, within(1.0));
        assertThat(plan.partitionCount(hot)).isEqualTo(7);
        assertThat(plan.connectorsOf(hot))
                .allSatisfy(name -> assertThat(offered.get(name)).isBetween(22_000.0, 28_000.0));
        assertThat(IntStream.rangeClosed(1, 60)
                        .map(part -> (int) plan.part(null, part, 60).stream()
                                .filter(member -> member.writes()
                                        && member.port().whole().connector().equals(hot))
                                .count())
                        .max())
                .hasValue(1);
    }

    @Test
    void processesGetEvenSharesOfPutsAndTakes() {
        ClientPlan plan =
                new ClientPlan(WorkloadFile.read(QUAYMARK.resolveSibling("keyed.yaml")), 1_500_000, 1, SITES, 1);
        Map<String, Double> offered = plan.members().stream()
                .collect(Collectors.toMap(member -> member.port().connector(), Member::putsPerSecond, Double::sum));
        Map<String, Integer> sharing = Map.of("crane", 14, "berth[", 5);
        ToDoubleFunction<Member> work = member -> member.writes()
                ? 2 * member.putsPerSecond()
                : offered.getOrDefault(member.port().connector(), 0.0)
                        / sharing.getOrDefault(member.port().name().replaceAll("(?<=crane).*|(?<=\\[).*", ""), 1);

        DoubleSummaryStatistics loads = SITES.stream()
                .flatMap(site -> IntStream.rangeClosed(1, 14).mapToObj(part -> plan.part(site, part, 14)))
                .mapToDouble(part -> part.stream().mapToDouble(work).sum())
                .summaryStatistics();

        assertThat(loads.getMax()).isLessThan(1.2 * loads.getAverage());
    }

    @Test
    void thePartitionsKeysTogetherHaveTheSkew() {
        Keys all = new Keys(50, 0, 1.0);
        double[] drawn = new double[50];
        SplittableRandom random = new SplittableRandom(1);
        for (int partition = 0; partition < 4; partition++) {
            Keys own = all.of(partition, 4);
            for (int item = 0; item < 100_000; item++) {
                int key = own.next(item, random);
                assertThat(KeyHash.partition(KeyHash.of(key), 4)).isEqualTo(partition);
                drawn[key] += own.share;
            }
        }

        assertThat(drawn[0] / drawn[1]).isCloseTo(2, within(0.1));
        assertThat(drawn[0] / drawn[9]).isCloseTo(10, within(0.5));
    }

    @Test
    void itemsNeedTheirConnectorsKey() throws IOException {
        Path file = write(
                "{deploy: [{name: c, connector: c.treo, partitions: 2, key: teu}], load: [{put: c/in, window: 1}]}");

        assertThatThrownBy(() -> WorkloadFile.read(file)).hasMessageContaining("c is partitioned by 'teu'");
    }

    private static Member hottest(List<Member> members) {
        return members.stream()
                .max(Comparator.comparingDouble(Member::putsPerSecond))
                .orElseThrow();
    }

    private Path write(String workload) throws IOException {
        Files.writeString(folder.resolve("c.treo"), "import reo.sync; c(in, out) { sync(in, out) }");
        return Files.writeString(folder.resolve("load.yaml"), workload);
    }
}
