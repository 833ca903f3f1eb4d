package org.crosswalk.host.process;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;

/** An INTEGER may become a DECIMAL with fewer digits, or a REAL, so only the rows can tell whether that is a widening. */
public final class Misfits {
    private static final int BITS_OF_A_REAL = 53;

    private Misfits() {}

    /** Fails with a message for the user if a peer shows a value that its new type cannot hold. */
    public static void requireNone(Path folder, DefinitionChange change, Consumer<String> warnings) {
        for (String name : change.staying()) {
            Peer peer = change.before().peer(name);
            for (Table old : peer.tables().values()) {
                Table table = change.after().peer(name).tables().getOrDefault(old.name(), old);
                for (int column = 0; column < old.columns().size(); column++) {
                    Table.Column was = old.columns().get(column);
                    Type type = table.columns().get(column).type();
                    if (was.type().kind() != type.kind() && limitOf(type).bitLength() < Long.SIZE) {
                        ask(folder, peer, old.title(), was.name(), type, warnings);
                    }
                }
            }
        }
    }

    private static void ask(Path folder, Peer peer, String table, String column, Type type, Consumer<String> warnings) {
        String title = String.join(".", peer.name(), table, column);
        String query = "SELECT count(*) FROM %1$s WHERE %2$s >= %3$s OR %2$s <= -%3$s"
                .formatted(quoted(table), quoted(column), limitOf(type));
        try {
            long count = PeerClient.reach(folder, peer)
                    .query(List.of(query))
                    .findValue("rows")
                    .get(0)
                    .get(0)
                    .asLong();
            if (count > 0) {
                throw new IllegalArgumentException(
                        "nothing was changed, since %s is too small for %d of the values in %s. Give it a type with more digits"
                                .formatted(type, count, title));
            }
        } catch (IOException _) {
            warnings.accept("%s could not be asked whether %s fits %s. It will %s."
                    .formatted(
                            peer.name(),
                            title,
                            type,
                            type.kind() == Type.Kind.REAL
                                    ? "round a value of over 15 digits"
                                    : "hold each transaction with a larger value until the type has more digits"));
        }
    }

    /** The least integer that it does not keep. */
    private static BigInteger limitOf(Type type) {
        return type.kind() == Type.Kind.REAL
                ? BigInteger.TWO.pow(BITS_OF_A_REAL).add(BigInteger.ONE)
                : BigInteger.TEN.pow(type.size() == 0 ? Type.MAX_DIGITS : type.size() - type.scale());
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
