package dev.tidelock.verify.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.KeyedModel.Lapse;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The tickets that a history's takes show, by the job and the attempt that came with them. Others are made up. */
final class SeenTickets implements KeyedModel.Tickets {
    /** In the order of their answers. An attempt has several if retries went uncounted. */
    private final ListMultimap<Long, Value> byAttempt = ArrayListMultimap.create();

    private final ListMultimap<Value, Op> takes = ArrayListMultimap.create();

    /** By port: when a take that confirms first had a job there. */
    private final Map<Integer, Long> confirmingSinceNs = new HashMap<>();

    private final Set<String> all = new HashSet<>();
    /** Whether a take confirms, or a channel may lose an attempt for want of a taker. */
    private final boolean mayBeFree;

    private final boolean showsAllWork;
    private boolean areInOrder = true;

    SeenTickets(Wiring wiring, List<Client> clients) {
        List<Op> asked = clients.stream()
                .filter(client -> !client.puts && wiring.has(Primitive.Jobs.class::isInstance))
                .flatMap(client -> client.ops().stream())
                .toList();
        mayBeFree = asked.stream().anyMatch(take -> take.everConfirms)
                || works(wiring).anyMatch(work -> mayLose(wiring, work));
        asked.stream()
                .filter(Op::completed)
                .sorted(Comparator.<Op>comparingLong(take -> take.answeredNs).thenComparingLong(take -> take.seq))
                .forEach(this::learn);
        showsAllWork = works(wiring).allMatch(work -> showsAllWork(wiring, work));
        areInOrder &= !mayBeFree || (asked.stream().noneMatch(Op::uncertain) && showsAllWork);
    }

    /**
     * False if a connector hides which attempt a ticket is for, or equal jobs do, or if the tickets of one attempt may have another
     * order. A search that fails then proves nothing.
     */
    boolean areAllPlaced() {
        return areInOrder && all.size() <= byAttempt.size();
    }

    /** Whether it holds a retry that may be given again. If it is a dead letter, its ticket has no place here. */
    boolean mayBeUncounted(Value item) {
        return mayBeFree
                && Values.exactTree(item).findParents("ticket").stream()
                        .anyMatch(work -> work.path("attempt").asInt() > 1);
    }

    @Override
    public Value of(long id, Value job, int attempt, int uncounted) {
        List<Value> seen = byAttempt.get(Values.mix(Values.key(job), attempt));
        return uncounted < seen.size()
                ? seen.get(uncounted)
                : MADE_UP.of(Values.key(job) >>> Byte.SIZE, job, attempt, uncounted);
    }

    /** A retry is also free if a lossy has dropped it, or a fault has lost the word of a take that does not confirm. */
    @Override
    public Lapse lapse(Value ticket, long dueNs) {
        if (!mayBeFree) {
            return Lapse.COUNTS;
        }
        List<Op> got = takes.get(ticket);
        return showsAllWork
                        && got.stream().allMatch(take -> take.alwaysConfirms)
                        && got.stream()
                                .anyMatch(take ->
                                        confirmingSinceNs.getOrDefault(take.client.port, Long.MAX_VALUE) <= dueNs)
                ? Lapse.IS_FREE
                : Lapse.EITHER;
    }

    private void learn(Op take) {
        Value taken = take.item().value();
        KeyedModel.TICKET.matcher(taken.toString()).results().forEach(ticket -> all.add(ticket.group()));
        for (JsonNode work : Values.exactTree(taken).findParents("ticket")) {
            if (work.has("job") && work.has("attempt")) {
                long job = Values.key(Values.of(work.path("job")));
                int attempt = work.path("attempt").asInt();
                Value ticket = Value.json(work.path("ticket").toString());
                if (!takes.containsKey(ticket)) {
                    place(ticket, take, byAttempt.get(Values.mix(job, attempt)), mayBeFree && attempt > 1);
                }
                takes.put(ticket, take);
                if (take.alwaysConfirms) {
                    confirmingSinceNs.putIfAbsent(take.client.port, take.answeredNs);
                }
            }
        }
    }

    private void place(Value ticket, Op take, List<Value> ofAttempt, boolean mayRepeat) {
        if (!mayRepeat) {
            ofAttempt.clear();
        } else if (!ofAttempt.isEmpty()) {
            Op earlier = takes.get(ofAttempt.getLast()).getFirst();
            areInOrder &= earlier.client.port == take.client.port
                    && (earlier.client.equals(take.client) ? earlier.seq < take.seq : earlier.answeredNs < take.sentNs);
        }
        ofAttempt.add(ticket);
    }

    private static IntStream works(Wiring wiring) {
        return IntStream.range(0, wiring.channelCount())
                .filter(channel -> wiring.primitive(channel) instanceof Primitive.Jobs)
                .map(jobs -> wiring.node(wiring.outputs(jobs)[0]));
    }

    private static boolean mayLose(Wiring wiring, int work) {
        BitSet reached = wiring.downstream(work, channel -> !(wiring.primitive(channel) instanceof Primitive.Jobs));
        return IntStream.range(0, wiring.channelCount())
                .filter(channel -> IntStream.of(wiring.inputs(channel)).anyMatch(end -> reached.get(wiring.node(end))))
                .filter(channel -> leadsToPort(wiring, channel))
                .anyMatch(channel -> switch (wiring.primitive(channel)) {
                    case Primitive.Lossy _, Primitive.Router _, Primitive.Mailbox _, Primitive.Log _ -> true;
                    case Primitive.Rules rules -> rules.rules().size() > 1;

                    default -> false;
                });
    }

    private static boolean leadsToPort(Wiring wiring, int channel) {
        BitSet behind = new BitSet();
        for (int output : wiring.outputs(channel)) {
            behind.or(wiring.downstream(
                    wiring.node(output), next -> !(wiring.primitive(next) instanceof Primitive.Jobs)));
        }
        return IntStream.range(0, wiring.portCount())
                .anyMatch(port -> !wiring.isPut(port) && behind.get(wiring.portNode(port)));
    }

    /** Whether each step that gives out a job serves a take, or all jobs come in order to one port, which has shown every ticket that any has. */
    private boolean showsAllWork(Wiring wiring, int work) {
        IntPredicate passesAtOnce = channel -> wiring.primitive(channel) instanceof Primitive.Sync
                || wiring.primitive(channel) instanceof Primitive.PriorityMerger;
        BitSet atOnce = wiring.downstream(work, passesAtOnce);
        BitSet inOrder = wiring.downstream(work, passesAtOnce.or(channel -> switch (wiring.primitive(channel)) {
            case Primitive.Fifo _, Primitive.Delay _, Primitive.Transformer _ -> true;
            default -> false;
        }));
        return IntStream.range(0, wiring.portCount())
                .filter(port -> !wiring.isPut(port))
                .anyMatch(port ->
                        atOnce.get(wiring.portNode(port)) || (inOrder.get(wiring.portNode(port)) && hasShownAll(port)));
    }

    private boolean hasShownAll(int port) {
        return takes.asMap().values().stream().allMatch(got -> got.stream().anyMatch(take -> take.client.port == port));
    }
}
