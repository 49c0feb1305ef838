package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FitWitnessesTest {
    /** An id is the site, the machine there, and the server on it. The first three hold the copies. */
    private static List<String> witnesses(String self, String partner, String third, String... others) {
        List<String> copies = List.of(self, partner, third);
        Catalog catalog = Catalogs.edited(Catalog.EMPTY, edit -> {
            copies.forEach(id -> edit.put(enrolment(id)));
            List.of(others).forEach(id -> edit.put(enrolment(id)));
        });
        return new FitWitnesses(Objects.requireNonNull(catalog.server(self)), () -> catalog)
                .beside(partner, third).stream()
                        .filter(id -> !copies.contains(id))
                        .toList();
    }

    private static Enrolment enrolment(String id) {
        return new Enrolment(
                new Server(id, id.substring(0, 1), id.substring(0, 2), "", "", "", 0), Enrolment.State.ACTIVE, "");
    }

    @Test
    void aWitnessIsNotAtThePartnersSiteAndBestNotAtTheCopysOwn() {
        assertThat(witnesses("b11", "a11", "c11", "a21", "c21", "b21")).containsExactly("c21", "b21");
    }

    @Test
    void itMayBeIfThatSiteHasTwoOfTheCopies() {
        assertThat(witnesses("a21", "a11", "c11", "a31")).containsExactly("a31");
        assertThat(witnesses("b11", "a11", "a21", "a31")).containsExactly("a31");
    }

    @Test
    void aWitnessIsOnNeitherMachineOfThePair() {
        assertThat(witnesses("a11", "a21", "a31", "a12", "a22", "a32")).containsExactly("a32");
    }
}
