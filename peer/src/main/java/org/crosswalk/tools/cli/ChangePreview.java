package org.crosswalk.tools.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collection;
import org.crosswalk.core.program.InventedIds;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.process.Removals;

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
            print(LossCount.of(folder, change));
        }
        print(
                "These invented ids get other placeholders, which orphans their fills and edits",
                InventedIds.renamed(change.before(), change.after()));
        print("These go through their rows first, and answer nobody meanwhile", change.rechecks());
    }

    /** A text that is changed or new may give some of them again. */
    private void print(LossCount count) {
        String bound = change.mappings().changed().isEmpty()
                        && change.mappings().added().isEmpty()
                ? ""
                : ", at most";
        print("Rows that would go" + bound, count.rows());
        print("Values that would leave other rows" + bound, count.values());
        print("These could not be asked how many", count.unasked());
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
