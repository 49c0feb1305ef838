package dev.tidelock.engine.store;

import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** An immutable list that the collector may take, and that is then made again when it is read. Any thread may read it. */
final class Rebuilt<T> extends AbstractList<T> {
    private final Supplier<List<T>> source;
    private volatile WeakReference<List<T>> latest = new WeakReference<>(null);

    Rebuilt(Supplier<List<T>> source) {
        this.source = source;
    }

    @Override
    public T get(int index) {
        return elements().get(index);
    }

    @Override
    public int size() {
        return elements().size();
    }

    @Override
    public Iterator<T> iterator() {
        return elements().iterator();
    }

    private List<T> elements() {
        List<T> elements = latest.get();
        if (elements == null) {
            elements = source.get();
            latest = new WeakReference<>(elements);
        }
        return elements;
    }
}
