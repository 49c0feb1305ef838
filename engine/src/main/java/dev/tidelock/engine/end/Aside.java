package dev.tidelock.engine.end;

import com.google.common.base.Throwables;
import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.Host;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One search or evaluation outside the turns. It reads nothing that a turn can change. */
public final class Aside<T> implements Host.Job {
    private final Function<Patience, T> call;
    private Runnable then;
    private volatile boolean cancelled;
    private @Nullable T result;
    private @Nullable Throwable failure;

    /** @param then gets the result as an input to the engine, or null if the call was cut short */
    public Aside(Function<Patience, T> call, Consumer<@Nullable T> then) {
        this.call = call;
        this.then = () -> {
            if (failure != null) {
                Throwables.throwIfUnchecked(failure);
            }
            then.accept(result);
        };
    }

    public void start(Region region) {
        then = region.context.owner.bind(then);
        region.context.host.runAside(region.part.deployment(), this);
    }

    public void cancel() {
        cancelled = true;
    }

    @Override
    public void run(Patience hosts) {
        try {
            result = call.apply(new Patience() {
                @Override
                public boolean runsOut(long aheadNanos) {
                    return cancelled || hosts.runsOut(aheadNanos);
                }

                @Override
                public void takePermit() {
                    hosts.takePermit();
                }

                @Override
                public void returnPermit() {
                    hosts.returnPermit();
                }

                @Override
                public void reserveResults(long bytes) {
                    hosts.reserveResults(bytes);
                }

                @Override
                public void releaseResults() {
                    hosts.releaseResults();
                }
            });
        } catch (Patience.RanOut _) {
            result = null;
        } catch (RuntimeException | StackOverflowError e) {
            // It is thrown where the engine knows whose it is.
            failure = e;
        }
    }

    @Override
    public void finish() {
        then.run();
    }
}
