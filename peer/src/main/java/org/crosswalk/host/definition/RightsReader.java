package org.crosswalk.host.definition;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type.Kind;

/** Reads rights such as {@code write exam(grade) where course = 'L101'}. */
public final class RightsReader {
    private RightsReader() {}

    /** A right that does not fit the peer's tables allows nothing, and {@code problems} is told why. */
    public static Rights read(String user, List<String> texts, Peer peer, Consumer<String> problems) {
        ListMultimap<String, Right> byTable = ArrayListMultimap.create();
        for (String text : texts) {
            try {
                grants(text, peer.name(), peer.tables())
                        .forEach(grant -> byTable.put(grant.table().name(), grant.right()));
            } catch (Mistake mistake) {
                problems.accept(describe(text, mistake));
            }
        }
        return new Rights(
                user,
                peer.tables().values().stream()
                        .filter(table -> byTable.containsKey(table.name()))
                        .map(table -> new TableRights(table, byTable.get(table.name())))
                        .toList());
    }

    private static DefinitionParser.RightContext parse(String text) {
        List<Token> tokens = new Statements().tokens(text, 1);
        if (tokens.isEmpty()
                || !Set.of("read", "write").contains(tokens.getFirst().getText().toLowerCase(Locale.ROOT))) {
            throw new Mistake(1, "a right starts with read or write, as in: write exam(grade) where course = 'L101'");
        }
        return new StatementParser(false).parse(tokens, DefinitionParser::right);
    }

    static String describe(String text, Mistake mistake) {
        return "\"" + text + "\": " + mistake.getMessage();
    }

    /** A star stands for each table that the rest of the right fits. */
    static List<Grant> grants(String text, String peer, Map<String, Table> tables) {
        DefinitionParser.RightContext tree = parse(text);
        DefinitionParser.ExpressionContext where = tree.expression();
        String condition = where == null
                ? null
                : CharStreams.fromString(text)
                        .getText(Interval.of(where.start.getStartIndex(), where.stop.getStopIndex()));
        String name = tree.table == null ? null : Lexemes.name(tree.table);
        List<Grant> fitting = new ArrayList<>();
        Mistake last = new Mistake(1, peer + (name == null ? " has no tables" : " has no table " + name));
        for (Table table : tables.values()) {
            try {
                if (name == null || name.equals(table.name())) {
                    fitting.add(new Grant(table, right(tree, table), condition));
                }
            } catch (Mistake mistake) {
                last = mistake;
            }
        }
        if (fitting.isEmpty()) {
            throw last;
        }
        return fitting;
    }

    private static Right right(DefinitionParser.RightContext tree, Table table) {
        IntStream columns = tree.name().isEmpty()
                ? IntStream.range(0, table.columns().size())
                : tree.name().stream().mapToInt(column -> position(table, column));
        Expression condition = tree.expression() == null
                ? Right.ALWAYS
                : new ExpressionReader(column -> variable(table, column))
                        .read(tree.expression())
                        .expect(Kind.BOOLEAN);
        return new Right(
                tree.verb.getText().equalsIgnoreCase("write"), columns.boxed().collect(toUnmodifiableSet()), condition);
    }

    private static Typed variable(Table table, DefinitionParser.NameContext column) {
        int position = position(table, column);
        return new Typed(
                new Expression.Variable(position),
                table.columns().get(position).type().kind(),
                column);
    }

    private static int position(Table table, DefinitionParser.NameContext column) {
        int position = table.position(Lexemes.name(column));
        if (position < 0) {
            throw new Mistake(column, table.name() + " has no column " + Lexemes.name(column));
        }
        return position;
    }
}
