package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** A view's ends as their homes have them, whoever holds or withholds them. It is for questions, and no step is planned on it. */
class Outlook implements Ends {
    final View view;

    Outlook(View view) {
        this.view = view;
    }

    /** Whether no fault or limit keeps the end from all steps. */
    static boolean isInService(LiveEnd end) {
        return (!end.isOutOfService() || end.isBlockedBriefly()) && !end.ownerIsLost();
    }

    @Override
    public boolean ready(int end) {
        return view.end(end).hasSupply() && isInService(view.end(end));
    }

    @Override
    public boolean drops(int end) {
        return view.drops(end);
    }

    @Override
    public boolean keepsOut(int sink, int origin, @Nullable Value item) {
        return view.keepsOut(sink, origin, item)
                && !view.end(sink).mayAwait(item)
                && !view.end(sink).awaitsWord();
    }

    @Override
    public int groupRoom(int end, Value item) {
        return view.end(end).comingGroupRoom(item);
    }

    /** What rounds make uncertain will be certain when they are over. */
    @Override
    public boolean certain(int index) {
        LiveEnd end = view.end(index);
        return isInService(end) && (end.isCertain() || end.knownOwner() != null);
    }

    @Override
    public long since(int end) {
        return view.since(end);
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        return view.item(end, choice);
    }

    @Override
    public @Nullable Rack rack(int end) {
        return view.rack(end);
    }

    @Override
    public @Nullable Value cell(int end) {
        return view.cell(end);
    }
}
