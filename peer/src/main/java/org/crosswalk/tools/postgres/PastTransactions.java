package org.crosswalk.tools.postgres;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds in the peer's history which differences of a comparison have to show together, since one transaction has a share in each. */
record PastTransactions(PeerRows peer, Reporter reporter) {
    /** Stands for those that the history no longer has. */
    private static final String UNKNOWN = "";

    /** No two of the results have a transaction or a key in common. */
    List<Changes> join(List<Changes> pieces) throws IOException {
        MutableGraph<Object> shares = GraphBuilder.undirected().build();
        for (Changes piece : pieces) {
            shares.addNode(piece);
            piece.keys().forEach(key -> shares.putEdge(piece, key));
            for (RowChange change : piece.list()) {
                for (RowKey key : change.keys().toList()) {
                    since(change, key).forEach(transaction -> shares.putEdge(piece, transaction));
                }
            }
            reporter.noteMove();
        }
        Map<Object, Changes> firsts = new HashMap<>();
        Map<Changes, List<Changes>> groups = new LinkedHashMap<>();
        for (Changes piece : pieces) {
            if (!firsts.containsKey(piece)) {
                Graphs.reachableNodes(shares, piece).forEach(node -> firsts.put(node, piece));
            }
            groups.computeIfAbsent(firsts.get(piece), _ -> new ArrayList<>()).add(piece);
        }
        return groups.values().stream().map(Changes::inTurn).toList();
    }

    /** The transactions under one of its keys, back to where the peer had what PostgreSQL has. */
    private List<String> since(RowChange change, RowKey key) throws IOException {
        SharedTable shared = change.shared();
        List<Value> known = key.equals(change.oldKey()) ? change.before() : null;
        List<Integer> unmet = new ArrayList<>(change.staysPut() ? change.changedColumns() : shared.all());
        List<String> transactions = new ArrayList<>();
        for (PeerRows.Past past : peer.history(shared, key, true).reversed()) {
            transactions.add(past.transaction());
            unmet.removeIf(i -> agree(shared, i, past.change().before(), known));
            if (unmet.isEmpty()) {
                return transactions;
            }
        }
        transactions.add(UNKNOWN);
        return transactions;
    }

    private static boolean agree(
            SharedTable shared, int column, @Nullable List<Value> ofThePeer, @Nullable List<Value> known) {
        return ofThePeer == null || known == null
                ? ofThePeer == null && known == null
                : Placeholders.mayShowAs(shared, column, ofThePeer.get(column), known.get(column));
    }
}
