package org.crosswalk.lab.week;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A time for each peer, such as when it finished a phase. Any thread may note one. */
final class Spread {
    private static final int NAMED = 3;

    private final Map<String, Double> seconds = new ConcurrentHashMap<>();

    /** Of several times of one peer, the latest counts. */
    void note(Campus campus, double time) {
        seconds.merge(campus.name(), time, Math::max);
    }

    /** The time by which this share of the peers had finished, or 0 if none has. */
    double at(double share) {
        List<Double> sorted = seconds.values().stream().sorted().toList();
        return sorted.isEmpty() ? 0 : sorted.get((int) Math.ceil(share * sorted.size()) - 1);
    }

    /** The peers that came last, the very last first. */
    List<String> last() {
        return seconds.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(NAMED)
                .map(Map.Entry::getKey)
                .toList();
    }

    String summary() {
        return "half %s s, 90%% %s s, all %s s; last %s"
                .formatted(
                        Report.decimal(at(0.5)),
                        Report.decimal(at(0.9)),
                        Report.decimal(at(1)),
                        String.join(", ", last()));
    }
}
