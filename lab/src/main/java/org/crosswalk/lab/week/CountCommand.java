package org.crosswalk.lab.week;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.http.Bodies;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.editions.ChangeCosts;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.NullUnmarked;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Grading week in one JVM, without a host. It compares the rows with the model, but times no delivery. */
@Command(name = "count", description = "Counts reads, writes, bytes and claims for each derived row of grading week.")
@NullUnmarked
public final class CountCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true)
    Path folder;

    @Option(names = "--peers")
    int peers = 24;

    @Option(names = "--rows")
    int rows = 150_000;

    @Option(names = "--rate")
    int rate = 800;

    @Option(names = "--seconds")
    int seconds = 60;

    @Option(names = "--changes", description = "Then counts what changes of the definition cost.")
    boolean changes;

    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--load-students", description = "Students in each transaction of the load.")
    int loadStudents = 50;

    private long differences;
    private Network network;
    private Bench bench;
    private long entered;
    private long sent;

    @Override
    public Integer call() throws Exception {
        Registers registers =
                Intake.generate(new Plan(peers, rows, seed, List.of("127.0.0.1"), 20_000), Habits.STANDARD);
        NetworkFolder.write(registers.plan, registers.consortium, folder);
        bench = new Bench(network = NetworkReader.read(folder), new byte[32]);
        registers
                .consortium
                .campuses()
                .forEach(campus -> commit(campus, Loader.courses(new Rows(registers, campus)), null));
        bench.settle();
        for (Campus campus : registers.consortium.campuses()) {
            Rows of = new Rows(registers, campus);
            Lists.partition(registers.own(campus), loadStudents)
                    .forEach(some -> commit(
                            campus,
                            some.stream()
                                    .flatMap(s -> Loader.edits(of, s).stream())
                                    .toList(),
                            null));
        }
        bench.settle();
        System.out.println(
                "stored bytes for each of " + bench.changes + " visible rows: " + bench.storedBySpace(bench.changes));
        report("loading");
        check(registers);
        SplittableRandom random = new SplittableRandom(1);
        Traffic traffic = new Traffic(registers, 2000, random);
        Schedule schedule = new Schedule(Habits.STANDARD, rate, random);
        long startMs = bench.nowMs();
        for (int second = 0; second < seconds; second++) {
            for (Schedule.Slot slot : schedule.second(second)) {
                while (bench.nowMs() < startMs + slot.dueNanos() / 1_000_000) {
                    bench.tick();
                }
                traffic.write(slot).forEach(transaction -> commit(transaction.origin, transaction.edits, transaction));
            }
            if (second % 20 == 19 && second + 1 < seconds) {
                report("running, up to " + (second + 1) + " s");
            }
        }
        bench.settle();
        report("running");
        check(registers);
        if (changes) {
            new ChangeCosts(bench, network, org.crosswalk.definition.Sources.of(folder)).run();
        }
        return differences == 0 ? 0 : 1;
    }

    /** Placeholders count as equal, so it is weaker than {@link Checker}, which follows them by joins. */
    private void check(Registers registers) {
        long checked = 0;
        differences = 0;
        for (Campus campus : registers.consortium.campuses()) {
            Rows of = new Rows(registers, campus);
            List<Student> students = Stream.concat(registers.own(campus).stream(), registers.visitors(campus).stream())
                    .toList();
            checked += compare(campus, of.words().student(), students.stream().map(of::student));
            checked += compare(
                    campus,
                    of.words().enrolment(),
                    students.stream()
                            .flatMap(
                                    s -> IntStream.range(0, s.route.size()).mapToObj(place -> of.enrolment(s, place))));
            checked += compare(
                    campus,
                    of.words().exam(),
                    students.stream().flatMap(s -> s.liveGrades().stream().map(grade -> of.exam(s, grade))));
            checked += compare(
                    campus,
                    of.words().course(),
                    Stream.concat(
                                    IntStream.range(0, Registers.COURSES)
                                            .mapToObj(course -> Registers.courseId(campus, course)),
                                    students.stream()
                                            .flatMap(s -> s.liveGrades().stream()
                                                    .map(grade -> Registers.courseId(s.home(), grade.course()))))
                            .distinct()
                            .map(of::course));
        }
        System.out.println("  checked " + checked + " rows: " + differences + " differences");
        bench.report(1);
    }

    private long compare(Campus campus, String name, Stream<Map<String, Object>> expected) {
        Table table = network.peer(campus.name()).tables().get(name);
        Map<List<String>, Integer> surplus = new HashMap<>();
        expected.forEach(row -> surplus.merge(
                table.columns().stream()
                        .map(column -> text(row.get(column.name())))
                        .toList(),
                -1,
                Integer::sum));
        List<Step.Change> shown = bench.engines.get(campus.name()).rows(table, null, Integer.MAX_VALUE);
        shown.forEach(
                row -> surplus.merge(row.row().stream().map(CountCommand::text).toList(), 1, Integer::sum));
        surplus.forEach((row, more) -> {
            if (more != 0 && (differences += Math.abs(more)) <= 10) {
                System.out.println(
                        "  WRONG " + campus.name() + "." + name + row + (more > 0 ? " is unexpected" : " is missing"));
            }
        });
        return shown.size();
    }

    private static String text(Object value) {
        String text = value instanceof Value.Placeholder
                ? Rows.PLACEHOLDER
                : value instanceof Value.Text(String plain)
                        ? plain
                        : value instanceof Value shown ? Values.text(shown) : value.toString();
        return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    }

    private void report(String what) {
        long derived = bench.changes - entered;
        System.out.println(what + ", puts " + bench.putsBySpace(derived) + "\n  busiest, in ms: " + bench.busiest(4)
                + "\n  for each of " + derived + " derived rows: " + bench.report(derived));
        entered = 0;
    }

    private void commit(Campus campus, List<Edit> edits, Transaction transaction) {
        entered += edits.size();
        bench.submit(
                campus.name(),
                "t" + sent++,
                Bodies.edits(Commits.body("any", edits), network.peer(campus.name())),
                outcome -> {
                    Outcome.Committed done = (Outcome.Committed) outcome;
                    if (transaction != null) {
                        transaction.onAnswer.accept(
                                transaction.answer = new Transaction.Answer(done.transaction(), done.stamp()));
                    }
                });
    }
}
