package org.crosswalk.core.request;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A hash of a request's edits that does not depend on how their JSON was spelled. It is stored, so it must never change. */
final class RequestFingerprint {
    private static final int BYTES = 16;

    private final Map<String, Table> earlier;

    private RequestFingerprint(Map<String, Table> earlier) {
        this.earlier = earlier;
    }

    static HashCode of(List<Edit> edits) {
        return of(edits, Map.of());
    }

    /** As it was while the stored tables were these. */
    static HashCode of(List<Edit> edits, Map<String, Table> earlier) {
        RequestFingerprint then = new RequestFingerprint(earlier);
        Hasher hasher = Hashing.sha256().newHasher();
        edits.forEach(edit -> hasher.putBytes(then.encode(edit).toBytes()));
        byte[] start = new byte[BYTES];
        var _ = hasher.hash().writeBytesTo(start, 0, BYTES);
        return HashCode.fromBytes(start);
    }

    private Encoder encode(Edit edit) {
        Encoder out = new Encoder();
        return switch (edit) {
            case Edit.Insert(var table, var cells) ->
                cells(table, out.octet('i').text(table.name()), cells);
            case Edit.Upsert(var table, var cells) ->
                cells(table, out.octet('p').text(table.name()), cells);
            case Edit.Update(var table, var key, var cells) ->
                cells(table, out.octet('u').text(table.name()).values(fitted(table, key)), cells);
            case Edit.Delete(var table, var key, var isOnlyExpected) ->
                out.octet(isOnlyExpected ? 'o' : 'd').text(table.name()).values(fitted(table, key));
            case Edit.Expect(var table, var key, var cells, var orMerge, var _, var _) ->
                cells == null
                        ? out.octet(orMerge ? 'b' : 'a').text(table.name()).values(fitted(table, key))
                        : cells(
                                table,
                                out.octet(orMerge ? 'm' : 'e')
                                        .text(table.name())
                                        .values(fitted(table, key)),
                                cells);
            case Edit.Undo(var transaction, var table, var key) ->
                out.octet('z')
                        .text(transaction)
                        .text(table == null ? "" : table.name())
                        .values(table == null ? key : fitted(table, key));
            case Edit.Reason _, Edit.Terms _, Edit.Arrival _, Edit.Author _ -> out;
        };
    }

    private Encoder cells(Table table, Encoder out, Map<Integer, Value> cells) {
        return out.list(
                new TreeMap<>(cells).entrySet(),
                cell -> out.number(cell.getKey()).value(fitted(table, cell.getKey(), cell.getValue())));
    }

    private List<Value> fitted(Table table, List<Value> key) {
        return IntStream.range(0, key.size())
                .mapToObj(i -> fitted(table, table.key().get(i), key.get(i)))
                .toList();
    }

    /** A number in a key or an expect is not rounded, but it counts as rounded here, as it does in the hashes that are stored. */
    private Value fitted(Table table, int column, Value value) {
        Table then = earlier.getOrDefault(table.name(), table);
        return (column < then.columns().size() ? then : table)
                .columns()
                .get(column)
                .type()
                .fitOrKeep(value);
    }
}
