package dev.tidelock.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.client.Payload;
import dev.tidelock.model.Json;
import dev.tidelock.verify.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * Makes one port's resources, and checks its bookings. Each is a list of a request and one resource of each pool. A resource counts
 * its bookings in {@code use}, so one that is given twice without having come back shows an old count.
 */
final class Bookings {
    private final int run;
    private final Workload.Stock stock;
    private final Tally tally;
    private final BiConsumer<Integer, Payload> add;

    /** By pool and number, what each resource was last added with. */
    private final int[][] uses;

    private final Map<Integer, BitSet> bookedByWriter = new HashMap<>();
    private final ItemId id = new ItemId();

    /** {@code add} gives a resource to the pool with that index. */
    Bookings(int run, Workload.Stock stock, Tally tally, BiConsumer<Integer, Payload> add) {
        this.run = run;
        this.stock = stock;
        this.tally = tally;
        this.add = add;
        uses = new int[stock.ports().size()][stock.resources()];
    }

    void fill(ItemShape shape, SplittableRandom random) {
        for (int number = 0; number < stock.resources(); number++) {
            for (int pool = 0; pool < uses.length; pool++) {
                ObjectNode resource = Json.read(
                        shape.fields(random.nextInt(shape.combinations())).bytes(), ObjectNode.class);
                resource.put("id", run + "-" + number).put("use", 0);
                if (shape.keys != null) {
                    resource.put(ItemShape.KEY, shape.keys.next(number, random));
                }
                add.accept(pool, new Payload(Json.write(resource), false));
            }
        }
    }

    /** Adds the booking's resources again, except those of earlier runs. */
    void took(Payload item) {
        JsonNode booking = item.opaque() ? null : Json.read(item.bytes(), JsonNode.class);
        if (booking == null || !booking.isArray() || booking.size() != uses.length + 1) {
            tally.wrongBookings++;
            return;
        }
        noteRequest(item.toByteArray());
        for (int pool = 0; pool < uses.length; pool++) {
            if (booking.get(pool + 1) instanceof ObjectNode resource
                    && resource.path("id").asText().startsWith(run + "-")) {
                release(pool, resource, booking.get(0));
            }
        }
    }

    private void noteRequest(byte[] booking) {
        int idAt = ItemId.find(booking, booking.length);
        if (idAt >= 0) {
            // The checksum is of the request alone, as it was spelled.
            var _ = id.read(booking, idAt, booking.length);
            if (id.run == run) {
                BitSet booked = bookedByWriter.computeIfAbsent(id.writer, _ -> new BitSet());
                tally.doubledRequests += booked.get((int) id.index) ? 1 : 0;
                booked.set((int) id.index);
            }
        }
    }

    private void release(int pool, ObjectNode resource, JsonNode request) {
        String name = resource.path("id").asText();
        int number = Integer.parseInt(name.substring(name.indexOf('-') + 1));
        if (resource.has(ItemShape.KEY) && !resource.get(ItemShape.KEY).equals(request.get(ItemShape.KEY))) {
            tally.wrongBookings++;
        }
        if (resource.path("use").asInt(-1) == uses[pool][number]) {
            add.accept(pool, new Payload(Json.write(resource.put("use", ++uses[pool][number])), false));
        } else {
            tally.doubledResources++;
        }
    }

    static List<Violation> violations(Tally tally) {
        return List.of(
                new Violation(Violation.Kind.DOUBLED, tally.doubledResources, "a resource was booked twice"),
                new Violation(Violation.Kind.DOUBLED, tally.doubledRequests, "a request was booked twice"),
                new Violation(
                        Violation.Kind.CORRUPTED,
                        tally.wrongBookings,
                        "a booking is not a list of a request and, from each pool, a resource with its key"));
    }
}
