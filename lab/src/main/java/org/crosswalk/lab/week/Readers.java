package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Asks every peer for one student's transcript each second, whether or not it has answered the last time. */
final class Readers {
    /** @param absent whether the peer gave no answer, or said that it cannot serve yet */
    private record Failure(Campus campus, boolean absent, String message) {}

    private record Empty(Campus campus, Student student) {}

    private static final int LIMIT_SECONDS = 60;

    private final Peers peers;
    private final Consortium consortium;
    private final boolean renumbers;
    /** At each campus, the students who have a grade there from before the run. No clerk deletes their last one. */
    private final List<List<Student>> graded;
    /** Its own, so that reading does not change which edits are drawn. */
    private final RandomGenerator random;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Latencies answered = new Latencies();
    private final List<Failure> failures = new ArrayList<>();
    private final List<Empty> empties = new ArrayList<>();

    Readers(Registers registers, Peers peers) {
        this.peers = peers;
        consortium = registers.consortium;
        renumbers = registers.plan.renumbers();
        random = new SplittableRandom(registers.plan.seed() - registers.runs);
        graded = consortium.campuses().stream()
                .map(campus -> registers.known(campus).stream()
                        .filter(student -> !student.grades.isEmpty())
                        .toList())
                .toList();
    }

    /** Each query of the second that starts then is due at a random moment in it. */
    void second(long startNanos) {
        for (Campus campus : consortium.campuses()) {
            Student student = Clerk.any(graded.get(campus.index()), random);
            long dueNanos = startNanos + random.nextLong(TimeUnit.SECONDS.toNanos(1));
            if (student != null) {
                var _ = threads.submit(() -> {
                    Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
                    ask(campus, student, dueNanos);
                    return null;
                });
            }
        }
    }

    private void ask(Campus campus, Student student, long dueNanos) throws InterruptedException {
        try {
            boolean empty = peers.reader(campus)
                    .query(
                            renumbers
                                    ? transcriptUnderAnyNumber(campus.family(), student)
                                    : transcript(campus.family(), student))
                    .get(LIMIT_SECONDS, TimeUnit.SECONDS)
                    .isEmpty();
            if (empty) {
                noteEmpty(new Empty(campus, student));
            } else {
                succeed(System.nanoTime() - dueNanos);
            }
        } catch (ExecutionException problem) {
            boolean absent = problem.getCause() instanceof Commits.AbsentException;
            fail(new Failure(campus, absent, String.valueOf(problem.getMessage())));
        } catch (TimeoutException _) {
            fail(new Failure(campus, true, "no answer within " + LIMIT_SECONDS + " s"));
        }
    }

    static String transcript(Family family, Student student) {
        return transcript(family, "= '%s'".formatted(Rows.number(student)));
    }

    /** A reader cannot know whether her new number has arrived. */
    private static String transcriptUnderAnyNumber(Family family, Student student) {
        String first = Rows.number(student.id);
        return transcript(family, "BETWEEN '%s' AND '%sZ'".formatted(first, first));
    }

    private static String transcript(Family family, String testOfNumber) {
        Family.Words words = family.words();
        Joins joins = Joins.ofExam(family);
        if (!family.has(STUDENT_IDS)) {
            joins = joins.and("%s s ON s.%s = t.student".formatted(words.student(), words.number()), "t.student");
        }
        if (!family.has(COURSE_IDS)) {
            joins = joins.course(family, "t");
        }
        return "SELECT s.name, c.title, t.%s, t.taken_on%s%s WHERE s.%s %s ORDER BY t.taken_on, c.title"
                .formatted(words.grade(), joins.names(), joins.from(), words.number(), testOfNumber);
    }

    private synchronized void succeed(long nanos) {
        answered.record(nanos, 1);
    }

    private synchronized void fail(Failure failure) {
        failures.add(failure);
    }

    private synchronized void noteEmpty(Empty empty) {
        empties.add(empty);
    }

    /** The delete of her last old grade may pass a sheet with her new one, if that waits for a peer. */
    private void judgeEmpties(boolean mayWaitForPeers, Report report) {
        int excused = 0;
        for (Empty empty : empties) {
            if (mayWaitForPeers && empty.student.liveGrades().stream().allMatch(grade -> grade.isNew)) {
                excused++;
            } else {
                fail(new Failure(
                        empty.campus, false, "the transcript of " + Rows.number(empty.student.id) + " is empty"));
            }
        }
        if (excused > 0) {
            report.figure("empty while new grades may wait", Report.count(excused));
        }
    }

    /** Waits for the last answers. A failed query voids the run, unless its peer was absent and may have been. */
    void finish(Predicate<Campus> mayBeAbsent, boolean mayWaitForPeers, Report report) {
        threads.close();
        judgeEmpties(mayWaitForPeers, report);
        report.figure("transcripts read, from when due", answered.summary("queries"));
        List<String> wrong = failures.stream()
                .filter(failure -> !failure.absent() || !mayBeAbsent.test(failure.campus()))
                .map(failure -> "a query at " + failure.campus().name() + " failed: " + failure.message())
                .toList();
        if (wrong.size() < failures.size()) {
            report.figure("queries to peers that were down", Report.count(failures.size() - wrong.size()));
        }
        report.faults("queries that failed", wrong);
    }
}
