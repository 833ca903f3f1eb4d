package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.week.Rule.Invents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
    private static Registers generate(int peers, long rows) {
        return Intake.generate(new Plan(peers, rows, 1, List.of("127.0.0.1"), 10_000));
    }

    private static List<Transaction> play(Registers registers, Traffic traffic, int rate, int seconds) {
        Schedule schedule = new Schedule(registers, rate, new SplittableRandom(3));
        List<Transaction> all = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            schedule.second(second).forEach(slot -> all.addAll(traffic.write(slot)));
        }
        return all;
    }

    private static Traffic traffic(Registers registers) {
        return new Traffic(registers, 2000, new SplittableRandom(2));
    }

    @Test
    void theFullNetworkIsValidAndHasTheStandardMappings(@TempDir Path folder) throws IOException {
        Registers registers = generate(300, 0);
        NetworkFolder.write(registers.plan, registers.consortium, folder.resolve("network"));
        List<Rule> rules = registers.consortium.rules();

        assertThat(NetworkReader.read(folder.resolve("network")).mappings()).hasSize(2000);
        assertThat(Rule.share(rules, Rule::converts)).isGreaterThanOrEqualTo(1 / 3.0);
        assertThat(Rule.share(rules, rule -> rule.invents() == Invents.KEYS)).isGreaterThanOrEqualTo(0.1);
        assertThat(Rule.share(rules, rule -> rule.invents() == Invents.VALUES)).isGreaterThanOrEqualTo(0.1);
    }

    @Test
    void gradesSpreadAsTheStandardAsks() {
        Census census = Census.of(generate(300, 3_000_000));
        long copies = IntStream.rangeClosed(0, Route.LONGEST)
                .mapToLong(size -> size * census.gradesByRegistries[size])
                .sum();

        assertThat(census.gradesByRegistries[1]).isZero();
        assertThat((double) copies / census.grades()).isGreaterThanOrEqualTo(3.5);
        assertThat(Arrays.stream(census.gradesByHops, 4, 7).sum() / (double) census.grades())
                .isGreaterThanOrEqualTo(0.15);
    }

    @Test
    void editsComeInTheStandardMix() {
        Registers registers = generate(100, 1_000_000);
        Traffic traffic = traffic(registers);
        int transactions = play(registers, traffic, 1000, 60).size();
        double edits = (double) traffic.mix.total();

        assertThat(edits).isBetween(60_000.0, 60_300.0);
        for (Kind kind : Kind.values()) {
            assertThat(traffic.mix.of(kind) / edits).as(kind.label).isCloseTo(kind.share, within(0.003));
        }
        assertThat(traffic.singles / edits).isCloseTo(0.2, within(0.002));
        assertThat(traffic.conflicts).isEqualTo(600);
        assertThat(traffic.holds).isGreaterThanOrEqualTo(transactions / 1000);
        assertThat(traffic.sheets.getMin()).isGreaterThanOrEqualTo(20);
        assertThat(traffic.fanOuts.derivedRows.getMin()).isGreaterThanOrEqualTo(2000);
    }

    @Test
    void aStoredModelGivesTheSameRowsAndTheSameEdits(@TempDir Path folder) throws IOException {
        Registers original = generate(12, 20_000);
        RegistersFile.write(original, folder.resolve("model"));
        Registers stored = RegistersFile.read(folder.resolve("model"));
        assertThat(edits(stored)).isEqualTo(edits(original));

        RegistersFile.write(original, folder.resolve("model"));
        assertThat(exams(RegistersFile.read(folder.resolve("model")))).isEqualTo(exams(original));
    }

    private static List<List<Edit>> edits(Registers registers) {
        return play(registers, traffic(registers), 1000, 8).stream()
                .map(transaction -> transaction.edits)
                .toList();
    }

    private static List<Object> exams(Registers registers) {
        List<Object> all = new ArrayList<>();
        for (Student student : registers.students()) {
            Rows rows = new Rows(registers, student.route.at(student.route.size() - 1));
            all.add(rows.student(student));
            student.liveGrades().forEach(grade -> all.add(rows.exam(student, grade)));
        }
        return all;
    }
}
