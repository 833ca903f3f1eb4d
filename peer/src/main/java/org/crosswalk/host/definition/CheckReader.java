package org.crosswalk.host.definition;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;

/** Reads a CHECK as a peer describes it. Its text was made for messages, and perhaps before its columns got their present names. */
public final class CheckReader {
    private CheckReader() {}

    /** Of what it means, whatever the names and positions of its columns. */
    public static String digest(Table.Check check) {
        Expression plain = check.condition().moved(check.condition().slots()::indexOf);
        return Hashing.sha256().hashUnencodedChars(plain.toString()).toString();
    }

    /**
     * Nothing if the text has lost a space or a line break that mattered. The peer alone tests that rule then.
     *
     * @param slots the positions of the columns that the text names, in the order in which it first does
     */
    public static Optional<Table.Check> read(
            String text, String digest, List<Integer> slots, List<Table.Column> columns) {
        List<String> names = new ArrayList<>();
        ExpressionReader reader = new ExpressionReader(column -> {
            if (!names.contains(Lexemes.name(column))) {
                names.add(Lexemes.name(column));
            }
            int slot = slots.get(names.indexOf(Lexemes.name(column)));
            return new Typed(
                    new Expression.Variable(slot), columns.get(slot).type().kind(), column);
        });
        try {
            var tree = new StatementParser(false).parse(new Statements().tokens(text, 1), DefinitionParser::expression);
            return Optional.of(new Table.Check(reader.read(tree).expect(Type.Kind.BOOLEAN), text))
                    .filter(check -> digest(check).equals(digest));
        } catch (Mistake _) {
            return Optional.empty();
        }
    }
}
