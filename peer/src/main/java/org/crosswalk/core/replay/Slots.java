package org.crosswalk.core.replay;

import java.util.List;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.meaning.World;
import org.crosswalk.model.value.Value;

/**
 * Names what a speaker can read, for {@link Readers}. A code and its usual id have the same slots, so a reader of both spellings is listed
 * once. Any two things may share a slot, which only wakes speakers in vain.
 */
final class Slots {
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private static final long BINDINGS = 0x62696e64;
    private static final long ITEMS = 0x6974656d;
    private static final long CONSTANTS = 0x636f6e73;

    private Slots() {}

    /** Of the bindings that have this value as their key, or as an offer. */
    static long ofBindings(Value value) {
        return mix(BINDINGS, value);
    }

    /** From that of a placeholder's bindings: the one for those of their readers that {@linkplain World#noteSeeingIds see} its id. */
    static long ofId(long bindings) {
        return ~bindings;
    }

    /** Of the items, of any table, whose whole key is this placeholder. */
    static long ofItems(Value placeholder) {
        return mix(ITEMS, placeholder);
    }

    /** Of the items that are found under these values. */
    static long of(Rows rows, Access access, List<Value> values) {
        Rel rel = access.rel();
        if (rel.isBindings() && values.size() == 1) {
            return ofBindings(values.getFirst());
        } else if (!hasPlaceholder(values)) {
            return rows.entryOf(access, values).hash();
        } else if (access.isKey() && values.size() == 1) {
            return ofItems(values.getFirst());
        }
        long slot = (long) rel.index << 32 | access.number() + 1;
        for (int i = 0; i < values.size(); i++) {
            slot = mix(slot, values.get(i));
        }
        return slot;
    }

    /** Of the items that an index has under this value and any of its constants. */
    static long ofConstants(Access index, Value first) {
        return mix(CONSTANTS + ((long) index.rel().index << 48) + ((long) index.number() << 32), first);
    }

    static long of(Rows rows, Row item) {
        return item.rel.isBindings() || hasPlaceholder(item.key) ? of(rows, item.rel.byKey, item.key) : item.id.hash();
    }

    static boolean hasPlaceholder(List<Value> values) {
        for (int i = 0; i < values.size(); i++) {
            if (Unknown.canBeBound(values.get(i))) {
                return true;
            }
        }
        return false;
    }

    private static long mix(long slot, Value value) {
        long hash = switch (value) {
            case Value.Placeholder name -> name.high() ^ (name.low() | 1);
            case Value.Int number -> number.value();
            default -> value.hashCode();
        };
        long mixed = (slot * ODD + hash) * ODD;
        return (mixed ^ mixed >>> 29) * ODD;
    }
}
