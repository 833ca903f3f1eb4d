package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The edits that took longest to show everywhere. A transaction is named once, since its edits are late together. */
final class SlowestEdits {
    /** An edit, with the registry that showed it last. */
    record Slow(String transaction, Kind kind, int origin, int last, long dueNanos, long answeredNanos, long endNanos) {
        long nanos() {
            return endNanos - dueNanos;
        }
    }

    private static final int NAMED = 5;

    private final List<Slow> slowest = new ArrayList<>();

    /** Takes the slowest edit of a transaction. */
    void note(Slow edit) {
        slowest.add(edit);
        slowest.sort(Comparator.comparingLong(Slow::nanos).reversed());
        if (slowest.size() > NAMED) {
            slowest.removeLast();
        }
    }

    /** The very slowest comes first. */
    List<Slow> all() {
        return List.copyOf(slowest);
    }

    void report(Consortium consortium, Meter meter, Report report) {
        for (Slow edit : all()) {
            report.figure(
                    "  a slow edit, %s s".formatted(Report.decimal(edit.nanos() / 1e9)),
                    "%s, %s from %s, due at second %s, answered after %s s, last at %s"
                            .formatted(
                                    edit.kind().label,
                                    edit.transaction(),
                                    consortium.campus(edit.origin()).name(),
                                    Report.tenths(meter.secondOf(edit.dueNanos())),
                                    Report.decimal((edit.answeredNanos() - edit.dueNanos()) / 1e9),
                                    consortium.campus(edit.last()).name()));
        }
    }
}
