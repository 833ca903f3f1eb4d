package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * An edit of a row whose insert is stuck may come to rest at a relay, and is then stuck on no link. So its wave keeps a notice of it, a rider,
 * for as long as the insert is stuck. Whoever it may come to needs the insert.
 */
final class Riders {
    private final Batch batch;
    private final Pages pages;
    private final Map<Tau, Set<Tau>> byInsert = new HashMap<>();
    private final Map<Tau, Set<Tau>> byWave = new HashMap<>();
    /** The inserts that may have been settled since the last look. */
    private final Set<Tau> toCheck = new LinkedHashSet<>();

    Riders(Batch batch, Pages pages) {
        this.batch = batch;
        this.pages = pages;
        batch.forEach(Space.RIDER.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            note(in.tau(), in.tau());
        });
    }

    private void note(Tau wave, Tau insert) {
        byInsert.computeIfAbsent(insert, _ -> new TreeSet<>()).add(wave);
        byWave.computeIfAbsent(wave, _ -> new TreeSet<>()).add(insert);
        toCheck.add(insert);
    }

    private static Encoder key(Tau wave, Tau insert) {
        return Space.RIDER.key().tau(wave).tau(insert);
    }

    void add(Tau wave, Tau insert, long message, Encoder notices) {
        note(wave, insert);
        batch.put(key(wave, insert).fixed64(message), notices);
    }

    boolean hasStuck(Tau wave) {
        return byWave.getOrDefault(wave, Set.of()).stream().anyMatch(pages::isStuck);
    }

    /** A wave's notices, with its riders. */
    byte[] addTo(byte[] notices, Tau wave) {
        if (!byWave.containsKey(wave)) {
            return notices;
        }
        Encoder out = new Encoder().raw(notices);
        byWave.get(wave).stream()
                .filter(pages::isStuck)
                .forEach(insert -> batch.forEach(key(wave, insert), (_, rider) -> out.raw(rider)));
        return out.toBytes();
    }

    /** An insert has become stuck, or is so no longer. Gives the waves that are to be published again. */
    void changed(Tau insert, Consumer<Tau> again) {
        if (byInsert.get(insert) instanceof Set<Tau> waves) {
            waves.forEach(again);
            toCheck.add(insert);
        }
    }

    void dropSettled() {
        toCheck.removeIf(insert -> {
            if (pages.isSealed(insert) && !pages.isStuck(insert) && byInsert.remove(insert) instanceof Set<Tau> waves) {
                waves.forEach(wave -> drop(wave, insert));
            }
            return pages.isSealed(insert);
        });
    }

    private void drop(Tau wave, Tau insert) {
        List<byte[]> keys = new ArrayList<>();
        batch.forEach(key(wave, insert), (key, _) -> keys.add(key));
        keys.forEach(batch::delete);
        byWave.computeIfPresent(wave, (_, inserts) -> inserts.remove(insert) && inserts.isEmpty() ? null : inserts);
    }
}
