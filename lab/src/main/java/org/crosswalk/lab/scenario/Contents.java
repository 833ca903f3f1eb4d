package org.crosswalk.lab.scenario;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.value.Values;

/** All rows and holds of a network, each as a line of text, which is the same in every release. */
record Contents(SortedSet<String> lines) {
    Contents() {
        this(new TreeSet<>());
    }

    static Contents of(EngineBackend backend) {
        Contents contents = new Contents();
        for (Host host : backend.cluster().hosts()) {
            if (host.isUp()) {
                for (String table : host.tables().peer().tables().keySet()) {
                    host.tables()
                            .rows(table)
                            .values()
                            .forEach(row -> contents.addRow(
                                    host.name(),
                                    table,
                                    row.stream().map(Values::text).toList()));
                }
                backend.held(host.name()).forEach(hold -> contents.addHold(host.name(), hold.transaction()));
            }
        }
        return contents;
    }

    void addRow(String peer, String table, List<?> cells) {
        lines.add(peer + "." + table + cells);
    }

    void addHold(String peer, String transaction) {
        lines.add(peer + " holds " + transaction);
    }

    List<String> without(Contents other) {
        return List.copyOf(Sets.difference(lines, other.lines));
    }

    /** Leaves out the names of placeholders. */
    List<String> nameless() {
        return lines.stream()
                .map(line -> line.replaceAll("placeholder \\p{XDigit}+", "?"))
                .sorted()
                .toList();
    }

    /** Leaves out the clocks of held transactions too, so that two playings compare. */
    List<String> timeless() {
        return nameless().stream()
                .map(line -> line.replaceAll("( holds \\w+):\\d+$", "$1"))
                .sorted()
                .toList();
    }
}
