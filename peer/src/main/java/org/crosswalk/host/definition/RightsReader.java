package org.crosswalk.host.definition;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type.Kind;

/** Reads rights such as {@code write exam(grade) where course = 'L101'}. */
public final class RightsReader {
    /** Goes before the name of what is newer than a right, which can mean that only by a star or by listing no columns. */
    private static final String UNSPEAKABLE = "\0";

    private RightsReader() {}

    /** A right that does not fit the peer's tables allows nothing, and {@code problems} is told why. */
    public static Rights read(String user, List<String> texts, Peer peer, Consumer<String> problems) {
        return read(user, texts, peer, peer.tables(), problems);
    }

    /** The same for rights that use the names of the edition with this clock. They follow their tables and columns through renames. */
    public static Rights read(
            String user,
            List<String> texts,
            long edition,
            Network network,
            String peerName,
            Consumer<String> problems) {
        Peer peer = network.peer(peerName);
        Peer then = network.editions().stream()
                .filter(one -> one.since().clock() >= edition && one.peers().containsKey(peerName))
                .findFirst()
                .orElse(network)
                .peer(peerName);
        Map<String, Table> byStoredName =
                Maps.uniqueIndex(then.tables().values(), table -> table.stored().name());
        Map<String, Table> tables = new LinkedHashMap<>();
        for (Table table : peer.tables().values()) {
            if (byStoredName.get(table.stored().name()) instanceof Table old) {
                tables.put(old.name(), withNamesOf(old, table));
            } else {
                tables.put(UNSPEAKABLE + table.name(), table);
            }
        }
        return read(user, texts, peer, tables, problems);
    }

    private static Table withNamesOf(Table old, Table table) {
        Map<Integer, String> names = new HashMap<>();
        IntStream.range(0, old.columns().size())
                .forEach(c ->
                        names.put(old.storedPosition(c), old.columns().get(c).name()));
        List<Table.Column> columns = new ArrayList<>();
        for (Table.Column column : table.columns()) {
            String name = names.getOrDefault(table.storedPosition(columns.size()), UNSPEAKABLE + column.name());
            columns.add(new Table.Column(name, column.type(), column.notNull(), column.defaultValue()));
        }
        return table.withColumns(columns);
    }

    private static Rights read(
            String user, List<String> texts, Peer peer, Map<String, Table> tables, Consumer<String> problems) {
        ListMultimap<String, Right> byTable = ArrayListMultimap.create();
        for (String text : texts) {
            try {
                grants(text, peer.name(), tables)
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
        return parse(text, new Statements(), new StatementParser(false));
    }

    /** A lexer and a parser get much faster as they are used. */
    static DefinitionParser.RightContext parse(String text, Statements statements, StatementParser parser) {
        List<Token> tokens = statements.tokens(text, 1);
        if (tokens.isEmpty()
                || !Set.of("read", "write").contains(tokens.getFirst().getText().toLowerCase(Locale.ROOT))) {
            throw new Mistake(1, "a right starts with read or write, as in: write exam(grade) where course = 'L101'");
        }
        return parser.parse(tokens, DefinitionParser::right);
    }

    static String describe(String text, Mistake mistake) {
        return "\"" + text + "\": " + mistake.getMessage();
    }

    /** A star stands for each table that the rest of the right fits. */
    static List<Grant> grants(String text, String peer, Map<String, Table> tables) {
        return grants(text, parse(text), peer, tables);
    }

    static List<Grant> grants(String text, DefinitionParser.RightContext tree, String peer, Map<String, Table> tables) {
        DefinitionParser.ExpressionContext where = tree.expression();
        String condition = where == null
                ? null
                : CharStreams.fromString(text)
                        .getText(Interval.of(where.start.getStartIndex(), where.stop.getStopIndex()));
        String name = tree.table == null ? null : Lexemes.name(tree.table);
        List<Grant> fitting = new ArrayList<>();
        Mistake last = new Mistake(1, peer + (name == null ? " has no tables" : " has no table " + name));
        for (Table table : Maps.filterKeys(tables, known -> name == null || known.equals(name))
                .values()) {
            try {
                fitting.add(new Grant(table, right(tree, table), condition));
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
