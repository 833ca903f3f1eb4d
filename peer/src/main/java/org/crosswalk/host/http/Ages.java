package org.crosswalk.host.http;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * When the transactions were made that have waited longest: for each neighbour, and in a hold. The status gives these times, so that it stays
 * the same while nothing happens. Only metrics give seconds.
 */
record Ages(Map<String, Instant> firstInLine, @Nullable Instant oldestHold) {
    static Ages of(Engine engine) {
        return new Ages(
                engine.firstInLine(),
                engine.held(null, 1).stream()
                        .flatMap(hold -> TransactionId.parse(hold.transaction()).stream())
                        .map(id -> Instant.ofEpochMilli(Tau.stamp(id.clock(), 0).wallMs()))
                        .findFirst()
                        .orElse(null));
    }

    static double secondsSince(@Nullable Instant time) {
        return time == null
                ? 0
                : Math.max(0, Duration.between(time, Instant.now()).toMillis()) / 1000.0;
    }
}
