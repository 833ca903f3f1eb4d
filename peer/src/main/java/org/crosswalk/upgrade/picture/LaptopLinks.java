package org.crosswalk.upgrade.picture;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.core.boundary.Engine;

/**
 * Keeps a campus's laptops from its core until its repair is done. Each then makes a repair of its own, which takes back what has stood in
 * for it. One that has had no hello sends only hellos, of which the last counts.
 */
final class LaptopLinks {
    private final Set<String> keptOut;
    private final Map<String, Long> connections = new TreeMap<>();
    private final Map<String, byte[]> hellos = new HashMap<>();

    LaptopLinks(Collection<String> laptops) {
        keptOut = new HashSet<>(laptops);
    }

    boolean keepsOut(String neighbour) {
        return keptOut.contains(neighbour);
    }

    void connected(String laptop, long connection) {
        connections.put(laptop, connection);
        hellos.remove(laptop);
    }

    void disconnected(String laptop, long connection) {
        connections.remove(laptop, connection);
    }

    void receive(String laptop, long connection, byte[] hello) {
        if (Long.valueOf(connection).equals(connections.get(laptop))) {
            hellos.put(laptop, hello);
        }
    }

    void letIn(Engine core) {
        connections.forEach((laptop, connection) -> {
            core.connected(laptop, connection);
            if (hellos.remove(laptop) instanceof byte[] hello) {
                core.receive(laptop, connection, hello);
            }
        });
        connections.clear();
        keptOut.clear();
    }
}
