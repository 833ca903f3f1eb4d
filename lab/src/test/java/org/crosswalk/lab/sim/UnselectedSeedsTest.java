package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two origins commit random transactions, some of several messages. The notes that south is sent are exactly those that a
 * whole transaction has left on a student of Law while the mapping was in force.
 */
class UnselectedSeedsTest {
    private record Student(String note, String faculty) {}

    private static final int TRANSACTIONS = 12;
    private static final int STUDENTS_PER_ORIGIN = 300;

    private final Map<Integer, Student> students = new HashMap<>();
    private final Set<String> selected = new TreeSet<>();
    private int notes;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void whereEachOriginEditsItsOwnRows(long seed) {
        assertThat(play(seed, false, 0)).isEqualTo(selected);
    }

    @Test
    @ExpectedToFail("another origin's edits are sent although the filter does not select them")
    void whereTheyEditEachOthers() {
        assertThat(play(1, true, 0)).isEqualTo(selected);
    }

    @Test
    @ExpectedToFail("a new mapping is run on the whole history of each row")
    void whereTheMappingComesLater() {
        assertThat(play(1, false, TRANSACTIONS / 2)).isEqualTo(selected);
    }

    private Set<String> play(long seed, boolean sharesRows, int mappedFrom) {
        Random random = new Random(seed);
        Wiretap net = new Wiretap(Wiretap.NOBODY, seed);
        for (int turn = 0; turn < TRANSACTIONS; turn++) {
            if (turn == mappedFrom) {
                net.select(Wiretap.LAW);
                noteSelected();
            }
            String origin = turn % 2 == 0 ? "north" : "office";
            Table table = net.table(origin, "student");
            int first = sharesRows ? 0 : turn % 2 * STUDENTS_PER_ORIGIN;
            int size = turn % 3 == 0 ? STUDENTS_PER_ORIGIN : 1 + random.nextInt(20);
            List<Edit> edits = new ArrayList<>();
            for (int id = first; id < first + size; id++) {
                edits.addAll(edit(table, id, random, !sharesRows));
            }
            net.commit(origin, edits.toArray(Edit[]::new));
            if (turn >= mappedFrom) {
                noteSelected();
            }
        }
        assertThat(selected).isNotEmpty();
        return net.sentToSouth;
    }

    private List<Edit> edit(Table table, int id, Random random, boolean mayDelete) {
        Student old = students.get(id);
        if (old != null && mayDelete && random.nextInt(4) == 0) {
            students.remove(id);
            return List.of(delete(table, id));
        }
        String note = old == null || random.nextBoolean() ? "<<" + ++notes + ">>" : old.note();
        String faculty = random.nextBoolean() ? "Law" : "Arts";
        students.put(id, new Student(note, faculty));
        if (old == null) {
            return List.of(insert(table, id, note, faculty));
        }
        Edit move = update(table, id, Wiretap.FACULTY, faculty);
        return note.equals(old.note()) ? List.of(move) : List.of(update(table, id, Wiretap.NOTE, note), move);
    }

    private void noteSelected() {
        students.values().stream()
                .filter(student -> student.faculty().equals("Law"))
                .forEach(student -> selected.add(student.note()));
    }
}
