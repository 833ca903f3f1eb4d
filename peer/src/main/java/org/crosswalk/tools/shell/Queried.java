package org.crosswalk.tools.shell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.crosswalk.host.sql.syntax.SqlLexer;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.network.Table;

/** What the queries and subqueries of a transaction may have read. Which rows they have read is not known. */
final class Queried {
    /** By the table's name. */
    private final Map<String, Set<Integer>> columns = new HashMap<>();

    /** The tables whose rows may have gone into edits, by a query or by a person who has read its answer. */
    private final Set<String> used = new HashSet<>();

    /** The columns of a table that have their name in a statement, or that it may read without naming them. */
    static List<Integer> named(ParseTree statement, Table table) {
        boolean readsAll = isSource(statement, table)
                && (!Trees.findAllTokenNodes(statement, SqlLexer.NATURAL).isEmpty()
                        || Trees.findAllRuleNodes(statement, SqlParser.RULE_item).stream()
                                .anyMatch(SqlParser.StarContext.class::isInstance));
        Set<Integer> named = new TreeSet<>(readsAll ? Writes.all(table) : List.of());
        for (ParseTree name : Trees.findAllRuleNodes(statement, SqlParser.RULE_name)) {
            ParseTree user = name.getParent();
            if (user instanceof SqlParser.ReferenceContext || user.getParent() instanceof SqlParser.JoinContext) {
                named.add(table.position(Syntax.unquoted(name)));
            }
        }
        named.remove(-1);
        return new ArrayList<>(named);
    }

    void add(ParseTree statement, Table table, boolean mayBeUsed) {
        if (isSource(statement, table)) {
            columns.computeIfAbsent(table.name(), _ -> new TreeSet<>()).addAll(named(statement, table));
            if (mayBeUsed) {
                used.add(table.name());
            }
        }
    }

    boolean isEmpty() {
        return columns.isEmpty();
    }

    void forEach(BiConsumer<String, Set<Integer>> action) {
        columns.forEach(action);
    }

    Set<Integer> columns(Table table) {
        return columns.getOrDefault(table.name(), Set.of());
    }

    boolean mayBeUsed() {
        return !used.isEmpty();
    }

    boolean mayBeUsed(Table table) {
        return used.contains(table.name());
    }

    private static boolean isSource(ParseTree statement, Table table) {
        return Trees.findAllRuleNodes(statement, SqlParser.RULE_source).stream()
                .anyMatch(source -> source.getChild(0) instanceof SqlParser.TableContext named
                        && Syntax.unquoted(named.name()).equalsIgnoreCase(table.name()));
    }
}
