package dev.tidelock.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Operation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrantsTest {
    @ParameterizedTest
    @CsvSource({
        "orders/in, orders/in, true",
        "orders/in, orders/in2, false",
        "orders/*, orders2/in, false",
        "m-*/out[*], m-7/out[12], true",
        "m/out[12], m/out1, false",
        "a*a, a, false",
        "*/in, x/in, true",
        "a.c/in, abc/in, false",
        "orders/in, orders@3/in, true",
        "orders@3/in, orders@4/in, false",
        "orders@3/in, orders/in, false",
        "a*b*b, ab, false"
    })
    void onlyTheStarIsSpecial(String pattern, String port, boolean matches) {
        var grants = new Grants(List.of(), List.of(pattern), List.of(), List.of());
        assertThat(grants.allows(Operation.PUT, port)).isEqualTo(matches);
        assertThat(grants.allows(Operation.TAKE, port)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "orders/*, orders, true",
        "orders, orders, true",
        "team-*, team-a, true",
        "orders/in, orders, false",
        "*/in, orders, false",
        "orders, orders@3, true",
        "orders@3, orders, false",
        "orders/*, orders2, false"
    })
    void adminNeedsTheWholeConnector(String pattern, String connector, boolean allowed) {
        var grants = new Grants(List.of(), List.of(), List.of(), List.of(pattern));
        assertThat(grants.administers(connector)).isEqualTo(allowed);
        assertThat(grants.administersCluster()).isFalse();
    }
}
