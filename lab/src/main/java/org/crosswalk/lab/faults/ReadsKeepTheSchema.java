package org.crosswalk.lab.faults;

import java.util.function.Consumer;
import org.crosswalk.lab.sim.Constraints;

/** Promise 3. Every answer to a query, and the tables after every step, satisfy every rule of the schema. */
record ReadsKeepTheSchema() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        logbook.forEachView(
                peer,
                view -> Constraints.broken(view.tables())
                        .forEach(rule -> complain.accept("at " + view.atMs() + " ms, " + rule)));
    }
}
