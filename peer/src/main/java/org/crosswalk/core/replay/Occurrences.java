package org.crosswalk.core.replay;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What has ever happened to each kind of item, in a few stored bits. They spare most looks for what is not there. Two things can share a
 * bit, so "no" is certain and "yes" is not.
 */
final class Occurrences {
    private static final int SPELLINGS = 0;
    private static final int LISTED = 1;
    private static final int LOOKED_UP = 2;
    private static final int MOVED = 3;
    private static final int STANDS_FOR_BINDINGS = 4;

    private final Batch batch;
    /** By kind of item, and by one of the numbers above. Each is read when it is first asked for, so that a branch depends on no others. */
    private final @Nullable Long[][] bits;

    Occurrences(Plan plan, Batch batch) {
        this.batch = batch;
        bits = new Long[plan.rels.size()][STANDS_FOR_BINDINGS + 1];
    }

    void forget() {
        Arrays.setAll(bits, _ -> new Long[STANDS_FOR_BINDINGS + 1]);
    }

    /** Whether a key with placeholders of the same kinds in the same places has been stored. */
    boolean hasSpelling(Rel rel, List<Value> key) {
        return has(rel, SPELLINGS, spelling(key));
    }

    void noteSpelling(Rel rel, List<Value> key) {
        note(rel, SPELLINGS, spelling(key));
    }

    /** Whether an index has had an entry. */
    boolean isListed(Access index) {
        return has(index.rel(), LISTED, index.number());
    }

    void noteListed(Access index) {
        note(index.rel(), LISTED, index.number());
    }

    /** Whether a speaker has read by this access. All prefixes of the key count as one. */
    boolean isLookedUp(Access access) {
        return has(access.rel(), LOOKED_UP, bitOf(access));
    }

    void noteLookUp(Access access) {
        note(access.rel(), LOOKED_UP, bitOf(access));
    }

    /** Whether a row has come from another key. */
    boolean hasMoves(Rel rel) {
        return has(rel, MOVED, 0);
    }

    void noteMove(Rel rel) {
        note(rel, MOVED, 0);
    }

    /** Whether one of a table's items, or its slot, has stood for the bindings of its key among a speaker's reads. */
    boolean standsForBindings(Rel rel) {
        return has(rel, STANDS_FOR_BINDINGS, 0);
    }

    void noteStandingForBindings(Rel rel) {
        note(rel, STANDS_FOR_BINDINGS, 0);
    }

    private static int bitOf(Access access) {
        return access.isKey() ? 0 : access.number() + 2;
    }

    private static int spelling(List<Value> key) {
        int pattern = 0;
        for (int i = 0; i < key.size(); i++) {
            pattern = pattern * 3 + (key.get(i).isReal() ? 0 : Unknown.CODE.is(key.get(i)) ? 1 : 2);
        }
        return pattern;
    }

    private boolean has(Rel rel, int what, int bit) {
        Long all = bits[rel.index][what];
        if (all == null) {
            all = batch.counter(counter(rel, what));
            bits[rel.index][what] = all;
        }
        return (all >>> bit & 1) != 0;
    }

    private void note(Rel rel, int what, int bit) {
        if (!has(rel, what, bit)) {
            bits[rel.index][what] = batch.count(counter(rel, what), 1L << bit);
            batch.onUndo(this::forget);
        }
    }

    private static String counter(Rel rel, int what) {
        return "happened " + rel.index + " " + what;
    }
}
