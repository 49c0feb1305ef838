package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.Payload;
import dev.tidelock.verify.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BookingsTest {
    private static final int RUN = 7;

    private final Tally tally = new Tally();
    private final List<String> added = new ArrayList<>();
    private final ItemShape shape = new ItemShape(List.of(1), Map.of(), new Keys(2, 0, null));
    private final Bookings bookings = new Bookings(
            RUN, new Workload.Stock(List.of("add"), 2), tally, (_, resource) -> added.add(resource.text()));

    @BeforeEach
    void fill() {
        bookings.fill(shape, new SplittableRandom(1));
    }

    @Test
    void aResourceThatHasComeBackMayBeBookedAgain() {
        book(0, added.getFirst());
        book(1, added.getLast());
        assertThat(added).last().isEqualTo("{\"id\":\"7-0\",\"use\":2,\"key\":0}");
        assertThat(findings()).isEmpty();
    }

    @Test
    void aResourceThatIsGivenTwiceIsFound() {
        book(0, added.getFirst());
        book(1, added.getFirst());
        assertThat(findings()).containsExactly("a resource was booked twice");
    }

    @Test
    void aRequestThatIsServedTwiceIsFound() {
        book(0, added.getFirst());
        book(0, added.getLast());
        assertThat(findings()).containsExactly("a request was booked twice");
    }

    @Test
    void anotherKeyOrAnotherFormIsFound() {
        book(0, added.get(1));
        bookings.took(Payload.json("[1]"));
        assertThat(tally.wrongBookings).isEqualTo(2);
    }

    @Test
    void anEarlierRunsResourceDoesNotComeBack() {
        book(0, "{\"id\":\"6-0\",\"use\":3,\"key\":0}");
        assertThat(added).hasSize(2);
        assertThat(findings()).isEmpty();
    }

    private void book(int index, String resource) {
        byte[] request = shape.make(0, new SplittableRandom(1));
        ItemId id = new ItemId();
        id.run = RUN;
        id.index = index;
        id.stamp(request, ItemShape.OPENING.length());
        bookings.took(Payload.json("[" + new String(request, UTF_8) + "," + resource + "]"));
    }

    private List<String> findings() {
        return Bookings.violations(tally).stream()
                .filter(violation -> violation.count() > 0)
                .map(Violation::text)
                .toList();
    }
}
