package org.crosswalk.exchange;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Names;
import org.crosswalk.value.Value;

/** The deliveries that are being put together for each peer, this one included, with one for each row. */
final class Mail {
    private final Map<String, Map<RowId, Delivery>> peers = new LinkedHashMap<>();

    Delivery to(String peer, RowId row) {
        return peers.computeIfAbsent(peer, _ -> new LinkedHashMap<>()).computeIfAbsent(row, Delivery::new);
    }

    /** Where an entry for this row of a table goes: it is staged if it names a placeholder that may yet be replaced. */
    static RowId address(RowId row, Entry entry) {
        boolean isStaged = Names.isBindable(entry.value());
        for (Value value : row.key()) {
            isStaged |= Names.isBindable(value);
        }
        return isStaged && row.kind() == RowId.Kind.TABLE ? row.as(RowId.Kind.STAGED) : row;
    }

    List<String> peers() {
        return List.copyOf(peers.keySet());
    }

    List<Delivery> take(String peer) {
        Map<RowId, Delivery> taken = peers.remove(peer);
        if (taken == null) {
            return List.of();
        }
        taken.values().forEach(Detours::drop);
        return List.copyOf(taken.values());
    }
}
