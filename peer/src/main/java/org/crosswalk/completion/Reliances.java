package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Losses;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;

/** Puts on the board what a piece of work has relied on, but for what this peer has already said of those transactions in turn. */
record Reliances(Board board, Exchange.Parts parts, Sightings tags) {
    private static final int MOST_PARTS = 200;

    void publish(Stamp carrier, Set<Exchange.Reliance> reliances) {
        NavigableMap<Stamp, List<Part>> open = new TreeMap<>();
        Map<Stamp, List<List<Integer>>> stuck = new HashMap<>();
        for (Exchange.Reliance each : reliances) {
            List<List<Integer>> links = stuck.computeIfAbsent(each.on(), this::linksWithClaims);
            open.computeIfAbsent(each.on(), _ -> new ArrayList<>())
                    .add(Part.of(each.row(), each.isRestated(), owed(carrier, each, links), tags));
        }
        open.replaceAll((_, rows) -> rows.size() > MOST_PARTS ? Parts.NONE : Parts.of(rows));
        dropImplied(carrier, open);
        while (!open.isEmpty()) {
            Map.Entry<Stamp, List<Part>> latest = open.pollLastEntry();
            board.add(new Notice.After(carrier, latest.getKey(), self(), latest.getValue()), null);
            dropImplied(latest.getKey(), latest.getValue(), open);
        }
    }

    private int self() {
        return parts.policy().self();
    }

    /** Each as its sender and addressee. */
    private List<List<Integer>> linksWithClaims(Stamp transaction) {
        return board.of(transaction).stream()
                .flatMap(notice -> notice instanceof Claim claim && claim.isOpen()
                        ? Stream.of(List.of(claim.sender, claim.addressee))
                        : Stream.of())
                .distinct()
                .filter(link -> link.stream().allMatch(parts.catalogue()::hasPeer))
                .toList();
    }

    /** The other transaction may show by an excuse, but that does not make up for what its stuck parts owe the carrier. */
    private List<Part.Effect> owed(Stamp carrier, Exchange.Reliance reliance, List<List<Integer>> links) {
        Catalogue catalogue = parts.catalogue();
        return links.stream()
                .flatMap(link -> Losses.owedOver(
                        catalogue.peer(link.getFirst()),
                        catalogue.peer(link.getLast()),
                        reliance.on(),
                        carrier,
                        reliance.row(),
                        parts)
                        .stream())
                .map(lost -> new Part.Effect(lost.fact().column(), lost.root()))
                .distinct()
                .toList();
    }

    private void dropImplied(Stamp carrier, NavigableMap<Stamp, List<Part>> open) {
        for (Notice notice : board.of(carrier)) {
            if (notice instanceof Notice.After after
                    && after.peer() == self()
                    && after.parts().equals(open.get(after.on()))) {
                open.remove(after.on());
                dropImplied(after.on(), after.parts(), open);
            }
        }
    }

    /** Only a notice about the same rows matters to the same readers. */
    private void dropImplied(Stamp first, List<Part> rows, NavigableMap<Stamp, List<Part>> open) {
        for (Deque<Stamp> implied = new ArrayDeque<>(List.of(first)); !implied.isEmpty() && !open.isEmpty(); ) {
            for (Notice notice : board.of(implied.remove())) {
                if (notice instanceof Notice.After after
                        && after.peer() == self()
                        && open.containsKey(after.on())
                        && after.parts().equals(rows)
                        && open.remove(after.on(), rows)) {
                    implied.add(after.on());
                }
            }
        }
    }
}
