package org.crosswalk.host.http;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.Map;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.value.Tau;

/** How many seconds ago the transactions were made that have waited longest: for each neighbour, and in a hold. It is 0 where none waits. */
record Ages(Map<String, Double> lags, double oldestHold) {
    static Ages of(Engine engine) {
        Instant now = Instant.now();
        return new Ages(
                Map.copyOf(Maps.transformValues(engine.firstInLine(), time -> seconds(time.toEpochMilli(), now))),
                engine.held(null, 1).stream()
                        .flatMap(hold -> TransactionId.parse(hold.transaction()).stream())
                        .mapToDouble(id -> seconds(Tau.stamp(id.clock(), 0).wallMs(), now))
                        .sum());
    }

    double lag(String neighbour) {
        return lags.getOrDefault(neighbour, 0.0);
    }

    private static double seconds(long fromMs, Instant now) {
        return Math.max(0, now.toEpochMilli() - fromMs) / 1000.0;
    }
}
