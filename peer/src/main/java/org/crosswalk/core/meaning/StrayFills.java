package org.crosswalk.core.meaning;

import java.util.Comparator;
import java.util.List;
import org.crosswalk.model.value.Value;

/**
 * Takes a filled id to the row that its author saw. A fill is addressed to a placeholder, and an earlier row that was heard of late may have taken that
 * away to another code. The fill then counts for the placeholder that its row has got instead, and not for the one that it names.
 */
final class StrayFills {
    private StrayFills() {}

    /** Then neither replaces the other, although they name one placeholder. */
    static boolean areForTwoRows(Cell one, Cell other) {
        return one.namesItsParent() && other.namesItsParent() && !one.parent().any(other.parent()::has);
    }

    static void speak(Speaker speaker) {
        Value id = speaker.key.getFirst();
        for (Mark fill : speaker.tables.world.sibling(speaker.rel, speaker.key).marks) {
            if (fill.cell().namesItsParent()) {
                Tables then = new Tables(speaker.plan, speaker.tables.world.before(fill.stamp()));
                List<Value> ids = idsOf(then, id, fill.cell().parent());
                if (!ids.isEmpty()
                        && ids.stream()
                                .noneMatch(had -> then.binding.resolve(had).equals(then.binding.resolve(id)))) {
                    long salt = fill.stamp().hash();
                    speaker.bind(
                            speaker.plan.self, id, Binding.OFFER, fill.cell().tombstone(), speaker.source(salt));
                    speaker.bind(speaker.plan.self, ids.getFirst(), Binding.OFFER, fill.cell(), speaker.source(~salt));
                }
            }
        }
    }

    private static List<Value> idsOf(Tables then, Value id, Stamps births) {
        if (!(then.binding.owner(id) instanceof Rel rel) || rel.naming == null) {
            return List.of();
        }
        return births.stream()
                .flatMap(new Names(then, rel)::withBirth)
                .map(row -> then.binding.local(row.key().getFirst()))
                .filter(Unknown::canBeBound)
                .sorted(Comparator.comparingInt(Value::hashCode))
                .toList();
    }
}
