package org.crosswalk.lab.week;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Zipf's law over the ranks from 0. */
final class Zipf {
    private final double[] cumulative;

    Zipf(int ranks, double exponent) {
        cumulative = new double[ranks];
        Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -exponent));
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    int draw(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found >= 0 ? found : -found - 1;
    }

    /** The exponent that fits these sizes best: the least-squares slope of log size against log rank. */
    static double fit(long[] sizes) {
        long[] sorted = Arrays.stream(sizes).filter(size -> size > 0).sorted().toArray();
        int n = sorted.length;
        double sumX = 0;
        double sumY = 0;
        double sumXx = 0;
        double sumXy = 0;
        for (int rank = 1; rank <= n; rank++) {
            double x = Math.log(rank);
            double y = Math.log((double) sorted[n - rank]);
            sumX += x;
            sumY += y;
            sumXx += x * x;
            sumXy += x * y;
        }
        return (sumX * sumY - n * sumXy) / (n * sumXx - sumX * sumX);
    }
}
