package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;

/** An INTEGER may become a DECIMAL with fewer digits, so only the rows can tell whether that is a widening. */
final class Misfits {
    private static final int DIGITS_OF_AN_INTEGER = 19;

    private Misfits() {}

    /** Fails with a message for the user if a peer shows a value that its new type cannot hold. */
    static void requireNone(Path folder, DefinitionChange change, PrintWriter out) {
        for (String name : change.staying()) {
            Peer peer = change.before().peer(name);
            for (Table old : peer.tables().values()) {
                Table table = change.after().peer(name).tables().getOrDefault(old.name(), old);
                for (int column = 0; column < old.columns().size(); column++) {
                    Table.Column was = old.columns().get(column);
                    Type type = table.columns().get(column).type();
                    if (was.type().kind() != type.kind()
                            && type.size() > 0
                            && type.size() - type.scale() < DIGITS_OF_AN_INTEGER) {
                        ask(folder, peer, old.title(), was.name(), type, out);
                    }
                }
            }
        }
    }

    private static void ask(Path folder, Peer peer, String table, String column, Type type, PrintWriter out) {
        String title = String.join(".", peer.name(), table, column);
        String query = "SELECT count(*) FROM %1$s WHERE %2$s >= %3$s OR %2$s <= -%3$s"
                .formatted(quoted(table), quoted(column), BigInteger.TEN.pow(type.size() - type.scale()));
        try {
            long count = PeerClient.reach(folder, peer)
                    .query(List.of(query))
                    .findValue("rows")
                    .get(0)
                    .get(0)
                    .asLong();
            if (count > 0) {
                throw new IllegalArgumentException(
                        "nothing was changed, since %s is too small for %d of the values in %s. Give it more digits"
                                .formatted(type, count, title));
            }
        } catch (IOException _) {
            out.printf(
                    "%s could not be asked whether %s fits %s. It will hold each transaction with a larger value until the type has more digits.%n",
                    peer.name(), title, type);
        }
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
