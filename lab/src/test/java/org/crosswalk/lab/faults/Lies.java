package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Falsifies a record, to show that a checker can fail. */
final class Lies {
    static final String PEER = "c0";

    private Lies() {}

    /** Adds a falsified last look for as long as the checker reads. */
    static void assertNoticed(Logbook logbook, Checker checker, Consumer<Tables> lie) {
        List<Logbook.Look> looks = logbook.looks(PEER);
        Logbook.Look last = looks.getLast();
        Tables tables = last.after().copy();
        lie.accept(tables);
        looks.add(new Logbook.Look(last.beganMs(), tables, last.held(), tables, last.endedMs()));
        try {
            assertThat(checker.complaints(logbook)).isNotEmpty();
        } finally {
            looks.removeLast();
        }
    }

    static List<Value> first(Tables tables, String table) {
        return tables.rows(table).values().iterator().next();
    }

    static void remove(Tables tables, String table, List<Value> key) {
        tables.apply(List.of(new Step.Change(table(tables, table), key, null)));
    }

    static Table table(Tables tables, String name) {
        return Objects.requireNonNull(tables.peer().tables().get(name));
    }
}
