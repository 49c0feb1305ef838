package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The cluster's packages, from the lowest up. Each may use only those of earlier lines, so they form no cycle. */
class LayersTest {
    private static final String TOP = "dev.tidelock.cluster";

    /** In place of a package: the classes of the top one that put the others together. Its other classes are the API. */
    private static final String ASSEMBLY = "(assembly)";

    private static final Set<Class<?>> ASSEMBLERS = Set.of(Member.class, RunningMember.class, CatalogDirectory.class);

    private static final List<List<String>> LAYERS = List.of(
            List.of("api"),
            List.of(""),
            List.of("rpc"),
            List.of("catalog"),
            List.of("clock", "memory", "slow"),
            // What each server runs. None of it knows the catalog's leader.
            List.of("shard.route", "shard.chunk", "shard.forward"),
            List.of("shard.state"),
            List.of("shard.host"),
            List.of("shard.loss"),
            List.of("shard.copy"),
            List.of("shard.query", "shard.warm", "shard.backup"),
            List.of("shard.order", "shard.aside", "load"),
            List.of("shard.steward"),
            // What the catalog's leader runs.
            List.of("control.place", "control.carry", "balance"),
            List.of("control.term", "upgrade"),
            List.of("control.rollout", "control.level", "control.repair"),
            List.of("control.deploy"),
            List.of("control.move", "control.restore"),
            List.of("control"),
            // What each server asks of that leader.
            List.of("control.join"),
            List.of("admin"),
            List.of(ASSEMBLY));

    private static final JavaClasses CLUSTER = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(TOP);

    @Test
    void everyPackageHasALayer() {
        assertThat(CLUSTER.stream().map(LayersTest::packageOf))
                .hasSameElementsAs(LAYERS.stream().flatMap(List::stream).toList());
    }

    @Test
    void packagesUseOnlyLowerLayers() {
        assertThat(CLUSTER.stream()
                        .flatMap(user -> user.getDirectDependenciesFromSelf().stream())
                        .filter(use -> use.getTargetClass().getPackageName().startsWith(TOP))
                        .filter(use -> !mayUse(packageOf(use.getOriginClass()), packageOf(use.getTargetClass())))
                        .map(Dependency::getDescription))
                .isEmpty();
    }

    private static boolean mayUse(String user, String used) {
        return user.equals(used) || layerOf(used) < layerOf(user);
    }

    private static int layerOf(String name) {
        return (int) LAYERS.stream().takeWhile(layer -> !layer.contains(name)).count();
    }

    private static String packageOf(JavaClass type) {
        JavaClass outer = type.getBaseComponentType();
        while (outer.getEnclosingClass().isPresent()) {
            outer = outer.getEnclosingClass().get();
        }
        return ASSEMBLERS.stream().anyMatch(outer::isEquivalentTo)
                ? ASSEMBLY
                : outer.getPackageName().substring(TOP.length()).replaceFirst("^\\.", "");
    }
}
