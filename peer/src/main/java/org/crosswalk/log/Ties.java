package org.crosswalk.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.RowId;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Knows whose children rows are in the middle of a transaction. Their values do not tell while two parents have the same UNIQUE
 * value, as they may until it ends.
 */
final class Ties {
    /** Stands for one row, under whichever keys the transaction gives it. */
    static final class Identity {}

    private record Child(Table.ForeignKey key, Slot slot, Identity row) {}

    private final Overlay overlay;
    private final Map<RowId, Identity> identities = new HashMap<>();
    private final Map<Child, Identity> parents = new HashMap<>();

    Ties(Overlay overlay) {
        this.overlay = overlay;
    }

    Identity of(RowId row) {
        return identities.computeIfAbsent(row, _ -> new Identity());
    }

    /** The row has got another key, or none. */
    void move(RowId from, @Nullable RowId to) {
        Identity row = identities.remove(from);
        if (row != null && to != null) {
            identities.put(to, row);
        }
    }

    /** The children that a parent had with these values, which it has just given up. */
    List<RowId> children(Reference reference, Identity parent, List<Value> values) {
        Slot slot = reference.childrenOf(values);
        if (slot == null) {
            return List.of();
        }
        List<Identity> others = others(reference, parent, values);
        List<RowId> children = overlay.find(slot);
        if (!others.isEmpty()) {
            children.removeIf(child -> {
                Identity owner = parents.get(new Child(reference.key(), slot, of(child)));
                if (owner != parent && !others.contains(owner)) {
                    throw new RefusedException(
                            "unique",
                            Violation.describe(reference.child(), slot.columns(), slot.values())
                                    + " was entered while two rows of "
                                    + reference.parent().table().name()
                                    + " had that value, so it is not known which of them it is to follow");
                }
                return owner != parent;
            });
        }
        return children;
    }

    /** A parent has just got these values, and is about to bring these children along. Those that are there are not its own. */
    void arrive(Reference reference, Identity parent, List<Value> values, List<RowId> brought) {
        Slot slot = reference.childrenOf(values);
        List<Identity> others = others(reference, parent, values);
        if (slot == null || others.isEmpty()) {
            return;
        }
        if (others.size() == 1) {
            overlay.find(slot)
                    .forEach(child -> parents.put(new Child(reference.key(), slot, of(child)), others.getFirst()));
        }
        brought.forEach(child -> parents.put(new Child(reference.key(), slot, of(child)), parent));
    }

    private List<Identity> others(Reference reference, Identity parent, List<Value> values) {
        Slot slot = Slot.of(reference.parent(), reference.key().parentColumns(), values);
        return slot == null || slot.isKey()
                ? List.of()
                : overlay.find(slot).stream()
                        .map(this::of)
                        .filter(row -> row != parent)
                        .toList();
    }
}
