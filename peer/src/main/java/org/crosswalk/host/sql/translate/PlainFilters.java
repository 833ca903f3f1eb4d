package org.crosswalk.host.sql.translate;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;

/** Tells the queries whose conditions only compare columns and constants. Those cannot fail, so SQLite may try them on any row. */
final class PlainFilters {
    private PlainFilters() {}

    /** SQLite also makes conditions of a subquery's results, of a result that is named in one, and of a HAVING. */
    static boolean areAllOf(SqlParser.QueryContext query) {
        List<ParseTree> selects = List.copyOf(Trees.findAllRuleNodes(query, SqlParser.RULE_body));
        if (selects.size() != 1
                || !(selects.getFirst() instanceof SqlParser.SelectContext select)
                || select.having != null) {
            return false;
        }
        Set<String> aliases = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (SqlParser.ItemContext item : select.item()) {
            if (item instanceof SqlParser.OutputContext output && output.alias() != null) {
                aliases.add(Syntax.name(output.alias()));
            } else if (item instanceof SqlParser.OutputContext output
                    && !(Syntax.bare(output.expr()) instanceof SqlParser.ReferenceContext)) {
                aliases.add(Syntax.source(output.expr()));
            }
        }
        return Stream.<ParseTree>concat(Stream.ofNullable(select.from()), Stream.ofNullable(select.where))
                .flatMap(clause -> Trees.findAllRuleNodes(clause, SqlParser.RULE_operand).stream())
                .allMatch(operand -> !(operand.getParent() instanceof SqlParser.LikeContext)
                        && isPlain((SqlParser.OperandContext) operand, aliases));
    }

    private static boolean isPlain(SqlParser.OperandContext operand, Set<String> aliases) {
        return operand instanceof SqlParser.ReferenceContext reference
                ? !aliases.contains(Syntax.unquoted(reference.column))
                : operand instanceof SqlParser.TupleContext || Literals.constant(operand) != null;
    }
}
