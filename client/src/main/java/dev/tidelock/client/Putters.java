package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells a writer's callers how their puts ended, and keeps {@code done} below the outcomes that they have not heard.
 * Guarded by the session's lock.
 */
final class Putters implements Answers.Listener {
    private final News news;
    /** Blocking and future puts whose last word has not reached a caller. A callback hears it before done is sent. */
    private final NavigableMap<Long, Call> unheard = new TreeMap<>();

    Putters(News news) {
        this.news = news;
    }

    void hold(Call call) {
        unheard.put(call.seq, call);
    }

    void heard(Call call) {
        unheard.remove(call.seq, call);
    }

    void releaseThrough(long seq) {
        unheard.headMap(seq, true).clear();
    }

    long heardThrough() {
        return unheard.isEmpty() ? Long.MAX_VALUE : unheard.firstKey() - 1;
    }

    /** The cluster would never accept {@code seq} above so old an outcome. One whose caller gave up is let go. */
    void makeRoomFor(long seq, String port) {
        while (seq - heardThrough() > SessionOptions.KEPT_OUTCOMES) {
            if (unheard.firstEntry().getValue().toldUnknown) {
                throw new TidelockException(
                        Code.TOO_MANY,
                        "not sent: put " + unheard.firstKey() + " on " + port + " ended as unknown; repeat it first");
            }
            unheard.pollFirstEntry();
        }
    }

    @Override
    public void onUnknown(Call call, Outcome.Unknown unknown) {
        news.add(call.callback, unknown);
    }

    @Override
    public void onLastWord(long seq, Call call, Object word) {
        news.add(call.callback, word);
    }
}
