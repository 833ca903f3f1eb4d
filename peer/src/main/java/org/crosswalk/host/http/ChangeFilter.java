package org.crosswalk.host.http;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.host.sql.Results;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Picks the changes of one stream. A person is told that a row has gone only if it was there for her. A step does not say what a row was
 * before, so where its key does not tell, this keeps hashes of the keys of the rows that she sees.
 */
final class ChangeFilter {
    /** For one table. It is twice what a stream may start with. */
    private static final int MOST_KEYS = 200_000;

    private final Set<String> tables;
    private final @Nullable Rights rights;
    private final boolean tellsBirths;
    private final Map<String, Set<Long>> seenKeys = new HashMap<>();
    private final StreamBudget.@Nullable Share share;

    ChangeFilter(Set<String> tables, @Nullable Rights rights, boolean tellsBirths, StreamBudget budget) {
        share = rights == null ? null : budget.new Share(rights.user());
        this.tables = tables;
        this.tellsBirths = tellsBirths;
        this.rights = rights;
    }

    /** If so, {@link #readKeys} comes first, and for a start in the past {@link EarlierKeys}. */
    boolean needsKeys() {
        return !tablesWithKeys().isEmpty();
    }

    private List<Table> tablesWithKeys() {
        return rights == null
                ? List.of()
                : rights.tables().values().stream()
                        .filter(TableRights::dependsOnValues)
                        .map(TableRights::table)
                        .filter(table -> tables.contains(table.name()))
                        .toList();
    }

    /** It blocks. The copy may be some steps past the stream's start, but so is any query that the client makes once it has the stream. */
    ChangeFilter readKeys(SqlTables copy) throws IOException {
        for (Table table : tablesWithKeys()) {
            Keys keys = new Keys(new HashSet<>());
            String sql = "SELECT " + SqlText.columns(table, table.key()) + " FROM " + SqlText.name(table.name());
            copy.query(List.of(sql), List.of(), rights, keys);
            seenKeys.put(table.name(), keys.found);
        }
        return this;
    }

    boolean isOverfull() {
        return seenKeys.values().stream().anyMatch(keys -> keys.size() > MOST_KEYS)
                || (share != null
                        && !share.resize(
                                seenKeys.values().stream().mapToLong(Set::size).sum()));
    }

    void requireRoom() {
        if (isOverfull()) {
            throw new ApiError(
                    503,
                    "overloaded",
                    "there is no room for another stream of this size; close one of yours, or try again later");
        }
    }

    /** Its stream has ended, or will not begin. */
    void close() {
        if (share != null) {
            share.close();
        }
    }

    private static long hash(List<Value> key) {
        return Hashing.sipHash24()
                .hashBytes(new Encoder().values(key).toBytes())
                .asLong();
    }

    boolean wants(Step.Change change) {
        boolean isAsked = tables.contains(change.table().name());
        if (!isAsked || rights == null) {
            return isAsked;
        }
        TableRights ofTable = rights.of(change.table());
        Set<Long> seen = seenKeys.get(change.table().name());
        return seen == null ? ofTable.seesByKey(change.key()) : seen.contains(hash(change.key())) || shows(change);
    }

    /** A wanted change as it is sent. It is called once for each, in their order. */
    Step.Change send(Step.Change change) {
        if (rights == null) {
            return tellsBirths ? change : change.withBirths(0, 0);
        }
        TableRights ofTable = rights.of(change.table());
        List<Value> row = ofTable.shown(change.row());
        noteSeen(change, row != null);
        return new Step.Change(ofTable.narrowed(), change.key(), row);
    }

    boolean keepsKeysOf(Table table) {
        return seenKeys.containsKey(table.name());
    }

    boolean shows(Step.Change change) {
        return rights != null && rights.of(change.table()).masked(change.row()) != null;
    }

    void noteSeen(Step.Change change, boolean isSeen) {
        Set<Long> seen = seenKeys.get(change.table().name());
        if (seen != null && isSeen) {
            seen.add(hash(change.key()));
        } else if (seen != null) {
            seen.remove(hash(change.key()));
        }
    }

    private record Keys(Set<Long> found) implements Results {
        @Override
        public void begin(List<String> columns) {}

        @Override
        public void row(List<Value> row) {
            found.add(hash(row));
        }

        @Override
        public void end() {}
    }
}
