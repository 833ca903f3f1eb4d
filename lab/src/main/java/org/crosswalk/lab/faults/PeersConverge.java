package org.crosswalk.lab.faults;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;

/** Promise 5. Soon after the last fault, the tables and holds are those that the acknowledged entries alone dictate. */
record PeersConverge(long withinMs) implements Checker {
    static final Value UNKNOWN = new Value.Text("a placeholder");

    /** How long after the calm began this peer took its last step. */
    static long tookMs(Logbook logbook, String peer) {
        List<Logbook.Event> events = logbook.streams(peer).getLast().events();
        return events.isEmpty() ? 0 : Math.max(0, events.getLast().atMs() - logbook.calmSinceMs);
    }

    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        Logbook.Look last = logbook.looks(peer).getLast();
        Map<Long, Value> remarks = latestRemarks(logbook);
        Set<List<Value>> rows = new HashSet<>();
        Set<String> held = new HashSet<>();
        for (int distance = 0; distance < Ring.REACH; distance++) {
            Ledger ledger = logbook.ledgerOf(logbook.ring.name(Ring.index(peer) - distance));
            for (Sheet sheet : (distance == Ring.STRICT ? ledger.acceptable : ledger.sheets).values()) {
                rows.add(sheet.row());
                for (long grade : sheet.grades()) {
                    rows.add(sheet.gradeRow(grade, remarks.getOrDefault(grade, Value.NULL)));
                }
            }
            if (distance == Ring.STRICT) {
                ledger.sheets.values().stream()
                        .filter(Sheet::tooHigh)
                        .forEach(sheet -> held.add(Objects.requireNonNull(logbook.acks.get(sheet.entry()))
                                        .transaction() + " check"));
            } else if (distance == Ring.NEXT) {
                Checker.compare("final courses and sittings", sittings(ledger), sittings(last.after()), complain);
            }
        }
        Set<List<Value>> shown = new HashSet<>(last.after().rows("sheet").values());
        shown.addAll(last.after().rows("grade").values());
        Checker.compare("final sheets and grades", rows, shown, complain);
        Checker.compare(
                "final holds",
                held,
                last.held().stream()
                        .map(hold -> hold.transaction() + " " + hold.reason())
                        .collect(toSet()),
                complain);
        Tables streamed = Logbook.replay(logbook.streams(peer).getLast(), _ -> {});
        for (String table : streamed.peer().tables().keySet()) {
            Checker.compare(
                    "final stream of " + table,
                    last.after().rows(table).entrySet(),
                    streamed.rows(table).entrySet(),
                    complain);
        }
        if (tookMs(logbook, peer) > withinMs) {
            complain.accept("it took " + tookMs(logbook, peer) + " ms to converge");
        }
    }

    static Map<Long, Value> latestRemarks(Logbook logbook) {
        Map<Long, Value> remarks = new HashMap<>();
        logbook.acks.values().stream()
                .sorted(Comparator.comparing(Logbook.Ack::stamp))
                .forEach(ack -> {
                    if (ack.entry().deed() instanceof Entry.Remark(long grade)) {
                        remarks.put(grade, new Value.Int(ack.entry().number()));
                    }
                });
        return remarks;
    }

    /** Each course as its id and code, and each sitting as its sheet and its course's code. */
    private static Set<List<Value>> sittings(Ledger ledger) {
        Set<List<Value>> facts = new HashSet<>();
        ledger.courseIds.forEach((code, id) -> facts.add(List.of(new Value.Int(id), new Value.Text(code))));
        Set<String> codes = new HashSet<>();
        ledger.sectionIds.keySet().forEach(section -> codes.add(section.course()));
        for (Sheet sheet : ledger.sheets.values()) {
            facts.add(List.of(new Value.Int(sheet.id()), new Value.Text(sheet.course())));
            codes.add(sheet.course());
        }
        codes.removeAll(ledger.courseIds.keySet());
        codes.forEach(code -> facts.add(List.of(UNKNOWN, new Value.Text(code))));
        return facts;
    }

    private static Set<List<Value>> sittings(Tables tables) {
        Set<List<Value>> facts = new HashSet<>();
        Map<List<Value>, List<Value>> courses = tables.rows("course");
        courses.values()
                .forEach(row -> facts.add(List.of(row.getFirst().isReal() ? row.getFirst() : UNKNOWN, row.getLast())));
        for (List<Value> row : tables.rows("sitting").values()) {
            List<Value> course = courses.getOrDefault(List.of(row.getLast()), List.of(Value.NULL));
            facts.add(List.of(row.getFirst(), course.getLast()));
        }
        return facts;
    }
}
