package org.crosswalk.exchange;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Keeps from a neighbour the real values that a placeholder has had, and lost, before it was first sent there or before the mappings
 * to there were added.
 */
final class FormerBindings {
    private final Exchange.Parts parts;
    private final MappingStarts starts;

    /** The ids of the mappings to each neighbour. */
    private final Map<Integer, List<Integer>> mappings = new HashMap<>();

    FormerBindings(Exchange.Parts parts) {
        this.parts = parts;
        starts = new MappingStarts(parts.batch());
    }

    /** Takes note that a placeholder is sent from a transaction on, and no earlier so far. Its alias must have its whole history. */
    void noteFirstSent(Row alias, int neighbour, Stamp from) {
        if (!alias.ends.isEmpty() && !alias.places.isEmpty()) {
            parts.batch().put(key(alias, neighbour), from.write(new Encoder()));
        }
    }

    /** Whether something may have been kept back that counts for a placeholder which is sent from this transaction on. */
    boolean isEarlier(Row alias, int neighbour, Stamp from) {
        return from.isBefore(firstSent(alias, neighbour));
    }

    /** Whether nothing of a step that has a binding follow may leave. */
    boolean withholds(Combination combination, Row alias, int neighbour) {
        Premise binding = combination.premises()[0];
        End killer = binding.killer;
        if (!combination.derives()) {
            combination.ends().forEach(end -> starts.reachBack(oldestMapping(neighbour), end));
            return false;
        }
        if (killer == null || !binding.derivation.value.isReal()) {
            return false;
        }
        boolean isFormer = killer.time.stamp().isBefore(firstSent(alias, neighbour))
                || starts.isAfter(oldestMapping(neighbour), killer.time);
        if (isFormer && combination.hasSettled(killer) && parts.marks().areStable(killer.needs)) {
            return true;
        }
        starts.reachBack(oldestMapping(neighbour), killer);
        return false;
    }

    private Stamp firstSent(Row alias, int neighbour) {
        byte[] stored = parts.batch().get(key(alias, neighbour));
        return stored == null ? Stamp.FIRST : Stamp.read(new Decoder(stored));
    }

    /** 0 if there is none any more. */
    private int oldestMapping(int neighbour) {
        return mappings.computeIfAbsent(neighbour, this::mappingsTo).stream()
                .min(Comparator.comparingLong(starts::of))
                .orElse(0);
    }

    private List<Integer> mappingsTo(int neighbour) {
        return parts.catalogue().network().mappings().stream()
                .filter(mapping ->
                        Ids.of(mapping.source()) == parts.policy().self() && Ids.of(mapping.target()) == neighbour)
                .map(Ids::of)
                .toList();
    }

    private static Encoder key(Row alias, int neighbour) {
        return alias.id.write(Space.CURSOR.key().text("first sent").fixed32(neighbour));
    }
}
