package org.crosswalk.lab.week;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.host.http.Bodies;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.costs.Costs;
import org.crosswalk.lab.editions.ChangeCosts;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Grading week in one JVM, without a host. It compares the rows with the workload's own model, but times no delivery. */
@Command(name = "count", description = "Counts reads, writes, bytes and claims for each derived row of grading week.")
public final class CountCommand implements Callable<Integer> {
    private static final int REPORT_EVERY_SECONDS = 20;
    private static final int MOST_PRINTED = 10;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "FOLDER",
            description = "Where to write the network's definition.")
    private Path folder = Path.of("");

    @Option(names = "--peers", paramLabel = "N", description = "Campuses (default: ${DEFAULT-VALUE}).")
    private int peers = 24;

    @Option(names = "--rows", paramLabel = "N", description = "Rows to load first (default: ${DEFAULT-VALUE}).")
    private int rows = 150_000;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Edits in each virtual second (default: ${DEFAULT-VALUE}).")
    private int rate = 800;

    @Option(names = "--seconds", paramLabel = "N", description = "Virtual seconds (default: ${DEFAULT-VALUE}).")
    private int seconds = 60;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Of the campuses and their rows (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(
            names = "--load-students",
            paramLabel = "N",
            description = "Students in each transaction of the load (default: ${DEFAULT-VALUE}).")
    private int loadStudents = 50;

    @Option(names = "--changes", description = "Then count what changes of the definition cost.")
    private boolean countsChanges;

    @Override
    public Integer call() throws IOException {
        Registers registers =
                Intake.generate(new Plan(peers, rows, seed, List.of("127.0.0.1"), 20_000), Habits.STANDARD);
        NetworkFolder.write(registers.plan, registers.consortium, folder);
        Network network = NetworkReader.read(folder);
        Bench bench = new Bench(network, new byte[32]);
        Run run = new Run(registers, network, bench);
        run.load(loadStudents);
        long differences = run.check();
        run.work(rate, seconds);
        differences += run.check();
        if (countsChanges) {
            new ChangeCosts(bench, network, Sources.of(folder)).run();
        }
        return differences == 0 ? 0 : 1;
    }

    private static final class Run {
        private final Registers registers;
        private final Network network;
        private final Bench bench;
        private long transactions;
        /** Since the last report. */
        private long edits;

        Run(Registers registers, Network network, Bench bench) {
            this.registers = registers;
            this.network = network;
            this.bench = bench;
        }

        void load(int studentsAtATime) {
            for (Campus campus : registers.consortium.campuses()) {
                commit(campus, Loader.courses(new Rows(registers, campus)), _ -> {});
            }
            bench.settle();
            for (Campus campus : registers.consortium.campuses()) {
                Rows of = new Rows(registers, campus);
                for (List<Student> some : Lists.partition(registers.own(campus), studentsAtATime)) {
                    commit(
                            campus,
                            some.stream()
                                    .flatMap(s -> Loader.edits(of, s).stream())
                                    .toList(),
                            _ -> {});
                }
            }
            bench.settle();
            long visible = bench.costs().of(Costs.Count.SHOWN_CHANGES);
            System.out.println(
                    "stored bytes for each of " + visible + " visible rows: " + bench.storedBySpace(visible));
            report("loading");
        }

        void work(int rate, int seconds) {
            SplittableRandom random = new SplittableRandom(1);
            Traffic traffic = new Traffic(registers, 2000, random);
            Schedule schedule = new Schedule(Habits.STANDARD, rate, random);
            long startMs = bench.nowMs();
            for (int second = 1; second <= seconds; second++) {
                for (Schedule.Slot slot : schedule.second(second - 1)) {
                    while (bench.nowMs() < startMs + slot.dueNanos() / 1_000_000) {
                        bench.tick();
                    }
                    traffic.write(slot).forEach(this::commit);
                }
                if (second % REPORT_EVERY_SECONDS == 0 && second < seconds) {
                    report("running, up to " + second + " s");
                }
            }
            bench.settle();
            report("running");
        }

        /** Returns how many rows differ. Placeholders count as equal, so it is weaker than {@link Checker}, which follows them by joins. */
        long check() {
            Multiset<String> wrong = LinkedHashMultiset.create();
            long checked = 0;
            for (Campus campus : registers.consortium.campuses()) {
                Map<String, Stream<Map<String, Object>>> model = expectedAt(campus);
                for (Table table : network.peer(campus.name()).tables().values()) {
                    checked += compare(campus, table, model.getOrDefault(table.name(), Stream.empty()), wrong);
                }
            }
            wrong.stream().limit(MOST_PRINTED).forEach(row -> System.out.println("  WRONG " + row));
            System.out.println("  checked " + checked + " rows: " + wrong.size() + " differences");
            // Reading all rows is no cost of the workload.
            bench.report(1);
            return wrong.size();
        }

        private Map<String, Stream<Map<String, Object>>> expectedAt(Campus campus) {
            Rows of = new Rows(registers, campus);
            List<Student> students = Stream.concat(registers.own(campus).stream(), registers.visitors(campus).stream())
                    .toList();
            var own = IntStream.range(0, Registers.COURSES).mapToObj(course -> Registers.courseId(campus, course));
            var taken = students.stream()
                    .flatMap(s -> s.liveGrades().stream().map(grade -> Registers.courseId(s.home(), grade.course())));
            return new TreeMap<>(Map.of(
                    Schema.CATALOGUE,
                    IntStream.range(0, Registers.PROGRAMMES).mapToObj(of::programme),
                    Schema.SCALE,
                    IntStream.range(0, Scale.BANDS).mapToObj(of::scale),
                    of.words().student(),
                    students.stream().map(of::student),
                    of.words().enrolment(),
                    students.stream()
                            .flatMap(s -> IntStream.range(0, s.route.size()).mapToObj(place -> of.enrolment(s, place))),
                    of.words().exam(),
                    students.stream().flatMap(s -> s.liveGrades().stream().map(grade -> of.exam(s, grade))),
                    of.words().course(),
                    Stream.concat(own, taken).distinct().map(of::course)));
        }

        /** Returns how many rows the table shows. */
        private int compare(Campus campus, Table table, Stream<Map<String, Object>> model, Multiset<String> wrong) {
            Multiset<List<String>> expected = HashMultiset.create();
            model.forEach(row -> expected.add(table.columns().stream()
                    .map(column -> text(row.get(column.name())))
                    .toList()));
            Multiset<List<String>> shown = HashMultiset.create();
            for (Step.Change row : bench.engine(campus.name()).rows(table, null, Integer.MAX_VALUE)) {
                shown.add(requireNonNull(row.row()).stream().map(Run::text).toList());
            }
            String where = campus.name() + "." + table.name();
            Multisets.difference(shown, expected).forEach(row -> wrong.add(where + row + " is unexpected"));
            Multisets.difference(expected, shown).forEach(row -> wrong.add(where + row + " is missing"));
            return shown.size();
        }

        private static String text(@Nullable Object value) {
            String text = switch (value) {
                case Value.Placeholder _ -> Rows.PLACEHOLDER;
                case Value.Text(String plain) -> plain;
                case Value shown -> Values.text(shown);
                case null, default -> String.valueOf(value);
            };
            return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
        }

        private void report(String what) {
            Costs costs = bench.costs();
            long derived = costs.of(Costs.Count.SHOWN_CHANGES) - edits;
            System.out.printf(
                    "%s, puts %s%n  busiest, in ms: %s%n  for each of %d derived rows: %s%n",
                    what, costs.putsBySpace(derived), costs.busiest(4), derived, bench.report((double) derived));
            edits = 0;
        }

        private void commit(Transaction transaction) {
            commit(transaction.origin, transaction.edits, done -> {
                transaction.answer = new Transaction.Answer(done.transaction(), done.stamp());
                transaction.onAnswer.accept(transaction.answer);
            });
        }

        private void commit(Campus campus, List<Edit> some, Consumer<Outcome.Committed> client) {
            edits += some.size();
            bench.submit(
                    campus.name(),
                    "t" + transactions++,
                    Bodies.edits(Commits.body("any", some), network.peer(campus.name())),
                    outcome -> client.accept((Outcome.Committed) outcome));
        }
    }
}
