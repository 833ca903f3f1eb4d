package org.crosswalk.core.deposits;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** The neighbours that had lost this peer's deposits when it needed them. Nobody knows which transactions went, if any. */
final class Losses {
    private static final long REPORTED_FOR_MS = Duration.ofDays(30).toMillis();

    private final Batch batch;
    private final LongSupplier wallMs;
    private final Map<String, Long> notedAtMs = new TreeMap<>();

    Losses(Batch batch, LongSupplier wallMs) {
        this.batch = batch;
        this.wallMs = wallMs;
        batch.forEach(
                Space.LOSS.key(),
                (key, value) -> notedAtMs.put(Decoder.ofKey(key).text(), new Decoder(value).signed()));
    }

    void note(String neighbour) {
        notedAtMs.put(neighbour, wallMs.getAsLong());
        batch.put(Space.LOSS.key().text(neighbour), new Encoder().signed(wallMs.getAsLong()));
    }

    List<String> recent() {
        return notedAtMs.entrySet().stream()
                .filter(loss -> wallMs.getAsLong() < loss.getValue() + REPORTED_FOR_MS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
