package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The deliveries that one piece of work makes, by the id of their peer. */
final class Mail {
    private final Map<Integer, Map<RowId, Delivery>> byPeer = new LinkedHashMap<>(4);
    private @Nullable Delivery last;
    private int lastPeer;

    Delivery to(int peer, RowId row) {
        Delivery delivery = last;
        if (delivery == null || lastPeer != peer || !delivery.row.equals(row)) {
            delivery = byPeer.computeIfAbsent(peer, _ -> new LinkedHashMap<>()).computeIfAbsent(row, Delivery::new);
            last = delivery;
            lastPeer = peer;
        }
        return delivery;
    }

    List<Delivery> take(int peer) {
        last = null;
        Map<RowId, Delivery> deliveries = byPeer.remove(peer);
        return deliveries == null ? List.of() : new ArrayList<>(deliveries.values());
    }

    Map<Integer, List<Delivery>> takeAll() {
        Map<Integer, List<Delivery>> all = new LinkedHashMap<>(4);
        for (Map.Entry<Integer, Map<RowId, Delivery>> peer : byPeer.entrySet()) {
            all.put(peer.getKey(), new ArrayList<>(peer.getValue().values()));
        }
        byPeer.clear();
        last = null;
        return all;
    }
}
