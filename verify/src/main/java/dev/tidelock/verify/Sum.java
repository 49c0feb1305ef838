package dev.tidelock.verify;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.tidelock.verify.meaning.Values;

/**
 * A fingerprint of a bag of items, in constant space. It does not depend on the order of adding, so the puts and takes
 * of any number of clients can be set against each other.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Sum {
    long count;
    /** Names the item when two bags differ by one. */
    long ids;

    long hashes;
    /** Equal only if the same items were seen in the same steps. */
    long steps;

    void add(long id, long step) {
        long hash = Values.mix(id);
        count++;
        ids += id;
        hashes += hash;
        steps += Values.mix(hash + step);
    }

    /** Adds another bag, or with {@code times} -1 takes it away. */
    Sum add(Sum other, int times) {
        count += times * other.count;
        ids += times * other.ids;
        hashes += times * other.hashes;
        steps += times * other.steps;
        return this;
    }

    Sum copy() {
        return new Sum().add(this, 1);
    }

    boolean sameItems(Sum other) {
        return count == other.count && hashes == other.hashes;
    }

    /** The id of the one item by which this bag is larger than the other, or a negative number. */
    long oneMoreThan(Sum other) {
        long id = ids - other.ids;
        return count == other.count + 1 && hashes - other.hashes == Values.mix(id) ? id : -1;
    }
}
