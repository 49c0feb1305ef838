package dev.tidelock.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which module may use which, and what the deterministic core may not touch. */
class ArchitectureTest {
    /** `verify` judges the engine, so it must share nothing with it but the model. Nothing may use `sim`. */
    private static final Map<String, List<String>> MAY_USE = Map.ofEntries(
            Map.entry("keys", List.of()),
            Map.entry("model", List.of("keys")),
            Map.entry("treo", List.of("keys", "model", "automaton")),
            Map.entry("automaton", List.of("keys", "model")),
            Map.entry("compiler", List.of("keys", "model", "automaton")),
            Map.entry("engine", List.of("keys", "model", "automaton")),
            Map.entry("net", List.of()),
            Map.entry("replication", List.of("net")),
            Map.entry("client", List.of("keys")),
            Map.entry("cluster", List.of("keys", "model", "automaton", "compiler", "engine", "net", "replication")),
            Map.entry(
                    "server",
                    List.of("keys", "model", "treo", "compiler", "engine", "net", "replication", "cluster", "client")),
            Map.entry("verify", List.of("keys", "model")),
            Map.entry("bench", List.of("keys", "model", "treo", "client", "verify")),
            Map.entry(
                    "cli",
                    List.of(
                            "keys",
                            "model",
                            "treo",
                            "automaton",
                            "compiler",
                            "client",
                            "cluster",
                            "server",
                            "verify",
                            "bench")));

    private static final Pattern TIME_OF_DAY = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.currentTimeMillis",
            "dev\\.tidelock\\.net\\.environment\\.Time\\.epochMillis",
            "java\\.util\\.(Date|Calendar)\\..*",
            "java\\.time\\.((Clock|InstantSource)\\..*|\\w+\\.now)"));

    /** Threads, sockets, files, clocks and random sources, matched against OWNER.MEMBER of each call. */
    private static final Pattern OUTSIDE_WORLD = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.(Thread|Runtime|Process\\w*)[.$].*",
            "java\\.lang\\.System\\.(nanoTime|identityHashCode|getenv|in|out|err)",
            "java\\.lang\\.(Strict)?Math\\.random",
            "java\\.util\\.concurrent\\.(\\w*Executor\\w*|ForkJoin\\w*|CompletableFuture|ThreadLocalRandom|locks)\\..*",
            "java\\.util\\.(Timer|\\w*Random|random)\\..*",
            "java\\.util\\.(UUID\\.randomUUID|Collections\\.shuffle)",
            "java\\.util\\..*\\.parallel\\w*",
            "java\\.security\\.SecureRandom\\..*",
            TIME_OF_DAY.pattern(),
            "dev\\.tidelock\\.net\\.environment\\..*",
            "java\\.io\\.(File\\w*|RandomAccessFile)\\..*",
            "java\\.net\\.(?!URL(En|De)coder\\.).*",
            "(java\\.nio\\.file|java\\.nio\\.channels|io\\.netty|io\\.grpc)\\..*",
            "com\\.google\\.common\\.base\\.(Stopwatch|Ticker)\\..*"));

    /** Clocks, timers, new threads, random sources, the heap and files, matched against OWNER.MEMBER(PARAMETERS) of each call. */
    private static final Pattern PAST_THE_ENVIRONMENT = Pattern.compile(
            String.join(
                    "|",
                    "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode).*",
                    "java\\.time\\.((Clock|InstantSource)\\.|\\w+\\.now).*",
                    "java\\.lang\\.Thread\\.(<init>|of\\w+|startVirtualThread|sleep|join\\(.+\\)).*",
                    "java\\.lang\\.(Object\\.wait|Runtime\\.(maxMemory|availableProcessors)|management\\.|(Strict)?Math\\.random).*",
                    "java\\.util\\.concurrent\\.Executors\\.(?!newThreadPerTaskExecutor).*",
                    "java\\.util\\.concurrent\\.(\\w*ThreadPoolExecutor|ForkJoin\\w*|ThreadLocalRandom|locks\\.LockSupport)\\..*",
                    "java\\.util\\.concurrent\\.(ExecutorService\\.close|TimeUnit\\.(sleep|timed)).*",
                    "java\\.util\\.concurrent\\.(?!TimeUnit\\.)[\\w.$]+\\(.*TimeUnit.*",
                    "java\\.util\\.concurrent\\.\\w+\\.\\w+Async\\((?!.*Executor).*",
                    "java\\.util\\.(Timer\\.|\\w*Random\\.<init>\\(\\)|UUID\\.randomUUID|Collections\\.shuffle\\([^,]*$).*",
                    "java\\.util\\..*\\.parallel\\w*\\(.*",
                    "java\\.security\\.SecureRandom\\..*",
                    "java\\.nio\\.(file\\.Files|channels\\.FileChannel)\\..*",
                    "io\\.netty\\.util\\.concurrent\\.Ticker\\..*",
                    "com\\.google\\.common\\.base\\.(Stopwatch\\.create\\w+\\(\\)|Ticker\\.system|Suppliers\\.memoizeWith).*",
                    "com\\.google\\.common\\.util\\.concurrent\\.(RateLimiter\\.|Monitor\\.|Uninterruptibles\\..*(Duration|TimeUnit)).*"));

    /** What runs in the cluster simulator. */
    private static final String[] SIMULATED = {packages("cluster"), packages("server.ports"), packages("replication")};

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.tidelock");

    @Test
    void everyModuleHasARule() {
        assertThat(PRODUCT.stream().map(type -> type.getPackageName().split("\\.", -1)[2]))
                .hasSameElementsAs(MAY_USE.keySet());
    }

    @Test
    void modulesUseOnlyWhatTheyMay() {
        MAY_USE.forEach((module, others) -> {
            String[] allowed = Stream.concat(Stream.of(module), others.stream())
                    .map(ArchitectureTest::packages)
                    .toArray(String[]::new);
            noClasses()
                    .that()
                    .resideInAPackage(packages(module))
                    .should()
                    .dependOnClassesThat(resideInAPackage("dev.tidelock..").and(not(resideInAnyPackage(allowed))))
                    .check(PRODUCT);
        });
    }

    @Test
    void engineAutomatonAndRaftDoNotTouchTheOutsideWorld() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("engine"), packages("automaton"), packages("replication.raft"))
                // Its caller waits, so nothing runs side by side: the thread is only a larger stack.
                .and()
                .doNotHaveFullyQualifiedName("dev.tidelock.automaton.cel.LargeStack")
                .should()
                .accessTargetWhere(describe(
                        "it is a thread, socket, file, clock or random source",
                        access -> isOneOf(OUTSIDE_WORLD, access)))
                .because("a seed must replay a simulation exactly")
                .check(PRODUCT);
    }

    @Test
    void theClusterGetsTimeThreadsAndChanceFromItsEnvironment() {
        noClasses()
                .that()
                .resideInAnyPackage(SIMULATED)
                // The real disk and machine memory, the kernel's counters, and scratch files that nothing outlives.
                .and()
                .haveNameNotMatching(".*\\.(LocalDisk|SharedMemory|Processor|SpillFiles)(\\$.*)?")
                .should()
                .accessTargetWhere(describe(
                        "it goes past Time, Threads, Chance, Environment or Disk",
                        access -> PAST_THE_ENVIRONMENT
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .because("a seed must replay a simulated cluster exactly; see dev.tidelock.net.environment")
                .check(PRODUCT);
    }

    @Test
    void theClustersCachesExpireByItsOwnClock() {
        assertThat(PRODUCT.stream()
                        .filter(resideInAnyPackage(SIMULATED))
                        .flatMap(type -> type.getCodeUnits().stream())
                        .filter(code -> calls(code, "expireAfter") > calls(code, "ticker"))
                        .map(JavaCodeUnit::getFullName))
                .as("code that builds an expiring cache without ticker(Time.TICKER)")
                .isEmpty();
    }

    private static long calls(JavaCodeUnit code, String namePrefix) {
        return code.getMethodCallsFromSelf().stream()
                .filter(call -> call.getName().startsWith(namePrefix))
                .count();
    }

    @Test
    void theTimeOfDayReachesNoDecisionOfAnEngineOrOfReplication() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("engine"), packages("cluster.shard"), packages("replication"))
                .should()
                .accessTargetWhere(
                        describe(
                                "it is the time of day",
                                access -> isOneOf(TIME_OF_DAY, access)
                                        && !access.getOrigin()
                                                .getFullName()
                                                .equals(
                                                        "dev.tidelock.cluster.shard.host.EngineHost$Services.epochMillis(long)")))
                .because("a wrong clock must not change the order of service, or choose between histories")
                .check(PRODUCT);
        assertThat(Stream.of(
                                PRODUCT.get("dev.tidelock.engine.Host").getMethod("epochMillis", long.class),
                                PRODUCT.get("dev.tidelock.engine.turn.Context").getMethod("epochMillis"))
                        .flatMap(method -> method.getAccessesToSelf().stream()))
                .as("who asks for the time of day, which only dates items, tells tickets apart and ends tokens")
                .extracting(access -> access.getOrigin().getOwner().getSimpleName() + "."
                        + access.getOrigin().getName())
                .containsOnly(
                        "Context.epochMillis",
                        "AgeWatch.look",
                        "Bearers.check",
                        "BufferEnd.backdate",
                        "BufferEnd.oldestAgeMillis",
                        "LiveEnd.letter",
                        "TimeOfDay.hear",
                        "TimeOfDay.peek",
                        "Table.newSerial");
        assertThat(PRODUCT.get("dev.tidelock.engine.Host").getMethods())
                .as("what an engine can ask of its host")
                .extracting(JavaMethod::getName)
                .containsExactlyInAnyOrder(
                        "nanos",
                        "epochMillis",
                        "isTimeConfirmed",
                        "turnNanos",
                        "sliceBytes",
                        "streamBytes",
                        "pieceBytes",
                        "runAside",
                        "suspects",
                        "recovery",
                        "acceptsRollback",
                        "missesCopyOf",
                        "chunks",
                        "door",
                        "level",
                        "reportBug",
                        "giveUpTerm");
    }

    private static boolean isOneOf(Pattern members, JavaAccess<?> access) {
        return members.matcher(access.getTargetOwner().getName() + "." + access.getName())
                .matches();
    }

    private static String packages(String module) {
        return "dev.tidelock." + module + "..";
    }
}
