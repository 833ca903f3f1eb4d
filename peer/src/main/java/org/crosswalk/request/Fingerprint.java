package org.crosswalk.request;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.protocol.Edit;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** A hash of a request's edits that does not depend on how their JSON was spelled. It is stored, so it must never change. */
final class Fingerprint {
    private static final int BYTES = 16;

    private Fingerprint() {}

    static HashCode of(List<Edit> edits) {
        Hasher hasher = Hashing.sha256().newHasher();
        edits.forEach(edit -> hasher.putBytes(encode(edit).toBytes()));
        byte[] start = new byte[BYTES];
        var _ = hasher.hash().writeBytesTo(start, 0, BYTES);
        return HashCode.fromBytes(start);
    }

    private static Encoder encode(Edit edit) {
        Encoder out = new Encoder();
        return switch (edit) {
            case Edit.Insert(var table, var cells) -> cells(out.octet('i').text(table.name()), cells);
            case Edit.Upsert(var table, var cells) -> cells(out.octet('p').text(table.name()), cells);
            case Edit.Update(var table, var key, var cells) ->
                cells(out.octet('u').text(table.name()).values(key), cells);
            case Edit.Delete(var table, var key) ->
                out.octet('d').text(table.name()).values(key);
            case Edit.Expect(var table, var key, var cells) ->
                cells == null
                        ? out.octet('a').text(table.name()).values(key)
                        : cells(out.octet('e').text(table.name()).values(key), cells);
            case Edit.Undo(var transaction, var table, var key) ->
                out.octet('z')
                        .text(transaction)
                        .text(table == null ? "" : table.name())
                        .values(key);
        };
    }

    private static Encoder cells(Encoder out, Map<Integer, Value> cells) {
        return out.list(
                new TreeMap<>(cells).entrySet(),
                cell -> out.number(cell.getKey()).value(cell.getValue()));
    }
}
