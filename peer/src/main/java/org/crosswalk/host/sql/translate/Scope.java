package org.crosswalk.host.sql.translate;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.StatementException;
import org.jspecify.annotations.Nullable;

/**
 * The names that one level of a query can use. What it lacks is looked for in the levels around it.
 *
 * @param aliases result columns, which count only if no table at any level has a column of their name
 */
record Scope(@Nullable Scope outer, List<Column> columns, List<Source> sources, List<Column> aliases, Uses uses) {
    Scope(@Nullable Scope outer, List<Column> columns, List<Source> sources) {
        this(outer, columns, sources, List.of(), new Uses());
    }

    /**
     * @param table its table's name or alias, or empty
     * @param merged a USING has replaced it, so it is found only with its table's name
     */
    record Column(String table, String name, Term term, boolean merged) {
        Column(String name, Term term) {
            this("", name, term, false);
        }
    }

    /** A table or a WITH query, with {@code sql} as its name in SQLite. {@code merged} is as in a {@link Subquery}. */
    record Source(
            String name,
            String sql,
            List<String> columnNames,
            List<SqlType> types,
            List<Term> merged,
            Expansion expansion) {}

    Scope withColumns(List<Column> inner) {
        return new Scope(this, inner, List.of());
    }

    Scope withSource(Source source) {
        return new Scope(this, List.of(), List.of(source));
    }

    Scope withAliases(List<Column> results) {
        return new Scope(outer, columns, sources, results, uses);
    }

    /** This level, and then those around it. */
    List<Scope> levels() {
        List<Scope> levels = new ArrayList<>();
        for (Scope level = this; level != null; level = level.outer) {
            levels.add(level);
        }
        return levels;
    }

    Term column(@Nullable String table, String name) {
        List<String> known = new ArrayList<>();
        for (Scope level : levels()) {
            List<Column> candidates = level.columnsOf(table);
            Optional<Column> found = find(candidates, name);
            if (found.isPresent()) {
                level.uses.column(
                        table == null ? name : table + "." + name, found.get().term());
                return found.get().term();
            }
            candidates.forEach(column -> known.add(column.name()));
            if (table != null && !candidates.isEmpty()) {
                break;
            }
        }
        for (Scope level : table == null ? levels() : List.<Scope>of()) {
            Optional<Column> found = find(level.aliases, name);
            if (found.isPresent()) {
                return found.get().term();
            }
        }
        if (known.isEmpty() && table != null) {
            throw new StatementException("no table of the FROM is called " + table);
        }
        throw unknown("column", table == null ? name : table + "." + name, known);
    }

    /** What {@code table.*}, or a bare {@code *}, stands for. */
    List<Column> columnsOf(@Nullable String table) {
        return columns.stream()
                .filter(column ->
                        table == null ? !column.merged() : column.table().equalsIgnoreCase(table))
                .toList();
    }

    Source source(String name) {
        List<Source> all = allSources();
        return all.stream()
                .filter(source -> source.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() ->
                        unknown("table", name, all.stream().map(Source::name).toList()));
    }

    /** The innermost come first. */
    List<Source> allSources() {
        return levels().stream().flatMap(level -> level.sources.stream()).toList();
    }

    static Optional<Column> find(List<Column> columns, String name) {
        List<Column> found = columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .toList();
        if (found.stream().map(Column::term).distinct().count() > 1) {
            throw new StatementException("more than one column is called " + name + "; put its table before it");
        }
        return found.stream().findFirst();
    }

    static StatementException unknown(String what, String name, List<String> known) {
        List<String> shown = known.stream().distinct().limit(50).toList();
        return new UnknownNameException(
                what,
                name,
                "there is no " + what + " " + name
                        + (shown.isEmpty() ? "" : "; there are " + String.join(", ", shown)));
    }
}
