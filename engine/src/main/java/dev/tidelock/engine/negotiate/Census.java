package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far each lane of a view reached, at some time after a ticket. Whatever lies beyond is a <i>latecomer</i>, which was waiting for no
 * request that had timed out by then. An end is counted only once all that it had is in sight, and until then it has no latecomers.
 */
final class Census {
    private final View view;
    private final long ticket;
    private final BitSet counted = new BitSet();

    /** Of the counted ends' lanes that had anything. */
    private final Map<Lane, Long> limits = new HashMap<>();

    private long completedPass = -1;

    Census(View view, long ticket) {
        this.view = view;
        this.ticket = ticket;
    }

    boolean isOf(View other) {
        return view.equals(other);
    }

    /** Counts the ends that have come into sight, once in each pass of the planner. */
    void complete(long pass, BiPredicate<LiveEnd, Long> isAboutToOffer) {
        if (completedPass == pass) {
            return;
        }
        completedPass = pass;
        for (int index = counted.nextClearBit(0); index < view.size(); index = counted.nextClearBit(index + 1)) {
            LiveEnd end = view.end(index);
            if (canBeCounted(end) && !isAboutToOffer.test(end, ticket) && !view.waits.isExpectedBack(index, ticket)) {
                counted.set(index);
                end.lanes().stream()
                        .filter(lane -> lane.limit() > lane.position())
                        .forEach(lane -> limits.put(lane, lane.limit()));
            }
        }
    }

    /** Only an empty buffer can say that it holds nothing out of sight. The places of a rack or a pool name no item or request. */
    private static boolean canBeCounted(LiveEnd end) {
        return !end.isAlwaysSupplied()
                && !end.isOutOfService()
                && !end.awaitsItems()
                && !end.awaitsWord()
                && (!end.hasSupply()
                        || (end.kind().port() && end.lanes().stream().noneMatch(Lane::isPooled)));
    }

    /** The same question, in which other ends have only what was counted. Null if that is all that they have. */
    @Nullable
    Question withoutLatecomers(Question question) {
        Map<Integer, List<Integer>> timelyChoices = new HashMap<>();
        for (int index = counted.nextSetBit(0); index >= 0; index = counted.nextSetBit(index + 1)) {
            LiveEnd end = view.end(index);
            if (index != question.port() && !end.broken && end.hasSupply()) {
                List<Integer> timely = timelyChoices(end);
                if (timely.isEmpty() || timely.size() < end.freeLanes) {
                    timelyChoices.put(index, timely);
                }
            }
        }
        if (timelyChoices.isEmpty()) {
            return null;
        }
        IntPredicate isSpent =
                end -> timelyChoices.containsKey(end) && timelyChoices.get(end).isEmpty();
        Ends all = question.ends();
        Outlook timely = new Outlook(view) {
            @Override
            public boolean ready(int end) {
                return all.ready(end) && !isSpent.test(end);
            }

            @Override
            public @Nullable Value item(int end, int choice) {
                List<Integer> choices = timelyChoices.get(end);
                if (choices == null) {
                    return all.item(end, choice);
                }
                return choice < choices.size() ? all.item(end, choices.get(choice)) : null;
            }
        };
        return new Question(question.port(), timely, question.expected().and(isSpent.negate()));
    }

    private List<Integer> timelyChoices(LiveEnd end) {
        List<Integer> choices = new ArrayList<>();
        Lane lane;
        for (int choice = 0; (lane = end.choice(choice)) != null; choice++) {
            if (lane.cursor < limits.getOrDefault(lane, Long.MIN_VALUE)) {
                choices.add(choice);
            }
        }
        return choices;
    }
}
