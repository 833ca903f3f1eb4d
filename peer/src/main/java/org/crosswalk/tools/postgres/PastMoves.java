package org.crosswalk.tools.postgres;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds in the peer's history which key a row has got, where the stream of changes is lost. */
final class PastMoves {
    private static final int TRANSACTIONS_KEPT = 10_000;

    /** @param next where the row has gone; null if it is still there, or deleted */
    private record Stay(
            List<List<Value>> states,
            PeerRows.Past first,
            PeerRows.@Nullable Past end,
            @Nullable RowKey next) {}

    private final PeerRows peer;

    /** By table and transaction, the new key for each old one. */
    private final Cache<List<String>, BiMap<RowKey, RowKey>> moves =
            CacheBuilder.newBuilder().maximumSize(TRANSACTIONS_KEPT).build();

    PastMoves(PeerRows peer) {
        this.peer = peer;
    }

    /** Null unless it lives on under another key. Of the rows that have had its key, it is the last that has had most of its values. */
    @Nullable
    RowKey newKeyOf(SharedTable shared, List<Value> row) throws IOException {
        RowKey key = shared.keyOf(row);
        RowKey found = null;
        long most = -1;
        for (Stay start : stays(shared, key, row)) {
            List<List<Value>> states = new ArrayList<>();
            RowKey now = follow(shared, key, start, states);
            long had = shared.all().stream()
                    .filter(i -> states.stream().anyMatch(state -> state.get(i).equals(row.get(i))))
                    .count();
            if (had >= most) {
                most = had;
                found = now;
            }
        }
        return key.equals(found) ? null : found;
    }

    /** The row as it is now, if its key has had no other since it had just these values, or else none at all. Otherwise null. */
    @Nullable
    List<Value> stillUnderItsKey(SharedTable shared, List<Value> row) throws IOException {
        List<PeerRows.Past> history = peer.history(shared, shared.keyOf(row), true);
        int start = Math.max(
                0,
                Lists.transform(history, past -> row.equals(past.change().after()))
                        .lastIndexOf(true));
        return !history.isEmpty()
                        && history.stream()
                                .skip(start + 1L)
                                .allMatch(past ->
                                        past.change().isUpdate() && !past.isReplacement() && past.movedFrom() == null)
                        && history.get(start).change().after() != null
                        && (history.getFirst().change().before() == null
                                || row.equals(history.get(start).change().after()))
                ? history.getLast().change().after()
                : null;
    }

    /** Whether the history has the end of this row, and does not lead from there to this key. */
    boolean hasEndedElsewhereThan(RowKey key, SharedTable shared, List<Value> row) throws IOException {
        return peer.history(shared, shared.keyOf(row)).stream()
                        .anyMatch(past -> past.change().after() == null)
                && !key.equals(newKeyOf(shared, row));
    }

    /** Gives its key now, or null, and adds the states that it has had. */
    private @Nullable RowKey follow(SharedTable shared, RowKey key, Stay stay, List<List<Value>> states)
            throws IOException {
        states.addAll(stay.states);
        if (stay.end == null) {
            return key;
        }
        if (stay.next != null) {
            for (Stay later : stays(shared, stay.next, List.of())) {
                if (later.first.transaction().equals(stay.end.transaction())
                        && later.first.time().equals(stay.end.time())) {
                    return follow(shared, stay.next, later, states);
                }
            }
        }
        return null;
    }

    /** The rows that have had a key, since it last showed just these values. */
    private List<Stay> stays(SharedTable shared, RowKey key, List<Value> since) throws IOException {
        List<PeerRows.Past> history = peer.history(shared, key, true);
        int start = Math.max(
                0,
                Lists.transform(history, past -> since.equals(past.change().after()))
                        .lastIndexOf(true));
        List<Stay> stays = new ArrayList<>();
        for (PeerRows.Past past : history.subList(start, history.size())) {
            if (!stays.isEmpty() && stays.getLast().end == null) {
                BiMap<RowKey, RowKey> moved = movesBeside(past);
                if (past.change().after() == null
                        || past.isReplacement()
                        || moved.containsKey(key)
                        || moved.containsValue(key)) {
                    Stay open = stays.removeLast();
                    stays.add(new Stay(open.states, open.first, past, moved.get(key)));
                }
            }
            if (past.change().after() instanceof List<Value> state) {
                if (stays.isEmpty() || stays.getLast().end != null) {
                    stays.add(new Stay(new ArrayList<>(), past, null, null));
                }
                stays.getLast().states.add(state);
            }
        }
        return stays;
    }

    private BiMap<RowKey, RowKey> movesBeside(PeerRows.Past entry) throws IOException {
        List<String> name = List.of(entry.change().key().table(), entry.transaction());
        if (moves.getIfPresent(name) instanceof BiMap<RowKey, RowKey> known) {
            return known;
        }
        BiMap<RowKey, RowKey> found = movesIn(peer.historyBeside(entry));
        moves.put(name, found);
        return found;
    }

    /** The history has a key that passes on in one transaction as an update. Its new row is the one that had those values. */
    private static BiMap<RowKey, RowKey> movesIn(List<PeerRows.Past> transaction) {
        Map<RowKey, RowChange> byKey = new HashMap<>();
        ListMultimap<List<Value>, RowKey> byValues = ArrayListMultimap.create();
        for (RowChange change : Lists.transform(transaction, PeerRows.Past::change)) {
            byKey.put(change.key(), change);
            if (change.before() != null) {
                byValues.put(besideTheKey(change.shared(), change.before()), change.key());
            }
        }
        BiMap<RowKey, RowKey> found = HashBiMap.create();
        for (PeerRows.Past past : transaction) {
            BiMap<RowKey, RowKey> chain = HashBiMap.create();
            RowKey to = past.change().key();
            for (RowKey from = past.movedFrom();
                    from != null && !chain.containsKey(from) && !found.containsKey(from); ) {
                chain.put(from, to);
                to = from;
                List<Value> successor = byKey.get(to) instanceof RowChange change ? change.after() : null;
                // A row that has only been updated may have had the same values, unless it has left its key empty.
                if (chain.size() == 1 || successor == null) {
                    chain.forEach(found::forcePut);
                }
                List<RowKey> alike = successor == null
                        ? List.of()
                        : byValues.get(besideTheKey(past.change().shared(), successor));
                from = alike.size() == 1 ? alike.getFirst() : null;
            }
        }
        return found;
    }

    private static List<Value> besideTheKey(SharedTable shared, List<Value> row) {
        return shared.withKey(row, Collections.nCopies(shared.key().size(), Value.NULL));
    }
}
