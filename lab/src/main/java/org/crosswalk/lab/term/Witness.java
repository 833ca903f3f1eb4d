package org.crosswalk.lab.term;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Keeps all that one peer showed, and judges it once every answer is known. */
final class Witness {
    /** {@code held} is known for a read, and {@code names} for a step of the change stream. */
    private record Sight(
            long atMs,
            View view,
            @Nullable Set<String> held,
            @Nullable List<String> names) {}

    private final String peer;
    private final Registries registries;
    private final Roll roll;
    private final List<Sight> sights = new ArrayList<>();
    private final List<Breach> breaches = new ArrayList<>();
    private final Set<Sent> shown = new HashSet<>();
    private final Set<Cell> left = new HashSet<>();
    private final Set<String> named = new HashSet<>();
    private String where = "";

    Witness(String peer, Registries registries, Roll roll) {
        this.peer = peer;
        this.registries = registries;
        this.roll = roll;
    }

    void step(long atMs, View view) {
        sights.add(new Sight(atMs, view, null, null));
    }

    void step(long atMs, View view, List<String> names) {
        sights.add(new Sight(atMs, view, null, names));
    }

    void read(long atMs, View view, List<Hold> holds) {
        sights.add(new Sight(atMs, view, holds.stream().map(Hold::transaction).collect(Collectors.toSet()), null));
    }

    List<Breach> judge(View last, List<Hold> holds) {
        Map<Cell, Long> before = Map.of();
        for (Sight sight : sights) {
            where = peer + " at " + sight.atMs + " ms";
            if (sight.held != null) {
                judgeOrder(sight.view, sight.held);
            } else {
                judgeStep(before, sight.view);
                judgeNames(before, sight);
                before = sight.view.cells;
            }
        }
        where = peer + " at rest";
        holds.forEach(hold -> breach("held at rest", hold.transaction() + ": " + hold.message(), 0));
        judgeEnd(last);
        return breaches;
    }

    private void breach(String kind, String detail, long student) {
        breaches.add(new Breach(kind, detail, student).at(where));
    }

    private void breach(String kind, Cell cell, String detail) {
        breach(kind, cell + " " + detail, roll.studentOf(cell));
    }

    private @Nullable Sent authorOf(@Nullable Long value) {
        return roll.values.get(value) instanceof Roll.Entry entry ? entry.sent() : null;
    }

    private void judgeStep(Map<Cell, Long> before, View view) {
        view.breaches.forEach(breach -> breaches.add(breach.at(where)));
        view.cells.forEach((cell, value) -> {
            if (!value.equals(before.get(cell))) {
                judgeNews(view, cell, value, before.get(cell));
            }
        });
        for (Cell cell : Sets.difference(before.keySet(), view.cells.keySet())) {
            left.add(cell);
            if (roll.lasts(peer, cell)) {
                breach("flicker", cell, "has gone");
            }
        }
        view.exams.forEach((seat, exam) -> {
            if (exam.student() != roll.exam(seat).student || !exam.code().equals(roll.exam(seat).code)) {
                breach("astray", new Cell(Cell.Topic.GRADE, seat), "is under " + exam.student() + "/" + exam.code());
            }
        });
    }

    /** A value that replaces another in a row is its transaction's effect, whichever wave has brought it. A recovery needs no names, and a student under another number may have left and come again. */
    private void judgeNames(Map<Cell, Long> before, Sight step) {
        if (step.names != null) {
            named.addAll(step.names);
        }
        step.view.cells.forEach((cell, value) -> {
            if (!value.equals(before.get(cell))
                    && authorOf(value) instanceof Sent sent
                    && named.add(sent.id())
                    && step.names != null
                    && before.containsKey(cell)
                    && Objects.equals(before.get(numberOf(cell)), step.view.cells.get(numberOf(cell)))) {
                breach("unnamed", cell, "is that of " + sent.id() + ", in a step that names " + step.names);
            }
        });
    }

    private Cell numberOf(Cell cell) {
        return new Cell(Cell.Topic.NUMBER, roll.studentOf(cell));
    }

    private void judgeNews(View view, Cell cell, long value, @Nullable Long old) {
        Roll.Student student = roll.student(roll.studentOf(cell));
        String campus = Registries.campusOf(peer);
        Roll.Entry entry = roll.values.get(value);
        if (entry == null || !entry.cell().equals(cell) || !entry.sent().isCommitted()) {
            breach("astray", cell, "is " + value + ", which nobody has entered there");
            return;
        } else if (!registries.reach(student.home(), student.everEnrolled).contains(campus)) {
            breach("astray", cell, "shows where she was never enrolled");
        } else if (authorOf(old) instanceof Sent earlier && entry.sent().isBefore(earlier)) {
            breach("backwards", cell, "goes from " + old + " back to " + value);
        } else if (left.remove(cell) && student.lasting.contains(campus)) {
            breach("returns", cell, "is back");
        }
        if (roll.lasts(peer, cell) && shown.add(entry.sent())) {
            lacking(view, entry.sent())
                    .limit(1)
                    .forEach(part ->
                            breach("split", part, "lacks " + entry.sent().id() + ", which shows in " + cell));
        }
    }

    /** The cells that would have a transaction's value or a later one, if it showed. */
    private Stream<Cell> lacking(View view, Sent sent) {
        return sent.writes.keySet().stream()
                .filter(cell -> roll.lasts(peer, cell))
                .filter(cell -> authorOf(view.cells.get(cell)) instanceof Sent winner
                        ? winner.isBefore(sent)
                        : cell.topic() == Cell.Topic.GRADE
                                && roll.exam(cell.row()).made == sent
                                && view.students.containsKey(roll.studentOf(cell)));
    }

    private void judgeOrder(View view, Set<String> held) {
        Map<String, Sent> latest = new HashMap<>();
        view.cells.forEach((cell, value) -> {
            if (authorOf(value) instanceof Sent sent && roll.lasts(peer, cell)) {
                latest.merge(sent.peer, sent, (one, other) -> one.isBefore(other) ? other : one);
            }
        });
        for (Sent sent : roll.sent) {
            if (sent.isCommitted()
                    && latest.get(sent.peer) instanceof Sent later
                    && sent.isBefore(later)
                    && !held.contains(sent.id())) {
                lacking(view, sent)
                        .limit(1)
                        .forEach(part ->
                                breach("overtaken", part, "lacks " + sent.id() + ", unlisted, beside " + later.id()));
            }
        }
    }

    private void judgeEnd(View view) {
        Map<Cell, Long> expected = new HashMap<>();
        roll.sent.stream()
                .filter(Sent::isCommitted)
                .sorted(Comparator.comparing(Sent::stamp))
                .forEach(sent -> expected.putAll(sent.writes));
        expected.keySet()
                .removeIf(cell -> !isHere(roll.studentOf(cell))
                        || (cell.topic() == Cell.Topic.GRADE && roll.exam(cell.row()).isGone));
        for (Cell cell : Sets.union(expected.keySet(), view.cells.keySet())) {
            if (!Objects.equals(expected.get(cell), view.cells.get(cell))) {
                breach("wrong at rest", cell, "is " + view.cells.get(cell) + ", not " + expected.get(cell));
            }
        }
        Set<View.Visit> visits = roll.students.keySet().stream()
                .filter(this::isHere)
                .flatMap(born -> roll.student(born).enrolled.stream().map(host -> new View.Visit(born, host)))
                .collect(Collectors.toSet());
        for (View.Visit visit : Sets.symmetricDifference(visits, view.visits.keySet())) {
            breach("wrong at rest", visit + (visits.contains(visit) ? " is missing" : " is extra"), visit.student());
        }
        view.students.forEach((born, row) -> {
            if (roll.ids.get(new View.Visit(born, Registries.campusOf(peer))) instanceof Long id
                    && !row.reference().equals(new Value.Int(id))) {
                breach("lost id", "student " + born + " is not " + id, born);
            }
        });
    }

    private boolean isHere(long born) {
        Roll.Student student = roll.student(born);
        return student.made.isCommitted()
                && !student.isGone
                && registries.reach(student.home(), student.enrolled).contains(Registries.campusOf(peer));
    }
}
