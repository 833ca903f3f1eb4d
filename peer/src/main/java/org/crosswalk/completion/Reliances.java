package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;

/** Puts on the board what a piece of work has relied on, but for what this peer has already said of those transactions in turn. */
record Reliances(Board board, int self, Sightings tags) {
    private static final int MOST_PARTS = 200;

    void publish(Stamp carrier, Set<Exchange.Reliance> reliances) {
        NavigableMap<Stamp, List<Part>> open = new TreeMap<>();
        for (Exchange.Reliance each : reliances) {
            open.computeIfAbsent(each.on(), _ -> new ArrayList<>())
                    .add(Part.of(each.row(), each.isRestated(), List.of(), tags));
        }
        open.replaceAll((_, parts) -> parts.size() > MOST_PARTS ? Parts.NONE : Parts.of(parts));
        dropImplied(carrier, open);
        while (!open.isEmpty()) {
            Map.Entry<Stamp, List<Part>> latest = open.pollLastEntry();
            board.add(new Notice.After(carrier, latest.getKey(), self, latest.getValue()), null);
            dropImplied(latest.getKey(), latest.getValue(), open);
        }
    }

    private void dropImplied(Stamp carrier, NavigableMap<Stamp, List<Part>> open) {
        for (Notice notice : board.of(carrier)) {
            if (notice instanceof Notice.After after
                    && after.peer() == self
                    && after.parts().equals(open.get(after.on()))) {
                open.remove(after.on());
                dropImplied(after.on(), after.parts(), open);
            }
        }
    }

    /** Only a notice about the same rows matters to the same readers. */
    private void dropImplied(Stamp first, List<Part> parts, NavigableMap<Stamp, List<Part>> open) {
        for (Deque<Stamp> implied = new ArrayDeque<>(List.of(first)); !implied.isEmpty() && !open.isEmpty(); ) {
            for (Notice notice : board.of(implied.remove())) {
                if (notice instanceof Notice.After after
                        && after.peer() == self
                        && open.containsKey(after.on())
                        && after.parts().equals(parts)
                        && open.remove(after.on(), parts)) {
                    implied.add(after.on());
                }
            }
        }
    }
}
