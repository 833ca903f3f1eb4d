package org.crosswalk.tools.postgres;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What is known of the keys that the rows of the bases have now, where their values have to be compared. */
final class KeyTrail {
    /** A table of which more rows have left their keys is paired by its names alone. */
    private static final int MOST_KEYS = 500_000;

    /** Whether a row that is not known to have left its key still has it. */
    enum Certainty {
        NONE,
        /** ALTER COLUMN may have rewritten the keys. */
        KEYS_ALTERED,
        /** The same, and the names too. */
        KEYS_AND_NAMES_ALTERED,
        /** A partition has a new file. The log tells of no truncation there, but it has each row that has come since. */
        UNLESS_EMPTIED,
        SURE;

        boolean followsKeys() {
            return this == SURE || this == UNLESS_EMPTIED;
        }
    }

    private final Map<String, Certainty> certainties;
    private final Set<String> truncated = new HashSet<>();

    /** The tables whose sequences have gone on since their rows were last known, so that a reload would have drawn other ids. */
    private final Set<String> withSameSequences = new HashSet<>();

    private final SetMultimap<String, List<Value>> vacated = HashMultimap.create();

    /** By their keys now, those that the moved rows had at first. */
    private final Map<RowKey, RowKey> firstKeys = new HashMap<>();

    /** @param certainties by the peer's names of the tables */
    KeyTrail(Map<String, Certainty> certainties) {
        this.certainties = new HashMap<>(certainties);
    }

    /** @param next null if the row is deleted */
    void noteLeft(RowKey key, @Nullable RowKey next) {
        if (!certainty(key.table()).followsKeys() || vacated.size() >= MOST_KEYS) {
            noteUnknown(key.table());
            return;
        }
        RowKey first = firstKeys.remove(key);
        if (vacated.put(key.table(), key.values()) && first == null) {
            first = key;
        }
        if (next != null) {
            if (first != null) {
                firstKeys.put(next, first);
            }
            noteInserted(next);
        }
    }

    /** For a table of which nothing else is known. */
    void noteMoved(RowKey first, RowKey now) {
        vacated.put(first.table(), first.values());
        vacated.put(now.table(), now.values());
        firstKeys.put(now, first);
    }

    /** If a row of the base had this key and has not been seen to leave, the keys have been rewritten or its partition emptied. */
    void noteInserted(RowKey key) {
        if (certainties.getOrDefault(key.table(), Certainty.SURE) != Certainty.SURE && vacated.size() < MOST_KEYS) {
            vacated.put(key.table(), key.values());
        } else if (certainty(key.table()) == Certainty.UNLESS_EMPTIED) {
            noteUnknown(key.table());
        }
    }

    void noteTruncated(String table) {
        truncated.add(table);
        noteUnknown(table);
    }

    void noteUnknown(String table) {
        if (certainties.remove(table) != null) {
            vacated.removeAll(table);
            firstKeys.keySet().removeIf(key -> key.table().equals(table));
        }
    }

    /** For a table with rows that an earlier comparison has left in doubt. */
    void noteDoubts(String table) {
        withSameSequences.remove(table);
        noteUnknown(table);
    }

    void noteSameSequences(SharedTable shared) {
        withSameSequences.add(shared.table().name());
    }

    boolean hasSameSequences(SharedTable shared) {
        return withSameSequences.contains(shared.table().name());
    }

    boolean wasTruncated(SharedTable shared) {
        return truncated.contains(shared.table().name());
    }

    Certainty certainty(String table) {
        return certainties.getOrDefault(table, Certainty.NONE);
    }

    /** Each key that a row has left, followed by the one that it has now, or by NULLs. */
    List<List<Value>> departures(SharedTable shared) {
        Map<List<Value>, List<Value>> next = new HashMap<>();
        firstKeys.forEach((now, first) -> {
            if (now.table().equals(shared.table().name())) {
                next.put(first.values(), now.values());
            }
        });
        List<Value> none = Collections.nCopies(shared.key().size(), Value.NULL);
        return vacated.get(shared.table().name()).stream()
                .map(key -> Stream.concat(key.stream(), next.getOrDefault(key, none).stream())
                        .toList())
                .toList();
    }
}
