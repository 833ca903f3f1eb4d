package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Enters each campus's own rows. The mappings derive all the others. */
final class Loader {
    final LongAdder enteredRows = new LongAdder();

    private final Registers registers;
    private final Peers peers;
    private final int editsInATransaction;

    Loader(Registers registers, Peers peers, int editsInATransaction) {
        this.registers = registers;
        this.peers = peers;
        this.editsInATransaction = editsInATransaction;
    }

    /** Every grade scale is in place before the first letter can arrive. It tells of each campus that has entered all its rows. */
    void load(Consumer<Campus> done) throws IOException, InterruptedException {
        Parallel first = new Parallel();
        Parallel second = new Parallel();
        for (Campus campus : registers.consortium.campuses()) {
            Rows rows = new Rows(registers, campus);
            List<Edit> courses = courses(rows);
            if (!courses.isEmpty()) {
                first.add(() -> commit(campus, "courses", courses));
            }
            second.add(() -> {
                students(rows);
                done.accept(campus);
            });
        }
        first.run(registers.consortium.size());
        second.run(registers.consortium.size());
    }

    static List<Edit> courses(Rows rows) {
        List<Edit> edits = new ArrayList<>();
        for (int course = 0; !rows.campus().isCopy() && course < Registers.COURSES; course++) {
            int id = Registers.courseId(rows.campus(), course);
            edits.add(Edit.insert(rows.words().course(), rows.course(id)));
            for (int term = 0; rows.has(SECTIONS) && term < Registers.TERMS; term++) {
                edits.add(Edit.insert(Schema.SECTION, rows.section(id * Registers.TERMS + term)));
            }
        }
        for (int band = 0; rows.has(SCALE_TABLE) && band < Scale.BANDS; band++) {
            edits.add(Edit.insert(Schema.SCALE, rows.scale(band)));
        }
        for (int index = 0; rows.campus().index() == Consortium.LARGEST && index < Registers.PROGRAMMES; index++) {
            edits.add(Edit.insert(Schema.CATALOGUE, rows.programme(index)));
        }
        return edits;
    }

    static List<Edit> edits(Rows rows, Student student) {
        List<Edit> edits = new ArrayList<>(List.of(Edit.insert(rows.words().student(), rows.student(student))));
        for (int place = 0; place < student.route.size(); place++) {
            edits.add(Edit.insert(rows.words().enrolment(), rows.enrolment(student, place)));
        }
        for (Grade grade : student.liveGrades()) {
            edits.add(Edit.insert(rows.words().exam(), rows.exam(student, grade)));
        }
        return edits;
    }

    private void students(Rows rows) throws IOException, InterruptedException {
        List<Student> students = registers.own(rows.campus());
        List<Edit> edits = new ArrayList<>();
        for (Student student : students) {
            edits.addAll(edits(rows, student));
            if (edits.size() >= editsInATransaction || student.id == students.getLast().id) {
                commit(rows.campus(), "students-to-" + student.id, edits);
                edits.clear();
            }
        }
    }

    private void commit(Campus campus, String what, List<Edit> edits) throws IOException, InterruptedException {
        Parallel.await(peers.commits(campus).post(Commits.body("load-" + what, edits), null));
        enteredRows.add(edits.size());
    }
}
