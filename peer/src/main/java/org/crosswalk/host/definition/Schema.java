package org.crosswalk.host.definition;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.crosswalk.model.network.Table;

/**
 * As much of one schema.sql as could be read.
 *
 * @param unreadable names that may be those of tables that could not be read; using one is not a second mistake
 * @param missing whether there was no text to read, so that nothing can be said of any table
 */
record Schema(SequencedMap<String, Table> tables, Set<String> unreadable, boolean missing) {
    static final Schema MISSING =
            new Schema(Collections.unmodifiableSequencedMap(new LinkedHashMap<>()), Set.of(), true);

    boolean surelyLacks(String table) {
        return !missing && !tables.containsKey(table) && !unreadable.contains(table);
    }
}
