package org.crosswalk.completion;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;

/**
 * Cuts what one piece of work has for a neighbour into messages. The neighbour runs its mappings on each as it comes, so nothing new
 * may come before the end of what it could be joined with: a new exam would meet an enrolment that the same transaction deletes, and be
 * sent on.
 *
 * <p>An end that comes without its replacement is dear, and lets the value that it had beaten win meanwhile. So the updated rows
 * of one table come whole, after all other ends and before all other values.
 */
final class Slicing {
    /** A message ends with the row that passes this. */
    private static final int CHARS_PER_MESSAGE = 1 << 20;

    private final int rowsPerMessage;

    /** The ids of the tables whose rows a mapping joins with each other. */
    private final Set<Integer> selfJoined = new HashSet<>();

    Slicing(Catalogue catalogue, int rowsPerMessage) {
        this.rowsPerMessage = rowsPerMessage;
        for (Mapping mapping : catalogue.network().mappings()) {
            Set<String> read = new HashSet<>();
            mapping.body().stream()
                    .map(atom -> atom.table().name())
                    .filter(table -> !read.add(table))
                    .forEach(table -> selfJoined.add(
                            catalogue.relation(mapping.source(), table).id()));
        }
    }

    /** A repair brings whole histories, and needs no order. */
    List<List<Delivery>> cut(List<Delivery> deliveries, boolean isRepair) {
        List<List<Delivery>> messages = partition(deliveries);
        return isRepair || messages.size() <= 1 ? messages : partition(endsFirst(deliveries));
    }

    private List<List<Delivery>> partition(List<Delivery> deliveries) {
        List<List<Delivery>> messages = new ArrayList<>();
        long chars = 0;
        for (int from = 0, to = 1; to <= deliveries.size(); to++) {
            chars += deliveries.get(to - 1).textChars();
            if (to - from == rowsPerMessage || chars >= CHARS_PER_MESSAGE || to == deliveries.size()) {
                messages.add(deliveries.subList(from, to));
                from = to;
                chars = 0;
            }
        }
        return messages;
    }

    private List<Delivery> endsFirst(List<Delivery> deliveries) {
        Multiset<Integer> updated = HashMultiset.create();
        deliveries.stream()
                .filter(each ->
                        isUpdate(each) && !selfJoined.contains(each.row().owner()))
                .forEach(each -> updated.add(each.row().owner()));
        Integer largest = updated.elementSet().stream()
                .max(Comparator.<Integer>comparingInt(updated::count).thenComparing(Comparator.naturalOrder()))
                .orElse(null);
        List<Delivery> ends = new ArrayList<>();
        List<Delivery> whole = new ArrayList<>();
        List<Delivery> values = new ArrayList<>();
        for (Delivery each : deliveries) {
            if (!isUpdate(each)) {
                (each.ends().isEmpty() ? values : ends).add(each);
            } else if (largest != null && each.row().owner() == largest) {
                whole.add(each);
            } else {
                ends.add(each.onlyEnds());
                values.add(each);
            }
        }
        ends.addAll(whole);
        ends.addAll(values);
        return ends;
    }

    private static boolean isUpdate(Delivery delivery) {
        return !delivery.ends().isEmpty() && !delivery.derivations().isEmpty();
    }
}
