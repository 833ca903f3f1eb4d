package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What the acknowledged transactions of a run wrote, by cell and by the campuses that should hear of it. */
final class Writes {
    record Write(Transaction transaction, Cell cell, String value, boolean inserts) {
        String id() {
            return answer(transaction).transaction();
        }

        @Override
        public String toString() {
            return value + " by " + id();
        }
    }

    private final Map<Cell, List<Write>> byCell = new HashMap<>();
    private final Map<String, List<Write>> byStudent = new HashMap<>();
    private final Map<Integer, Map<Transaction, List<Write>>> dueAt = new HashMap<>();

    Writes(List<Transaction> sent) {
        sent.stream()
                .filter(transaction -> transaction.answer != null)
                .sorted(Comparator.comparing(transaction -> answer(transaction).stamp()))
                .forEach(this::add);
    }

    static Transaction.Answer answer(Transaction transaction) {
        return Objects.requireNonNull(transaction.answer);
    }

    private void add(Transaction transaction) {
        for (int index = 0; index < transaction.size(); index++) {
            Edit edit = transaction.edits.get(index);
            Cell.Setting setting = Cell.setBy(edit, transaction.origin.family());
            Cell cell = setting.cell();
            Write write =
                    new Write(transaction, cell, setting.value(), edit.op().equals("insert"));
            byCell.computeIfAbsent(cell, _ -> new ArrayList<>(1)).add(write);
            byStudent.computeIfAbsent(cell.student(), _ -> new ArrayList<>(1)).add(write);
            Reach reach = transaction.effects.get(index).reach();
            for (int place = 0; place < reach.size(); place++) {
                dueAt.computeIfAbsent(reach.campus(place), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(transaction, _ -> new ArrayList<>(1))
                        .add(write);
            }
        }
    }

    /** In the order of their stamps, like all lists here. */
    List<Write> of(Cell cell) {
        return byCell.getOrDefault(cell, List.of());
    }

    /** This write, and those that beat it. */
    List<Write> from(Write write) {
        List<Write> all = of(write.cell());
        return all.subList(all.indexOf(write), all.size());
    }

    List<Write> about(String student) {
        return byStudent.getOrDefault(student, List.of());
    }

    List<Write> enrolments(String student) {
        return about(student).stream()
                .filter(write -> write.cell().topic() == Cell.Topic.ENROLMENT)
                .toList();
    }

    Map<Transaction, List<Write>> dueAt(Campus campus) {
        return dueAt.getOrDefault(campus.index(), Map.of());
    }
}
