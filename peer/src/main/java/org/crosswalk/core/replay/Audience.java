package org.crosswalk.core.replay;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Value;

/**
 * Finds the speakers that may have read an item, besides its own. It is the reverse of {@link Reading}: whatever that gives a speaker is
 * found here, under a slot at which the speaker is listed, or by the speaker's own id.
 */
public final class Audience {
    /** Counts 1 while some speakers are listed as before format 19: under each spelling, and under bindings as under any other items. */
    private static final String LISTED_BY_SPELLING = "listed by spelling";

    private final Plan plan;
    private final Rows rows;
    private final Readers readers;
    private final Renamings renamings;

    Audience(Plan plan, Rows rows, Readers readers) {
        this.plan = plan;
        this.rows = rows;
        this.readers = readers;
        renamings = new Renamings(plan, rows);
    }

    /** For the store of an earlier release, until all its speakers have been stepped again. */
    public static void setListedBySpelling(Batch batch, boolean isSo) {
        batch.setCounter(LISTED_BY_SPELLING, isSo ? 1 : 0);
    }

    /**
     * For an item in any of these states. Speakers may repeat.
     *
     * @param remoteSlots gets the slots under which more remote speakers are listed
     */
    void of(Row item, List<State> states, Consumer<Key> local, Consumer<Key> remote, Consumer<Long> remoteSlots) {
        Search search = new Search(local, remote);
        Rel rel = item.rel;
        for (Access access : rel.accesses) {
            if (access.isWatched() && (access == plan.byBoundValue || rows.occurrences.isLookedUp(access))) {
                for (State state : states) {
                    for (List<Value> values : access.entries(item.key, state)) {
                        search.addEntry(access, values);
                    }
                }
            }
        }
        if (rel.isBindings() || rows.occurrences.isLookedUp(rel.byKey)) {
            search.addEntry(rel.byKey, item.key);
        }
        if (Unknown.otherSpelling(item.key.getFirst()) instanceof Value other && standsForBindings(rel)) {
            search.addSpeakers(rel, other);
        }
        for (long slot : search.slots) {
            readers.wake(slot, local, remoteSlots);
        }
    }

    /** The same without the remote speakers that cannot tell these states apart, since a fill is all that differs. */
    void ofChange(Row item, List<State> states, Consumer<Key> local, Consumer<Key> remote, Consumer<Long> remoteSlots) {
        if (item.rel.isBindings() && rows.batch.hasNone(LISTED_BY_SPELLING) && renamings.onlyRenames(item, states)) {
            of(item, states, local, remote, _ -> {});
            readers.wake(Slots.ofId(Slots.ofBindings(item.key.getFirst())), local, remoteSlots);
        } else {
            of(item, states, local, remote, remoteSlots);
        }
    }

    private boolean standsForBindings(Rel rel) {
        return rel.key.length == 1 && rows.occurrences.standsForBindings(rel);
    }

    private final class Search {
        final Set<Long> slots = new LinkedHashSet<>(2);
        private final Consumer<Key> local;
        private final Consumer<Key> remote;

        Search(Consumer<Key> local, Consumer<Key> remote) {
            this.local = local;
            this.remote = remote;
        }

        void addEntry(Access access, List<Value> values) {
            addSpelledEntry(access, values);
            for (List<Value> other : renamings.underPlaceholders(access, values)) {
                addSpelledEntry(access, other);
                if (access.isKey() && plan.owners.contains(access.rel())) {
                    // Whether a fill counts depends on the row that has its id.
                    addSpelledEntry(plan.bindings.byKey, other);
                }
            }
        }

        private void addSpelledEntry(Access access, List<Value> values) {
            if (slots.add(Slots.of(rows, access, values)) && access.rel().isBindings()) {
                addBearersOf(values.getFirst());
            }
            if (access.endsWithAConstant(values)) {
                slots.add(Slots.ofConstants(access, values.getFirst()));
            }
            if (!rows.batch.hasNone(LISTED_BY_SPELLING)) {
                slots.add(rows.entryOf(access, values).hash());
            }
        }

        /** The rows that have a bound value as their id, and their readers. */
        private void addBearersOf(Value id) {
            for (Rel rel : plan.tables) {
                if (standsForBindings(rel)) {
                    if (rows.occurrences.isLookedUp(rel.byKey)) {
                        slots.add(Slots.of(rows, rel.byKey, List.of(id)));
                    }
                    addSpeakers(rel, id);
                    if (Unknown.otherSpelling(id) instanceof Value other) {
                        addSpeakers(rel, other);
                    }
                }
            }
        }

        void addSpeakers(Rel rel, Value id) {
            List<Value> key = List.of(id);
            if (rows.mayHave(rel, key) && rows.get(rel, key) instanceof Row item && item.isStored) {
                if (rel.speaksHere()) {
                    local.accept(item.id);
                }
                if (rel.speaksAbroad()) {
                    remote.accept(item.id);
                }
            }
        }
    }
}
