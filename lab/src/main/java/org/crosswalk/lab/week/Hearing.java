package org.crosswalk.lab.week;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.crosswalk.lab.week.Timeline.Change;
import org.crosswalk.lab.week.Timeline.Look;
import org.crosswalk.lab.week.Writes.Write;
import org.jspecify.annotations.Nullable;

/**
 * Holds what one peer showed against what was written. A cell may change only to a later write's value, in a step that
 * names that write's transaction. The first step to show one of a transaction's writes must show each of them, or one that
 * beats it. The rows of a student who enrols during the run need several transactions, and may come with the last.
 */
final class Hearing {
    private static final int NEVER = Integer.MAX_VALUE;

    /** The transactions that rightly were never named here: they had nothing left to show, or came in a gap. */
    final Set<String> rightlyUnnamed = new HashSet<>();

    /** How many transactions could have been split here. */
    long withSeveralWrites;

    private final Campus campus;
    private final Timeline timeline;
    private final Writes writes;
    private final Consumer<Breach> found;
    private final Map<Transaction, List<Write>> due;

    /** The first step in which a cell took the value of a write of this transaction. */
    private final Map<Transaction, Integer> firstWrite = new HashMap<>();

    Hearing(Campus campus, Timeline timeline, Writes writes, Consumer<Breach> found) {
        this.campus = campus;
        this.timeline = timeline;
        this.writes = writes;
        this.found = found;
        due = writes.dueAt(campus);
    }

    void judge() {
        timeline.cells().stream().filter(this::isJudged).forEach(this::judgeChanges);
        due.forEach(this::judgeDelivery);
        Map<Campus, List<Transaction>> byOrigin =
                due.keySet().stream().collect(Collectors.groupingBy(transaction -> transaction.origin));
        byOrigin.values().forEach(this::judgeTurns);
    }

    /** Of one origin's transactions, each shows or is held before a later one shows, and at the origin once it is answered. */
    private void judgeTurns(List<Transaction> inOrder) {
        Transaction soonestLater = null;
        for (Transaction transaction : inOrder.reversed()) {
            if (firstWrite.containsKey(transaction)) {
                judgeTurn(transaction, soonestLater);
            }
            if (soonestLater == null || shown(transaction) < shown(soonestLater)) {
                soonestLater = transaction;
            }
        }
    }

    private void judgeTurn(Transaction transaction, @Nullable Transaction later) {
        int shown = shown(transaction);
        for (Look look : timeline.looks) {
            boolean isAnswered = transaction.origin.equals(campus) && transaction.answeredNanos < look.nanos();
            boolean isPassed = later != null && shown(later) <= look.first();
            if (shown <= look.last() || !(isAnswered || isPassed) || look.held().contains(id(transaction))) {
                continue;
            }
            Optional<Write> lacking = due.getOrDefault(transaction, List.of()).stream()
                    .filter(write -> write.cell().topic().isFollowed())
                    .filter(write -> isAnswered
                            || writes.enrolments(write.cell().student()).isEmpty())
                    .filter(write -> !shows(write, look.last()) && shows(write, shown))
                    .findFirst();
            if (lacking.isPresent()) {
                report(
                        isAnswered ? Breach.Kind.OWN_EDIT_LATE : Breach.Kind.OVERTAKEN,
                        "a read at step %d neither shows nor lists %s, after %s"
                                .formatted(
                                        look.last(),
                                        describe(transaction),
                                        later != null && isPassed ? describe(later) : "its answer"),
                        lacking.get().cell());
                return;
            }
        }
    }

    /** An exam whose delete is held keeps its old faculty, and no later change of faculty touches it. */
    private boolean isJudged(Cell cell) {
        return cell.topic() != Cell.Topic.FACULTY
                || writes.of(new Cell(Cell.Topic.GRADE, cell.student(), cell.rest())).stream()
                        .noneMatch(write -> write.value().equals(Cell.ABSENT));
    }

    private void judgeChanges(Cell cell) {
        List<Write> later = writes.of(cell.original());
        List<Change> changes = timeline.changes(cell);
        for (Change change : changes) {
            int step = change.step();
            if (comesOrGoesWithAnExam(cell, change)) {
                continue;
            }
            List<Write> fitting = later.stream()
                    .filter(write -> write.value().equals(change.value()))
                    .toList();
            Write cause = fitting.stream()
                    .filter(write -> names(step, write))
                    .findFirst()
                    .orElse(null);
            if (cause == null) {
                if (step == 0 || (change.equals(changes.getFirst()) && bringsStudent(step, cell.student()))) {
                    continue;
                } else if (fitting.isEmpty()) {
                    report(Breach.Kind.WENT_BACK, "step " + step + " shows no later write", cell);
                    continue;
                }
                cause = fitting.getFirst();
                if (!timeline.isGap(step)) {
                    report(Breach.Kind.UNNAMED, "step " + step + " shows " + describe(cause.transaction()), cell);
                }
            }
            boolean isCertain = fitting.size() == 1 || names(step, cause);
            if (isCertain && due.getOrDefault(cause.transaction(), List.of()).contains(cause)) {
                firstWrite.merge(cause.transaction(), step, Math::min);
            }
            later = later.subList(later.indexOf(cause) + 1, later.size());
        }
    }

    /** A faculty may travel on exams, so only a change from one faculty to another needs a write of its own. */
    private boolean comesOrGoesWithAnExam(Cell cell, Change change) {
        return cell.topic() == Cell.Topic.FACULTY
                && (change.value().equals(Cell.ABSENT)
                        || timeline.valueAt(cell, change.step() - 1).equals(Cell.ABSENT));
    }

    private boolean bringsStudent(int step, String student) {
        return !writes.enrolments(student).isEmpty()
                && (timeline.isGap(step) || writes.about(student).stream().anyMatch(write -> names(step, write)));
    }

    private void judgeDelivery(Transaction transaction, List<Write> all) {
        if (shown(transaction) == NEVER) {
            judgeUnnamed(transaction, all);
            return;
        }
        int named = firstNamed(transaction);
        if (named == NEVER && timeline.isGap(shown(transaction))) {
            rightlyUnnamed.add(id(transaction));
        }
        List<Write> followed =
                all.stream().filter(write -> write.cell().topic().isFollowed()).toList();
        withSeveralWrites += followed.size() > 1 ? 1 : 0;
        Integer begun = firstWrite.get(transaction);
        if (begun == null || (requireWhole(followed, begun, Breach.Kind.SPLIT) && named < begun)) {
            requireWhole(followed, named, Breach.Kind.NAMED_EARLY);
        }
    }

    private boolean requireWhole(List<Write> followed, int step, Breach.Kind otherwise) {
        List<Write> lacking = followed.stream()
                .filter(write -> !shows(write, Math.max(step, enrolledBefore(write))))
                .toList();
        if (!lacking.isEmpty()) {
            Write first = lacking.getFirst();
            report(
                    otherwise,
                    "step %d lacks %d of %d writes of %s"
                            .formatted(step, lacking.size(), followed.size(), describe(first.transaction())),
                    first.cell());
        }
        return lacking.isEmpty();
    }

    /** No step need name a transaction that changes nothing, because others undo it, or it them, before either shows. */
    private void judgeUnnamed(Transaction transaction, List<Write> all) {
        boolean mayBeInGap = timeline.hasGapAfter(transaction.dueNanos);
        for (Write write : all) {
            List<Write> beating = writes.from(write).stream().skip(1).toList();
            boolean isMoot = (write.inserts() && !wasNeverGone(write))
                    ? beating.stream().anyMatch(other -> other.value().equals(Cell.ABSENT))
                    : !beating.isEmpty();
            boolean isThere = write.cell().topic().isFollowed()
                    ? shows(write, NEVER) && (mayBeInGap || undoesAnother(write) || cameWithLaterExams(write))
                    : mayBeInGap;
            if (!isMoot && !isThere) {
                if (!transaction.heldAt.get(campus.index())) {
                    report(Breach.Kind.MISSING, describe(transaction), write.cell());
                }
                return;
            }
        }
        rightlyUnnamed.add(id(transaction));
    }

    /** The row showed before, and the delete that this insert follows never did. */
    private boolean wasNeverGone(Write insert) {
        List<Change> changes = timeline.changes(insert.cell());
        if (changes.isEmpty()
                || changes.stream().anyMatch(change -> change.value().equals(Cell.ABSENT))) {
            return false;
        }
        Change first = changes.getFirst();
        List<Write> all = writes.of(insert.cell());
        List<Write> earlier = all.subList(0, all.indexOf(insert));
        return !earlier.isEmpty()
                && (first.step() == 0
                        || earlier.stream().anyMatch(write -> names(first.step(), write))
                        || (couldBeOlderRow(first.value(), earlier) && cameWithEarlier(first.step(), insert)));
    }

    /** The value of a row from before the run is not known here. */
    private static boolean couldBeOlderRow(String value, List<Write> earlier) {
        return !earlier.getFirst().inserts()
                || earlier.stream().anyMatch(write -> write.value().equals(value));
    }

    /** The step brings the student's rows by a transaction that is older than this write. */
    private boolean cameWithEarlier(int step, Write write) {
        String student = write.cell().student();
        return bringsStudent(step, student)
                && writes.about(student).stream()
                        .takeWhile(other -> other.transaction() != write.transaction())
                        .anyMatch(other -> names(step, other));
    }

    /** It restores what an earlier write had changed, or deletes a row that an enrolment was about to bring. */
    private boolean undoesAnother(Write write) {
        List<String> last = valuesAt(write.cell(), NEVER);
        boolean isRestoring =
                writes.of(write.cell()).indexOf(write) > 0 && last.stream().allMatch(write.value()::equals);
        return isRestoring
                || (write.value().equals(Cell.ABSENT)
                        && timeline.changes(write.cell()).isEmpty());
    }

    /** A faculty that was on each of the student's exams here from the first, since all were entered after it. */
    private boolean cameWithLaterExams(Write write) {
        Collection<Cell> copies = timeline.copies(write.cell());
        List<Write> about = writes.about(write.cell().student());
        List<Write> later = about.subList(about.indexOf(write), about.size());
        return write.cell().topic() == Cell.Topic.FACULTY
                && !copies.isEmpty()
                && copies.stream().allMatch(copy -> {
                    List<Write> ofExam = writes.of(new Cell(Cell.Topic.GRADE, copy.student(), copy.rest()));
                    return !ofExam.isEmpty()
                            && ofExam.getFirst().inserts()
                            && later.contains(ofExam.getFirst())
                            && timeline.changes(copy).getFirst().value().equals(write.value());
                });
    }

    private int shown(Transaction transaction) {
        return firstWrite.getOrDefault(transaction, firstNamed(transaction));
    }

    private int firstNamed(Transaction transaction) {
        List<Integer> steps = timeline.naming(id(transaction));
        return steps.isEmpty() ? NEVER : steps.getFirst();
    }

    private boolean names(int step, Write write) {
        return timeline.naming(write.id()).contains(step);
    }

    /** The step by which the student's earlier enrolments had all shown. */
    private int enrolledBefore(Write write) {
        String stamp = Writes.answer(write.transaction()).stamp();
        return writes.enrolments(write.cell().student()).stream()
                .map(Write::transaction)
                .filter(enrolment -> Writes.answer(enrolment).stamp().compareTo(stamp) < 0)
                .mapToInt(this::shown)
                .filter(step -> step != NEVER)
                .reduce(0, Math::max);
    }

    private boolean shows(Write write, int step) {
        List<String> fitting = writes.from(write).stream().map(Write::value).toList();
        return fitting.containsAll(valuesAt(write.cell(), step));
    }

    /** One value, but for a faculty, which has one for each row that shows it. */
    private List<String> valuesAt(Cell cell, int step) {
        return timeline.copies(cell).stream()
                .filter(this::isJudged)
                .map(copy -> timeline.valueAt(copy, step))
                .filter(value -> cell.topic() != Cell.Topic.FACULTY || !value.equals(Cell.ABSENT))
                .toList();
    }

    private String describe(Transaction transaction) {
        return id(transaction) + ", named in the steps " + timeline.naming(id(transaction));
    }

    private static String id(Transaction transaction) {
        return Writes.answer(transaction).transaction();
    }

    private void report(Breach.Kind kind, String what, Cell cell) {
        List<String> enrolled = writes.enrolments(cell.student()).stream()
                .map(Write::id)
                .distinct()
                .toList();
        found.accept(new Breach(
                kind,
                "%s: %s: %s showed %s, written %s%s"
                        .formatted(
                                campus.name(),
                                what,
                                cell,
                                timeline.copies(cell.original()).stream()
                                        .map(copy -> timeline.changes(copy).toString())
                                        .distinct()
                                        .collect(Collectors.joining(" and ")),
                                writes.of(cell.original()),
                                enrolled.isEmpty() ? "" : ", enrolled by " + enrolled)));
    }
}
