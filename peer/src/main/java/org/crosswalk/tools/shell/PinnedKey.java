package org.crosswalk.tools.shell;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.host.sql.translate.Literals;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The key columns that an UPDATE or a DELETE pins to constants. Other rows cannot matter to it, so a script of many
 * corrections need not send all the earlier ones with each.
 */
final class PinnedKey {
    private final Table table;

    /** By position in the key. */
    private final Map<Integer, Value> pinned = new TreeMap<>();

    PinnedKey(Table table, ParseTree statement) {
        this.table = table;
        if (Syntax.mentions(statement, table.name()) > 1) {
            return;
        }
        if (statement instanceof SqlParser.UpdateContext update && Syntax.mentions(update.table(), table.name()) > 0) {
            pin(update.expr());
        } else if (statement instanceof SqlParser.DeleteContext delete
                && Syntax.mentions(delete.table(), table.name()) > 0) {
            pin(delete.expr());
        }
    }

    List<Step.Change> select(Map<List<Value>, Step.Change> byKey) {
        if (pinned.size() == table.key().size()) {
            return Stream.ofNullable(byKey.get(List.copyOf(pinned.values()))).toList();
        }
        return byKey.values().stream().filter(this::admits).toList();
    }

    private boolean admits(Step.Change change) {
        return pinned.entrySet().stream()
                .allMatch(pin -> pin.getValue().equals(change.key().get(pin.getKey())));
    }

    private void pin(SqlParser.@Nullable ExprContext condition) {
        if (condition instanceof SqlParser.JunctionContext both && both.AND() != null) {
            both.expr().forEach(this::pin);
        } else if (condition instanceof SqlParser.PredicateContext predicate
                && predicate.operand() instanceof SqlParser.ReferenceContext reference
                && predicate.test() instanceof SqlParser.CompareContext comparison
                && comparison.op.getText().equals("=")) {
            int column = table.position(Syntax.unquoted(reference.column));
            Value constant = Literals.constant(comparison.operand());
            if (table.key().contains(column) && constant != null && isOfKind(constant, column)) {
                pinned.put(table.key().indexOf(column), constant);
            }
        }
    }

    /** Only for these is equality in SQL the same as in Java. */
    private boolean isOfKind(Value constant, int column) {
        Type.Kind kind = table.columns().get(column).type().kind();
        return constant instanceof Value.Int
                ? kind == Type.Kind.INTEGER
                : constant instanceof Value.Text && kind == Type.Kind.TEXT;
    }
}
