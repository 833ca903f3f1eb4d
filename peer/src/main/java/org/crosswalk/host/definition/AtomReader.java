package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** Finds the peer, table and columns that the atoms on one side of a mapping name. */
final class AtomReader {
    /** {@code table} is null, and a term's {@code position} is -1, where a mistake has been reported. */
    record Found(
            DefinitionParser.AtomContext tree, @Nullable Table table, List<Term> terms) {}

    record Term(int position, Table.@Nullable Column column, String label, DefinitionParser.ExpressionContext value) {}

    private final Map<String, Schema> schemas;
    private final Problems problems;
    private final String side;
    private String peer = "";

    AtomReader(Map<String, Schema> schemas, Problems problems, String side) {
        this.schemas = schemas;
        this.problems = problems;
        this.side = side;
    }

    String peer() {
        return peer;
    }

    Found find(DefinitionParser.AtomContext tree) {
        Table table = table(tree);
        List<Term> terms = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        String tableLabel = Lexemes.name(tree.peer) + "." + Lexemes.name(tree.table);
        for (DefinitionParser.TermContext term : tree.term()) {
            String name = Lexemes.name(term.label());
            int position = table == null ? -1 : table.position(name);
            if (table != null && position < 0) {
                List<String> known =
                        table.columns().stream().map(Table.Column::name).toList();
                problems.add(Mistake.unknown(Lexemes.line(term), "column", name, " in " + tableLabel, known));
            } else if (!seen.add(name)) {
                problems.add(new Mistake(term, "column " + name + " is named twice in " + tableLabel));
            }
            Table.Column column =
                    table == null || position < 0 ? null : table.columns().get(position);
            terms.add(new Term(position, column, tableLabel + "." + name, term.expression()));
        }
        return new Found(tree, table, terms);
    }

    private @Nullable Table table(DefinitionParser.AtomContext tree) {
        String name = Lexemes.name(tree.peer);
        Schema schema = schemas.get(name);
        if (schema == null) {
            problems.add(Mistake.unknown(Lexemes.line(tree), "peer", name, "", schemas.keySet()));
            return null;
        }
        if (peer.isEmpty()) {
            peer = name.intern();
        } else if (!peer.equals(name)) {
            problems.add(new Mistake(
                    tree, "the " + side + " of a mapping is on one peer, but this names " + peer + " and " + name));
        }
        String table = Lexemes.name(tree.table);
        if (schema.surelyLacks(table)) {
            problems.add(Mistake.unknown(
                    Lexemes.line(tree.table),
                    "table",
                    table,
                    " at peer " + name,
                    schema.tables().keySet()));
        }
        return schema.tables().get(table);
    }
}
