package dev.tidelock.sim.cluster;

import dev.tidelock.model.Connector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Connectors with a delay, a join or jobs, for {@link Simulation#runKeyed}. Their times and capacities are drawn so that all of them matter. */
final class KeyedScenarios {
    /** Answers by the job's number and the attempt: a value, an error, a postponement, an extension, or no result at all. */
    private static final String WORKER =
            "transformer<\"[{'ticket': value.ticket, 'value': -value.job}, {'ticket': value.ticket, 'error': value.attempt},"
                    + " {'ticket': value.ticket, 'error': 0, 'retryMs': 80}, {'ticket': value.ticket, 'extend': true}, {'ticket': value.ticket, 'value': 0},"
                    + " {'ticket': value.ticket}][(value.job + value.attempt) % 6]\">";

    private static final List<String> SHAPES = List.of(
            "(a, b, out) { sync(a, m) sync(b, m) delay<TIME, K>(m, n) sync(n, out) }",
            "(a, out) { lossy(a, m) delay<TIME, K>(m, n) fifo1(n, o) delay<TIME, 2>(o, out) }",
            "(hi, lo, out) { delay<TIME, K>(hi, h) sync(lo, l) prioritymerger(h, l, m) sync(m, out) }",
            "(a, b, out, late) { sync(a, in[1]) sync(b, in[2]) join<KEY, TIME, K>(in[1..2], out, late) }",
            "(in[1..3], out, late) { join<KEY, TIME, K>(in[1..3], o, l) sync(o, out) sync(l, late) }",
            "(a, out, late) { filter<\"value % 4 < 2\">(a, in[1]) filter<\"value % 4 > 0\">(a, in[2]) join<KEY, TIME, K>(in[1..2], out, late) }",
            "(a, out, late) { sync(a, in[1]) transformer<\"value / 2\">(a, in[2]) join<KEY, TIME, K>(in[1..2], out, late) }",
            "(a, b, out, late) { sync(a, in[1]) transformer<\"value / 2\">(a, h) lossy(h, in[2]) sync(b, in[3]) join<KEY, TIME, K>(in[1..3], out, late) }",
            "(a, b, out) { lossy(a, in[1]) fifo1(b, in[2]) join<KEY, TIME, K>(in[1..2], o, l) prioritymerger(o, l, out) }",
            "(in[1..2], lo, out, late) { join<KEY, TIME, K>(in[1..2], h, late) prioritymerger(h, lo, out) }",
            "(a, b, w, x, y, z) { sync(a, in[1]) sync(b, in[2]) join<KEY, TIME, K>(in[1..2], w, x) join<\"0\", TIME, 2>(in[1..2], y, z) }",
            "(in, work, out, failed) { jobs<ORDER, TIME, 3, K>(in, w, r, out, failed) sync(w, work) fifo<2>(w, v) WORKER(v, r) }",
            "(in, work, out, failed) { jobs<ORDER, TIME, 2, K>(in, w, r, out, failed) sync(w, work) WORKER(w, r) }",
            "(in, work, go, out) { lossy(in, i) jobs<ORDER, TIME, 2, K>(i, w, r, out, out) sync(w, work)"
                    + " lossy(w, u) fifo<4>(u, v) syncdrain(v, go) WORKER(v, r) }",
            "(in, lo, work, out, failed) { jobs<ORDER, TIME, 2, K>(in, w, r, out, failed) prioritymerger(w, lo, work) fifo<9>(w, v) WORKER(v, r) }");

    /** Some cancel in the step of an item, a lease or a result, or two buffers at once. */
    private static final List<String> CANCELLING = List.of(
            "(in[1..2], c, out, late, gone) { transformer<KEY>(c, k) cancellablejoin<KEY, TIME, K>(in[1..2], out, late, k, gone) }",
            "(a, b, out, late, gone) { sync(a, in[1]) sync(b, in[2]) filter<\"value % 5 == 0\">(b, c) transformer<KEY>(c, k)"
                    + " cancellablejoin<KEY, TIME, K>(in[1..2], out, late, k, gone) }",
            "(a, in[2..3], c, lo, out, gone) { lossy(a, in[1]) fifo1(c, d) transformer<KEY>(d, k)"
                    + " cancellablejoin<KEY, TIME, K>(in[1..3], out, out, k, g) prioritymerger(g, lo, gone) }",
            "(in, c, work, out, failed, gone) { transformer<KEY>(c, k) cancellablejobs<KEY, TIME, 3, K>(in, w, r, out, failed, k, gone)"
                    + " sync(w, work) fifo<2>(w, v) WORKER(v, r) }",
            "(a, work, out, gone) { filter<\"value % 5 > 0\">(a, in) filter<\"value % 5 < 2\">(a, c) transformer<KEY>(c, k)"
                    + " cancellablejobs<KEY, TIME, 2, K>(in, w, r, out, out, k, gone) sync(w, work) WORKER(w, r) }",
            "(a, work, out, failed, gone) { lossy(a, in) cancellablejobs<KEY, TIME, 2, K>(in, w, r, out, failed, k, gone) sync(w, work)"
                    + " fifo<3>(w, v) WORKER(v, r) filter<\"value.job % 4 == 0\">(w, x) transformer<\"value.job\">(x, c) transformer<KEY>(c, k) }",
            "(a, c, work, out, failed, gone) { transformer<KEY>(c, k) cancellablejobs<KEY, TIME, 2, 200>(in, w, r, out, failed, k, gone) sync(a, in) sync(w, work)"
                    + " fifo<3>(w, v) WORKER(v, r) filter<\"value.job < 1000 && value.attempt == 1\">(w, x) transformer<\"value.job + 4200\">(x, in) }",
            "(a, c, x, y, gone) { lossy(a, l) transformer<KEY>(c, k) cancellablebag<KEY, K>(l, m, k, gone)"
                    + " filter<\"value % 3 == 0\">(m, x) filter<\"value % 3 > 0\">(m, f) fifo<2>(f, y) }",
            "(a, b, out, late, x, y) { filter<\"value % 5 == 0\">(a, c) transformer<KEY>(c, k) cancellablebag<KEY, K>(a, m, k, x) fifo1(m, in[1]) sync(b, in[2])"
                    + " cancellablejoin<KEY, TIME, K>(in[1..2], out, late, k, y) }",
            "(a, out, gone) { cancellablebag<KEY, K>(a, out, k, gone) filter<\"value % 3 == 0\">(out, c) transformer<KEY>(c, k) }",
            "(a, b, c, work, out, late, x, y) { transformer<KEY>(c, k) sync(a, in[1]) sync(b, in[2])"
                    + " cancellablejoin<KEY, TIME, K>(in[1..2], out, late, k, x) cancellablejobs<KEY, TIME, 2, K>(a, work, r, o, o, k, y)"
                    + " filter<\"false\">(o, r) }");

    /** No reader of this port comes at the end, so what lies before it must hold nothing up, unless a take that confirms has made it one of workers. */
    static final String UNREAD_PORT = "unread";

    /** From a jobs' {@code w} to its workers' port. */
    private static final List<String> WAYS_TO_WORK = List.of(
            "fifo<9>(w, work)",
            "fifo<9>(w, y) transformer<\"value\">(y, work)",
            "fifo1(w, x) transformer<\"[value]\">(x, y) delay<\"40ms\", 3>(y, work)",
            "fifo<3>(w, y) filter<\"value.job % 3 != value.attempt % 3\">(y, work)",
            "filter<\"value.job % 3 == 0\">(w, x) fifo<2>(x, work) filter<\"value.job % 3 == 1\">(w, y) fifo<2>(y, other)",
            "lossy(w, y) fifo<2>(y, work)",
            "lossy(w, work) fifo<100000>(w, unread)",
            "fifo<4>(w, y) lossy(y, work) fifo<100000>(y, unread)");

    private KeyedScenarios() {}

    /** A jobs whose retries may wait in buffers or be dropped. In half of them nothing ever answers. */
    static Connector drawWayToWork(SplittableRandom random) {
        String way = pick(random, WAYS_TO_WORK);
        String ports = Stream.of("other", UNREAD_PORT)
                .filter(way::contains)
                .map(port -> ", " + port)
                .collect(Collectors.joining());
        String answers = pick(
                random,
                List.of(
                        "filter<\"false\">(w, r)",
                        "filter<\"value.job % 2 == 0\">(w, u) fifo<2>(u, v) " + WORKER + "(v, r)"));
        return Scenario.compile("(in, work, out, failed%s) { jobs<%s, %s, %d, %d>(in, w, r, out, failed) %s %s }"
                .formatted(
                        ports,
                        pick(random, List.of("\"\"", "\"value % 2\"")),
                        pick(random, List.of("\"150ms\"", "\"600ms\"")),
                        random.nextInt(2, 4),
                        random.nextInt(1, 4),
                        way,
                        answers));
    }

    static Connector draw(SplittableRandom random) {
        return draw(random, SHAPES);
    }

    static Connector drawCancelling(SplittableRandom random) {
        return draw(random, CANCELLING);
    }

    private static Connector draw(SplittableRandom random, List<String> shapes) {
        String shape = pick(random, shapes)
                .replace("WORKER", WORKER)
                .replace("ORDER", pick(random, List.of("\"\"", "KEY", "KEY")))
                .replace(
                        "KEY",
                        pick(random, List.of("\"value % 2\"", "\"string(value % 3)\"", "\"6 / (value % 7) % 2\"")))
                .replace("TIME", pick(random, List.of("\"1ms\"", "\"40ms\"", "\"150ms\"", "\"600ms\"")))
                .replace("K>", pick(random, List.of("1>", "2>", "5>", "200>")));
        return Scenario.compile(shape);
    }

    static String pick(SplittableRandom random, List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
