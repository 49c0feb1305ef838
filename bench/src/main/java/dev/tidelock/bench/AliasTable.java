package dev.tidelock.bench;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws weighted values with one look at memory, by Vose's method. A binary search took a quarter of a writer's time. */
final class AliasTable {
    private static final int CELL = 3;

    /** For each value: the chance of keeping it, out of 2^31 - 1, the value, and the one to give instead. */
    private final int[] cells;

    AliasTable(int[] values, double[] weights) {
        int size = values.length;
        double mean = Arrays.stream(weights).average().orElse(1);
        double[] left = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        cells = new int[CELL * size];
        // Those below the mean are stacked from the front, and the others from the back.
        int[] order = new int[size];
        int light = 0;
        int heavy = size;
        for (int place = 0; place < size; place++) {
            order[left[place] < 1 ? light++ : --heavy] = place;
            cells[CELL * place + 1] = values[place];
            cells[CELL * place + 2] = values[place];
        }
        while (light > 0 && heavy < size) {
            int taker = order[--light];
            int giver = order[heavy];
            cells[CELL * taker] = (int) (left[taker] * Integer.MAX_VALUE);
            cells[CELL * taker + 2] = values[giver];
            left[giver] -= 1 - left[taker];
            if (left[giver] < 1) {
                order[light++] = order[heavy++];
            }
        }
    }

    int draw(SplittableRandom random) {
        int cell = CELL * random.nextInt(cells.length / CELL);
        return cells[cell + ((random.nextInt() >>> 1) < cells[cell] ? 1 : 2)];
    }
}
