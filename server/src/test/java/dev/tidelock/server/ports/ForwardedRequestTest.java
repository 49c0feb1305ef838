package dev.tidelock.server.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.server.api.Failure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ForwardedRequestTest {
    @ParameterizedTest
    @EnumSource(names = {"UNAUTHENTICATED", "FORBIDDEN", "NOT_FOUND", "TOO_MANY"})
    void aFailureThatDeniesTheRequestIsToldOnlyIfNoEarlierTryMayHaveFired(Failure failure) {
        assertThat(ForwardedRequest.isTold(failure, false)).isTrue();
        assertThat(ForwardedRequest.isTold(failure, true)).isFalse();
    }
}
