package org.crosswalk.lab.week;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Compares every row of an examiner's laptop with its campus's, which {@link Checker} compares with the model. */
record ExaminersCheck(Network network, Bench bench, Report report) {
    /** Returns how many rows it should have: the catalogue, the scale, its courses, their exams, and what those refer to. */
    long check(Examiner examiner) {
        Peer campus = network.peer(examiner.campus().name());
        Family.Words words = examiner.campus().family().words();
        Table courses = table(campus, words.course());
        Table exams = table(campus, words.exam());
        SetMultimap<String, List<Value>> expected = HashMultimap.create();
        rows(campus, Schema.CATALOGUE).forEach(expected.get(Schema.CATALOGUE)::add);
        rows(campus, courses.name())
                .filter(row -> examiner.codes().contains(Values.plain(row.get(courses.position(words.code())))))
                .forEach(expected.get(courses.name())::add);
        for (Table.ForeignKey key : exams.foreignKeys()) {
            joined(rows(campus, exams.name()), key.columns(), expected.get(key.parent()), key.parentColumns())
                    .forEach(expected.get(exams.name())::add);
        }
        for (Table.ForeignKey key : exams.foreignKeys()) {
            joined(rows(campus, key.parent()), key.parentColumns(), expected.get(exams.name()), key.columns())
                    .forEach(expected.get(key.parent())::add);
        }
        if (campus.tables().containsKey(Schema.SCALE)) {
            rows(campus, Schema.SCALE).forEach(expected.get(Schema.SCALE)::add);
        }
        compare(network.peer(examiner.name()), expected);
        return expected.size();
    }

    private void compare(Peer laptop, SetMultimap<String, List<Value>> expected) {
        for (String table : laptop.tables().keySet()) {
            Set<List<Value>> shown = rows(laptop, table).collect(Collectors.toSet());
            Sets.symmetricDifference(shown, expected.get(table))
                    .forEach(row -> report.fault("%s.%s %s is %s"
                            .formatted(laptop.name(), table, row, shown.contains(row) ? "unexpected" : "missing")));
        }
        bench.engine(laptop.name())
                .held(null, Integer.MAX_VALUE)
                .forEach(hold -> report.fault(laptop.name() + " holds " + hold));
    }

    private static Stream<List<Value>> joined(
            Stream<List<Value>> rows, List<Integer> columns, Set<List<Value>> others, List<Integer> theirColumns) {
        Set<List<Value>> wanted =
                others.stream().map(other -> cells(other, theirColumns)).collect(Collectors.toSet());
        return rows.filter(row -> wanted.contains(cells(row, columns)));
    }

    private static List<Value> cells(List<Value> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    private Stream<List<Value>> rows(Peer peer, String table) {
        return bench.engine(peer.name()).rows(table(peer, table), null, Integer.MAX_VALUE).stream()
                .map(change -> requireNonNull(change.row()));
    }

    private static Table table(Peer peer, String name) {
        return requireNonNull(peer.tables().get(name));
    }
}
