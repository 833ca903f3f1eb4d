package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Logs that are written by hand, entry by entry, for a network of the peers a, b and c. Every value is an integer. */
final class Logs {
    private static final long MOST_TRIES = 200_000;

    private final Catalogue catalogue;
    private final Reference reference;
    private final List<Transaction> transactions = new ArrayList<>();

    /** {@code trust} has the trust policies of the first peers. */
    Logs(String schema, String mappings, String... trust) {
        this(List.of(schema, schema, schema), mappings, trust);
    }

    Logs(List<String> schemas, String mappings, String... trust) {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings));
        for (int i = 0; i < schemas.size(); i++) {
            String folder = "peers/" + (char) ('a' + i);
            String policy = i < trust.length ? trust[i] : "";
            files.put(folder + "/schema.sql", schemas.get(i));
            files.put(
                    folder + "/peer.toml", "api = 'h:%d'\nlink = 'h:%d'\n[trust]\n%s".formatted(1 + i, 11 + i, policy));
        }
        Network network = NetworkReader.read(files);
        catalogue = new Catalogue(network);
        reference = new Reference(network, new byte[32], MOST_TRIES);
    }

    /** Begins the next transaction, whose clock is its number, counting from 1. */
    Logs at(String origin) {
        transactions.add(new Transaction(new Stamp(transactions.size() + 1L, Ids.of(origin)), new ArrayList<>()));
        return this;
    }

    /** The key is the first column, and {@code cells} are those after it. */
    Logs insert(String table, int key, int... cells) {
        return insertSince(transactions.size(), table, key, cells);
    }

    /** An insert that goes on saying what its origin has said since that transaction. */
    Logs insertSince(int since, String table, int key, int... cells) {
        write(table, key, Entry.of(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp(since)));
        for (int i = 0; i < cells.length; i++) {
            write(table, key, Entry.of(i + 1, Entry.Kind.VALUE, new Value.Int(cells[i]), stamp(since)));
        }
        return this;
    }

    /** Replaces the value that transaction {@code seen} entered in the second column. */
    Logs update(String table, int key, int value, int seen) {
        boolean patch = stamp(seen).origin() != now().origin();
        Stamp reference = patch ? stamp(seen) : now();
        return clear(table, key, seen)
                .write(table, key, new Entry(1, Entry.Kind.VALUE, new Value.Int(value), reference, patch, true));
    }

    /** Writes in the second column of a derived row, and overrides nothing. */
    Logs fill(String table, int key, int value, int seen) {
        return write(table, key, new Entry(1, Entry.Kind.VALUE, new Value.Int(value), stamp(seen), true, false));
    }

    Logs clear(String table, int key, int seen) {
        return write(table, key, Entry.of(1, Entry.Kind.REJECT, Value.NULL, stamp(seen)));
    }

    /** Ends the existence that transaction {@code seen} entered. The marker travels if that was another peer's. */
    Logs delete(String table, int key, int seen) {
        Fact existence = new Fact(Relation.EXISTS, Entry.TRUE, stamp(seen), stamp(seen), 0, 0, 0);
        return write(table, key, Entry.ending(existence, stamp(seen).origin() != now().origin()));
    }

    Logs undo(int undone) {
        for (Transaction.Write write : transactions.get(undone - 1).writes()) {
            Entry marker = Entry.of(write.entries().getFirst().column(), Entry.Kind.UNDO, Value.NULL, stamp(undone));
            transactions.getLast().writes().add(new Transaction.Write(write.row(), List.of(marker)));
        }
        return this;
    }

    /** The rows in order, with {@code ?} for a placeholder. */
    String rows(String peer, String table) {
        return Objects.requireNonNull(meaning(peer).tables().get(table)).values().stream()
                .map(row -> Constraints.text(row).replaceAll("placeholder \\w+", "?"))
                .sorted()
                .collect(Collectors.joining(" "));
    }

    Set<String> held(String peer) {
        return meaning(peer).held();
    }

    private Meaning meaning(String peer) {
        return Objects.requireNonNull(reference.of(transactions.reversed()).get(peer));
    }

    private Logs write(String table, int key, Entry entry) {
        RowId row = RowId.of(catalogue.relation(catalogue.peer(now().origin()), table), List.of(new Value.Int(key)));
        transactions.getLast().writes().add(new Transaction.Write(row, List.of(entry)));
        return this;
    }

    private Stamp stamp(int number) {
        return transactions.get(number - 1).stamp();
    }

    private Stamp now() {
        return transactions.getLast().stamp();
    }
}
