package org.crosswalk.lab.week;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The corrections that cause trouble: two at once, and one that some registry refuses. */
final class Corrections {
    private record Standing(Student student, Grade grade, int earlierScore) {}

    private final Registers registers;
    private final RandomGenerator random;
    private final Queue<Standing> standing = new ArrayDeque<>();

    Corrections(Registers registers, RandomGenerator random) {
        this.registers = registers;
        this.random = random;
    }

    /** Home and another campus give one grade different values. Gives nothing if the student drawn does not suit. */
    List<Transaction> conflict(Campus home, BitSet closed) {
        Student student = Clerk.any(registers.own(home), random);
        if (student == null) {
            return List.of();
        }
        int away = random.nextInt(1, student.route.size());
        Campus rival = student.route.at(away);
        Grade grade = rival.family().correctsVisitors() && !closed.get(rival.index())
                ? takeSettledGrade(student, random)
                : null;
        if (grade == null) {
            return List.of();
        }
        int homeScore = scoreUnlike(student.route, Route.HOME, random, grade.score());
        int awayScore = scoreUnlike(student.route, away, random, grade.score(), homeScore);
        AtomicReference<String> latestStamp = new AtomicReference<>("");
        Transaction first = claim(student, grade, Route.HOME, homeScore, latestStamp);
        Transaction second = claim(student, grade, away, awayScore, latestStamp);
        return random.nextBoolean() ? List.of(first, second) : List.of(second, first);
    }

    /** All ranks are equal, so the model keeps the value of the later stamp. */
    private Transaction claim(Student student, Grade grade, int place, int score, AtomicReference<String> latestStamp) {
        Transaction transaction = correction(student, grade, place, score);
        transaction.onAnswer = answer -> {
            synchronized (latestStamp) {
                if (answer.stamp().compareTo(String.valueOf(latestStamp.get())) > 0) {
                    latestStamp.set(answer.stamp());
                    grade.set(score, place);
                }
            }
        };
        return transaction;
    }

    /** Home awards a bonus that breaks a CHECK somewhere. Gives nothing if the student drawn does not suit. */
    List<Transaction> hold(Campus home) {
        Student student = Clerk.any(registers.own(home), random);
        if (student == null || student.route.cyclic() || student.route.refuses(Scale.WITH_BONUS, Route.HOME)) {
            return List.of();
        }
        Route route = student.route;
        int[] refusing = IntStream.range(0, route.size())
                .filter(place -> route.refuses(Scale.WITH_BONUS, place))
                .toArray();
        Grade grade = refusing.length == 0 ? null : takeSettledGrade(student, random);
        if (grade == null || Scale.band(grade.score()) == Scale.band(Scale.WITH_BONUS)) {
            return List.of();
        }
        Grade.Held held = new Grade.Held(grade.score(), grade.enteredAt());
        standing.add(new Standing(student, grade, grade.score()));
        grade.held = held;
        grade.set(Scale.WITH_BONUS, Route.HOME);
        Transaction transaction = correction(student, grade, Route.HOME, grade.score());
        transaction.students.add(student);
        Arrays.stream(refusing)
                .forEach(place -> transaction.heldAt.set(route.at(place).index()));
        transaction.onAnswer = answer -> held.transaction = answer.transaction();
        return List.of(transaction);
    }

    /** Home takes back the oldest bonus of this run, which lifts its holds. */
    List<Transaction> lift() {
        Standing oldest = standing.poll();
        if (oldest == null) {
            return List.of();
        }
        Student student = oldest.student();
        Grade grade = oldest.grade();
        grade.held = null;
        grade.set(scoreUnlike(student.route, Route.HOME, random, grade.score(), oldest.earlierScore()), Route.HOME);
        Transaction transaction = correction(student, grade, Route.HOME, grade.score());
        transaction.students.add(student);
        return List.of(transaction);
    }

    private Transaction correction(Student student, Grade grade, int place, int score) {
        Transaction transaction = new Transaction(student.route.at(place));
        transaction.add(
                place == Route.HOME ? Kind.CORRECTION : Kind.CORRECTION_AWAY,
                edit(new Rows(registers, transaction.origin), student, grade, score),
                student.route.reachFrom(place));
        transaction.contested = grade;
        return transaction;
    }

    static Edit edit(Rows rows, Student student, Grade grade, int score) {
        Object value = rows.campus().family().scale().show(score);
        return Edit.update(
                rows.words().exam(), rows.examKey(student, grade), rows.words().grade(), value);
    }

    /** A score in another band than all of these, so that it changes the row on every scale. */
    static int scoreUnlike(Route route, int place, RandomGenerator random, int... scores) {
        while (true) {
            int band = random.nextInt(Scale.BANDS);
            if (Arrays.stream(scores).noneMatch(score -> Scale.band(score) == band)) {
                return Intake.score(route, place, band, random);
            }
        }
    }

    /**
     * Reserves a grade that every registry on the route has shown since before the run. Only such a grade can be edited
     * away from home by a client that does not wait for anything to arrive.
     */
    static @Nullable Grade takeSettledGrade(Student student, RandomGenerator random) {
        Grade grade = Clerk.any(student.grades, random);
        if (student.moved || grade == null || grade.held != null || grade.restsUntil != Grade.NEVER) {
            return null;
        }
        grade.restsUntil = Grade.FOR_THE_REST_OF_THE_RUN;
        return grade;
    }
}
