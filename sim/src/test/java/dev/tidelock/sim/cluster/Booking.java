package dev.tidelock.sim.cluster;

import dev.tidelock.model.Value;

/** A connector in which requests meet the items of a pool. Readers wait for its results, and for its dead letters. */
final class Booking {
    static final String DIRECT = "sync(request, a) fifo<10>(free, b) ";
    static final String QUEUED = "fifo<10>(request, a) fifo<10>(free, b) ";
    static final String DOUBLED_TOTAL =
            "sync(request, a) sync(free, a) readwrite<\"a + b\">(t, a) transformer<\"value * 2\">(t, c)";

    final Holders holders;
    final Lockstep cluster;
    final Service pool;
    final Service requests;
    final Service booked;
    final Service deadLetters;

    Booking(String channels) {
        this(channels, "");
    }

    Booking(String channels, String placement) {
        cluster = new Lockstep("(free, request, booked) { " + channels + " sync(c, booked) }", placement);
        holders = new Holders(cluster);
        pool = cluster.open("free");
        requests = cluster.open("request");
        booked = cluster.open("booked");
        deadLetters = cluster.open("dead-letter");
        for (int i = 0; i < 5; i++) {
            booked.take();
            deadLetters.take();
        }
    }

    static String binop(String expression) {
        return "binop<\"" + expression + "\">(a, b, c)";
    }

    /** With single quotes for double ones. */
    static Value value(String text) {
        return Value.json(text.replace('\'', '"'));
    }

    void free(String... items) {
        for (String item : items) {
            pool.put(value(item));
            cluster.run(10);
        }
    }

    void request(String item, int times) {
        for (int i = 0; i < times; i++) {
            requests.put(value(item));
            cluster.run(10);
        }
    }
}
