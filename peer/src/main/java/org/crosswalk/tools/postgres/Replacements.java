package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The rows that one commit deletes, and whose keys it gives to others. The peer's foreign keys see no gap in that. */
record Replacements(Changes commit, Installation installation) {
    /** Those that can have children, unless the successor has the same name or the same values. */
    List<RowKey> ofParents() {
        return commit.passedKeys().stream()
                .filter(key -> commit.from(key) instanceof RowChange delete
                        && delete.after() == null
                        && !isRetyped(delete, Objects.requireNonNull(commit.to(key)))
                        && installation.tables().values().stream()
                                .flatMap(child -> child.naming().references().stream())
                                .anyMatch(reference -> reference.parent().equals(key.table())))
                .toList();
    }

    private static boolean isRetyped(RowChange delete, RowChange successor) {
        List<Value> old = Objects.requireNonNull(delete.before());
        List<Value> row = Objects.requireNonNull(successor.after());
        return successor.before() == null
                && (old.equals(row)
                        || delete.shared().naming().names().stream()
                                .anyMatch(name -> SharedTable.agree(old, row, name)
                                        && !SharedTable.pick(row, name).contains(Value.NULL)));
    }

    /** A child that is still on its way to PostgreSQL would pass to the successor. The commit has the peer's keys. */
    void requireKnownChildren(Session session, PeerRows peer, PendingSteps pending) throws SQLException, IOException {
        var replaced = RowKey.byTable(ofParents());
        for (SharedTable child : installation.tables().values()) {
            for (Table.ForeignKey reference : child.naming().references()) {
                var rows = peer.find(
                        child.table(), reference.columns(), replaced.getOrDefault(reference.parent(), List.of()));
                var inBase = session.findInBases(installation, rows.keySet());
                rows.forEach((key, row) -> {
                    List<Value> known =
                            commit.from(key) instanceof RowChange change ? change.before() : inBase.get(key);
                    if (known == null
                            || !SharedTable.agree(known, row, reference.columns())
                            || pending.hasBrought(key)) {
                        throw Changes.ClashException.ofParent(
                                new RowChange(child, null, row),
                                new RowKey(reference.parent(), SharedTable.pick(row, reference.columns())));
                    }
                });
            }
        }
    }

    /** The commit with an update for each row that was deleted and entered again, and has kept its name. */
    Changes asUpdates() {
        return commit.map(change -> {
            if (commit.from(change.key()) instanceof RowChange delete
                    && commit.to(change.key()) instanceof RowChange insert
                    && delete.after() == null
                    && insert.before() == null
                    && delete.before() instanceof List<Value> before
                    && insert.after() instanceof List<Value> after
                    && change.shared().naming().mayBeOne(before, after)) {
                return change.before() == null ? null : change.with(before, after);
            }
            return change;
        });
    }
}
