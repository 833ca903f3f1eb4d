package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Checks the foreign keys from and to the shared tables. PostgreSQL does not, in a session that fires no triggers. */
final class ForeignKeys {
    private static final String QUERY = """
            SELECT conname, conrelid, conrelid::regclass, confrelid, confrelid::regclass,
              array_agg(quote_ident(c.attname) ORDER BY place), array_agg(quote_ident(p.attname) ORDER BY place)
            FROM pg_constraint CROSS JOIN unnest(conkey, confkey) WITH ORDINALITY u (child, parent, place)
              JOIN pg_attribute c ON (c.attrelid, c.attnum) = (conrelid, child)
              JOIN pg_attribute p ON (p.attrelid, p.attnum) = (confrelid, parent)
            WHERE contype = 'f' AND conparentid = 0 GROUP BY conname, conrelid, confrelid""";

    private record End(@Nullable SharedTable shared, String table, List<String> columns) {
        String row(String alias) {
            return columns.stream().map(column -> alias + "." + column).collect(Collectors.joining(", ", "(", ")"));
        }

        /** Those of its columns that the peer has. */
        List<Integer> positions(SharedTable of) {
            return columns.stream()
                    .map(Lists.transform(of.columns(), SharedTable.Column::name)::indexOf)
                    .filter(i -> i >= 0)
                    .toList();
        }

        /** The changes that alter these columns. */
        Stream<RowChange> altering(SharedTable of, List<RowChange> changes) {
            List<Integer> positions = positions(of);
            return changes.stream()
                    .filter(change -> change.shared().oid() == of.oid())
                    .filter(change -> change.before() == null
                            || change.after() == null
                            || !SharedTable.pick(change.before(), positions)
                                    .equals(SharedTable.pick(change.after(), positions)));
        }
    }

    private record Rule(String name, End child, End parent) {}

    private final Session session;
    private final List<Rule> rules = new ArrayList<>();

    ForeignKeys(Session session, Installation installation) throws SQLException {
        this.session = session;
        Map<Long, SharedTable> tables = Maps.uniqueIndex(installation.tables().values(), SharedTable::oid);
        session.read(QUERY, row -> {
            End child = new End(tables.get(row.getLong(2)), row.getString(3), List.of((String[])
                    row.getArray(6).getArray()));
            End parent = new End(tables.get(row.getLong(4)), row.getString(5), List.of((String[])
                    row.getArray(7).getArray()));
            if (parent.shared() != null
                    && parent.positions(parent.shared()).size()
                            < parent.columns().size()) {
                throw new IllegalArgumentException("the foreign key " + row.getString(1) + " refers to a column of "
                        + parent.table() + " that the peer lacks");
            }
            if (child.shared() != null || parent.shared() != null) {
                rules.add(new Rule(row.getString(1), child, parent));
            }
        });
    }

    void check(List<RowChange> written) throws SQLException {
        lockParents(written);
        for (Rule rule : rules) {
            SharedTable child = rule.child().shared();
            if (child != null) {
                check(rule, child.given(child.key()) + " ON " + child.sameKey(), newChildren(rule, child, written));
            }
            SharedTable parent = rule.parent().shared();
            if (parent != null) {
                List<Integer> positions = rule.parent().positions(parent);
                check(
                        rule,
                        parent.given(positions) + " ON " + rule.child().row("t") + " = "
                                + rule.parent().row("v"),
                        rule.parent()
                                .altering(parent, written)
                                .map(RowChange::before)
                                .filter(Objects::nonNull)
                                .map(row -> SharedTable.pick(row, positions))
                                .toList());
            }
        }
    }

    private void check(Rule rule, String joined, List<List<Value>> rows) throws SQLException {
        if (!rows.isEmpty()) {
            requireParents(rule, "JOIN " + joined, Session.arrays(rows));
        }
    }

    /** Keeps the applications from deleting them before this transaction ends. */
    private void lockParents(List<RowChange> written) throws SQLException {
        for (Rule rule : rules) {
            SharedTable child = rule.child().shared();
            if (child != null) {
                session.runFor(
                        newChildren(rule, child, written),
                        "SELECT FROM %s t JOIN %s ON %s JOIN %s p ON %s = %s FOR KEY SHARE OF p"
                                .formatted(
                                        child.name(),
                                        child.given(child.key()),
                                        child.sameKey(),
                                        rule.parent().table(),
                                        rule.parent().row("p"),
                                        rule.child().row("t")));
            }
        }
    }

    private static List<List<Value>> newChildren(Rule rule, SharedTable child, List<RowChange> written) {
        return rule.child()
                .altering(child, written)
                .filter(change -> change.after() != null)
                .map(change -> change.key().values())
                .toList();
    }

    private void requireParents(Rule rule, String join, Object... parameters) throws SQLException {
        List<String> lacking = session.texts(
                "SELECT %1$s::text FROM %2$s t %3$s WHERE %1$s IS NOT NULL AND NOT EXISTS (SELECT FROM %4$s p WHERE %5$s = %1$s) LIMIT 1"
                        .formatted(
                                rule.child().row("t"),
                                rule.child().table(),
                                join,
                                rule.parent().table(),
                                rule.parent().row("p")),
                parameters);
        if (!lacking.isEmpty()) {
            throw new SQLException(
                    "a row of %s needs %s in %s (%s)"
                            .formatted(
                                    rule.child().table(),
                                    lacking.getFirst(),
                                    rule.parent().table(),
                                    rule.name()),
                    "23503");
        }
    }
}
