package org.crosswalk.completion;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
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
        return Lists.partition(
                isRepair || deliveries.size() <= rowsPerMessage ? deliveries : endsFirst(deliveries), rowsPerMessage);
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
