package dev.tidelock.engine;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which of the engine's packages may use which. All may use the top one, which is the API and uses none of them. */
class LayersTest {
    private static final String API = "dev.tidelock.engine";

    private static final Map<String, List<String>> MAY_USE = Map.ofEntries(
            layer("proto", ""),
            layer("store", ""),
            layer("link", "proto store"),
            layer("turn", "store link"),
            layer("part", "link proto store turn"),
            layer("end", "proto store link turn part"),
            layer("port", "store turn part end"),
            layer("buffer", "proto store link turn part end"),
            layer("keyed", "proto store link turn part end buffer"),
            layer("fold", "store turn part end port"),
            layer("commit", "proto store link turn part end port"),
            layer("sleep", "end"),
            layer("negotiate", "proto store link turn part end port commit sleep"),
            layer("history", "store turn part end"),
            layer("deploy", "store turn"),
            layer("move", "proto store link turn part deploy"),
            layer(
                    "shard",
                    "proto store link turn part end port buffer keyed fold commit negotiate history deploy move"));

    private static final JavaClasses ENGINE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(API);

    @Test
    void everyPackageHasARule() {
        assertThat(ENGINE.stream().map(JavaClass::getPackageName)).containsOnly(packages(MAY_USE.keySet().stream()));
    }

    @Test
    void packagesUseOnlyWhatTheyMay() {
        check(API, packages(Stream.empty()));
        MAY_USE.forEach(
                (name, others) -> check(API + "." + name, packages(Stream.concat(Stream.of(name), others.stream()))));
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching(API + ".(*)").should().beFreeOfCycles().check(ENGINE);
    }

    private static void check(String user, String[] allowed) {
        noClasses()
                .that()
                .resideInAPackage(user)
                .should()
                .dependOnClassesThat(resideInAPackage(API + "..").and(not(resideInAnyPackage(allowed))))
                .check(ENGINE);
    }

    private static Map.Entry<String, List<String>> layer(String name, String uses) {
        return Map.entry(name, uses.isEmpty() ? List.of() : List.of(uses.split(" ", -1)));
    }

    private static String[] packages(Stream<String> names) {
        return Stream.concat(Stream.of(API), names.map(name -> API + "." + name))
                .toArray(String[]::new);
    }
}
