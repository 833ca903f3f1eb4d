package org.crosswalk.tools.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.program.InventedIds;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.process.Removals;
import org.crosswalk.model.network.Mapping;

/** Says what a change of definition would do. */
record ChangePreview(Path folder, DefinitionChange change, boolean keepsRows, boolean showsAll, PrintWriter out) {
    private static final int MAX_SHOWN = 10;

    void print() throws InterruptedException {
        print("peers", change.peers(), "moves");
        print("tables", change.tables(), "changes");
        print("mappings", change.mappings(), "changes");
        print("changes the trust of", change.trust());
        if (!change.dangers().isEmpty()) {
            return;
        }
        print("Rows may change in", change.reach());
        print("And, if that holds or frees a transaction or brings a parent, in", change.reachByHolds());
        if (keepsRows) {
            print("What has come so stays as it is", Removals.departures(change));
        } else {
            print(
                    "These lose every row that was entered at them, at all peers",
                    change.peers().removed());
            print("These take back rows or entered values, and need --drop-rows", Removals.of(change));
            print(
                    "With --keep-rows instead, what has come so stays",
                    Removals.canBeKept(change) ? Removals.departures(change) : List.<String>of());
            print(LossCount.of(folder, change));
        }
        print(
                "These invented ids get other placeholders, which orphans their fills and edits",
                InventedIds.renamed(change.before(), change.after()));
        print("These go through their rows first, and answer nobody meanwhile", change.rechecks());
    }

    /** A text that is changed or new may give some of them again, and one that stays beside a removed one may have given them. */
    private void print(LossCount count) {
        Set<String> removed = change.mappings().removed();
        String bound = change.mappings().changed().isEmpty()
                        && change.mappings().added().isEmpty()
                        && Collections.disjoint(
                                hops(change.after().mappings().stream()),
                                hops(change.before().mappings().stream().filter(old -> removed.contains(old.name()))))
                ? ""
                : ", at most";
        print("Rows that would go" + bound, count.rows());
        print("Values that would leave other rows" + bound, count.values());
        print("These could not be asked how many", count.unasked());
    }

    private static Set<List<String>> hops(Stream<Mapping> mappings) {
        return mappings.flatMap(mapping -> mapping.head().stream()
                        .flatMap(head -> mapping.body().stream()
                                .map(atom -> List.of(
                                        mapping.source(),
                                        atom.table().name(),
                                        mapping.target(),
                                        head.table().name()))))
                .collect(Collectors.toSet());
    }

    private void print(String things, DefinitionChange.Difference difference, String changes) {
        print("adds " + things, difference.added());
        print(changes + " " + things, difference.changed());
        print("removes " + things, difference.removed());
    }

    private void print(String what, Collection<String> names) {
        if (!names.isEmpty()) {
            String heading = Character.toUpperCase(what.charAt(0)) + what.substring(1);
            Columns.line(
                    heading + ": "
                            + Columns.some(
                                    names.stream().map(change::title).toList(),
                                    showsAll ? Integer.MAX_VALUE : MAX_SHOWN),
                    out);
        }
    }
}
