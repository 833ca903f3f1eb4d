package org.crosswalk.tools.shell;

import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.crosswalk.host.sql.syntax.SqlLexer;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.value.Value;

/** The one moment that CURRENT_TIMESTAMP and CURRENT_DATE stand for throughout a transaction, also if it is run again. */
record FixedTime(LocalDateTime now) {
    /** The statement with constants in their places. Its result columns keep their names. */
    SqlParser.StatementContext in(SqlParser.StatementContext statement) {
        if (!readsClock(statement)) {
            return statement;
        }
        StringBuilder text = new StringBuilder();
        write(statement, text);
        return Syntax.statement(text.toString());
    }

    private void write(ParseTree part, StringBuilder text) {
        if (part instanceof TerminalNode word) {
            Token token = word.getSymbol();
            String constant = switch (token.getType()) {
                case SqlLexer.CURRENT_TIMESTAMP ->
                    SqlText.literal(new Value.Timestamp(now.truncatedTo(ChronoUnit.MICROS)));
                case SqlLexer.CURRENT_DATE -> "DATE '" + now.toLocalDate() + "'";
                default -> token.getText();
            };
            text.append(constant).append(' ');
        }
        for (int i = 0; i < part.getChildCount(); i++) {
            write(part.getChild(i), text);
        }
        if (part instanceof SqlParser.OutputContext output
                && output.alias() == null
                && !(Syntax.bare(output.expr()) instanceof SqlParser.ReferenceContext)) {
            text.append("AS ").append(SqlText.name(Syntax.source(output))).append(' ');
        }
    }

    private static boolean readsClock(ParseTree statement) {
        return List.of(SqlLexer.CURRENT_TIMESTAMP, SqlLexer.CURRENT_DATE).stream()
                .anyMatch(type -> !Trees.findAllTokenNodes(statement, type).isEmpty());
    }
}
