package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;

/** What the placeholders in keys are named by, in a form that two definitions can be compared in. */
public final class Namings {
    /** By {@code peer.table.column}. */
    private final SetMultimap<String, Object> ofColumn = HashMultimap.create();

    /** Of the whole network, since an id is named otherwise on a cycle, and any mapping may close one. */
    public Namings(Network network) {
        Catalogue catalogue = new Catalogue(network);
        Drafts drafts = catalogue.drafts();
        Echoes echoes = new Echoes(drafts.flows, drafts.inventedKeys);
        for (Mapping mapping : network.mappings()) {
            Body body = Body.of(mapping, catalogue);
            Heads.of(mapping, body, catalogue, echoes).stream()
                    .filter(head -> drafts.flows.fires(body, head))
                    .forEach(head -> add(head, body));
        }
    }

    private void add(Head head, Body body) {
        Relation target = head.relation();
        for (int i = 0; i < head.key().size(); i++) {
            if (!(head.key().get(i) instanceof Term.Computed)) {
                ofColumn.put(
                        target.name(target.table().key().get(i)),
                        naming(head.key().get(i), body));
            }
        }
    }

    /** The columns that lose one naming and gain another. If one only goes or comes, so do its rows. */
    public SortedSet<String> replacedIn(Namings later) {
        return ofColumn.keySet().stream()
                .filter(column -> !Sets.difference(ofColumn.get(column), later.ofColumn.get(column))
                                .isEmpty()
                        && !Sets.difference(later.ofColumn.get(column), ofColumn.get(column))
                                .isEmpty())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Slots are numbered as they appear, so it goes by the columns that they read. */
    private static Object naming(Term term, Body body) {
        return switch (term) {
            case Term.Invented(Names.Sort sort, long role, List<Term> arguments)
            when sort != Names.Sort.NAMED ->
                List.of(
                        role,
                        arguments.stream()
                                .map(argument -> naming(argument, body))
                                .toList());
            // Its arguments are values of the row itself, which name it wherever they come from.
            case Term.Invented named -> named.role();
            case Term.Rooted rooted -> List.of(rooted.role(), rooted.family());
            case Term.Computed computed ->
                computed.slots().stream().map(slot -> firstColumn(slot, body)).toList();
        };
    }

    /** The first by name, so that the order of the atoms does not matter. */
    private static String firstColumn(int slot, Body body) {
        return body.atoms().stream()
                .filter(atom -> atom.columnOf(slot) >= 0)
                .map(atom -> atom.relation().name(atom.columnOf(slot)))
                .min(String::compareTo)
                .orElse("");
    }
}
