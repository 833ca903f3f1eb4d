package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The edits of grades that a run sent. If a grade was edited once, and its student enrolled nowhere new, it must change
 * exactly once at each of its registries, and in the same step as all other such grades of its transaction.
 */
final class GradeEdits {
    record Exam(String student, String course) {}

    private static final String NO_STEP = "none";

    private final Map<Integer, Map<Transaction, List<Exam>>> dueAt = new HashMap<>();
    private final Map<Exam, Integer> timesEdited = new HashMap<>();
    private final Set<String> enrolled = new HashSet<>();

    void add(Transaction transaction) {
        Family.Words words = transaction.origin.family().words();
        for (int index = 0; index < transaction.size(); index++) {
            Edit edit = transaction.edits.get(index);
            Map<String, Object> key = Objects.requireNonNull(edit.key() == null ? edit.row() : edit.key());
            if (edit.table().equals(words.enrolment())) {
                enrolled.add(natural(key.get("student"), Rows::number));
            } else if (edit.table().equals(words.exam())
                    && (edit.set() == null || edit.set().containsKey(words.grade()))) {
                Exam exam = new Exam(natural(key.get("student"), Rows::number), natural(key.get("course"), Rows::code));
                timesEdited.merge(exam, 1, Integer::sum);
                expect(transaction, exam, transaction.effects.get(index).reach());
            }
        }
    }

    private void expect(Transaction transaction, Exam exam, Reach reach) {
        for (int place = 0; place < reach.size(); place++) {
            if (!transaction.heldAt.get(reach.campus(place))) {
                dueAt.computeIfAbsent(reach.campus(place), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(transaction, _ -> new ArrayList<>(1))
                        .add(exam);
            }
        }
    }

    private static String natural(@Nullable Object key, IntFunction<String> ofSurrogate) {
        return key instanceof Integer id ? ofSurrogate.apply(id) : String.valueOf(key);
    }

    /** Given the steps that changed each grade at a campus, returns how many transactions could have been split there. */
    long judge(Campus campus, Map<Exam, List<Integer>> history, Consumer<Breach> found) {
        long withSeveral = 0;
        for (var due : dueAt.getOrDefault(campus.index(), Map.of()).entrySet()) {
            String about =
                    campus.name() + ": a transaction of " + due.getKey().origin.name();
            Map<String, Exam> byStep = new TreeMap<>();
            int judged = 0;
            for (Exam exam : due.getValue()) {
                if (timesEdited.getOrDefault(exam, 0) == 1 && !enrolled.contains(exam.student())) {
                    List<Integer> steps = history.getOrDefault(exam, List.of());
                    byStep.put(steps.isEmpty() ? NO_STEP : steps.getFirst().toString(), exam);
                    judged++;
                    if (steps.size() > 1) {
                        found.accept(new Breach(
                                Breach.Kind.REPEATED,
                                about + " edited " + exam + " once, but it changed in the steps " + steps));
                    }
                }
            }
            if (byStep.size() > 1) {
                found.accept(new Breach(Breach.Kind.SPLIT, about + " is split over these steps: " + byStep));
            } else if (byStep.containsKey(NO_STEP)) {
                found.accept(new Breach(Breach.Kind.MISSING, about + " never showed " + byStep.get(NO_STEP)));
            }
            withSeveral += judged > 1 ? 1 : 0;
        }
        return withSeveral;
    }
}
