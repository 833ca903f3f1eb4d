package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Homes give their students new numbers. Some of those are visiting a campus that is offline, and regrades them under the old one. */
final class Renumberings {
    private static final int ONE_AT_AN_OFFLINE_HOST_IN = 5;

    /** How many were given while a host was offline, and how many of those met a regrade there. */
    long behindAnOutage;

    long regraded;

    private final Registers registers;
    private final RandomGenerator random;

    Renumberings(Registers registers, RandomGenerator random) {
        this.registers = registers;
        this.random = random;
    }

    /** @param offline the campuses that hear nothing during the whole run. Gives nothing if the student drawn does not suit. */
    List<Transaction> give(Campus drawn, BitSet offline, BitSet closed) {
        List<Campus> hosts = offline.stream()
                .filter(campus -> !closed.get(campus))
                .mapToObj(registers.consortium::campus)
                .toList();
        Campus host = random.nextInt(ONE_AT_AN_OFFLINE_HOST_IN) == 0 ? Clerk.any(hosts, random) : null;
        Student student = Clerk.any(host == null ? registers.own(drawn) : registers.visitors(host), random);
        if (student == null || closed.get(student.home().index()) || !maySoonHaveAnotherNumber(student)) {
            return List.of();
        }
        List<Transaction> written = new ArrayList<>(host == null ? List.of() : regrade(student, host));
        behindAnOutage += hosts.stream().anyMatch(each -> student.route.placeOf(each.index()) > Route.HOME) ? 1 : 0;
        regraded += written.size();
        written.add(renumber(student));
        Collections.shuffle(written, random);
        return written;
    }

    /** A host's correction that has not been answered yet would be refused if the new number got there first. */
    private static boolean maySoonHaveAnotherNumber(Student student) {
        return student.numberChanges < Rows.MOST_NUMBER_CHANGES
                && student.grades.stream().noneMatch(grade -> grade.restsUntil == Grade.FOR_THE_REST_OF_THE_RUN);
    }

    private List<Transaction> regrade(Student student, Campus host) {
        Grade grade = host.family().correctsVisitors() ? Corrections.takeSettledGrade(student, random) : null;
        if (grade == null) {
            return List.of();
        }
        int place = student.route.placeOf(host.index());
        grade.set(Corrections.scoreUnlike(student.route, place, random, grade.score()), place);
        Transaction transaction = new Transaction(host);
        transaction.add(
                Kind.CORRECTION_AWAY,
                Corrections.edit(new Rows(registers, host), student, grade, grade.score()),
                student.route.reachFrom(place));
        return List.of(transaction);
    }

    private Transaction renumber(Student student) {
        Rows rows = new Rows(registers, student.home());
        var key = rows.studentKey(student);
        student.numberChanges++;
        student.moved = true;
        Transaction transaction = new Transaction(student.home());
        transaction.add(
                Kind.NEW_NUMBER,
                Edit.update(rows.words().student(), key, rows.words().number(), Rows.number(student)),
                student);
        return transaction;
    }
}
