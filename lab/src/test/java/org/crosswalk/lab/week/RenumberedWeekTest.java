package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenumberedWeekTest {
    private final StringWriter printed = new StringWriter();

    @Test
    void everyRowIsRightAfterStudentsHaveGotNewNumbers(@TempDir Path folder) throws Exception {
        Registers registers = Intake.generate(new Plan(12, 20_000, 1, List.of("127.0.0.1"), 10_000, false, true));
        NetworkFolder.write(registers.plan, registers.consortium, folder.resolve("network"));
        Network network = NetworkReader.read(folder.resolve("network"));
        Bench bench = new Bench(network, new byte[32]);
        CountedWeek week = new CountedWeek(registers, network, bench, new PrintWriter(printed));

        week.load(50);
        Traffic traffic = week.work(1000, 10);

        assertThat(traffic.mix.of(Kind.NEW_NUMBER)).isEqualTo(20);
        assertThat(traffic.renumberings.regraded).isPositive();
        RegistersFile.write(registers, folder.resolve("model"));
        Registers stored = RegistersFile.read(folder.resolve("model"));
        CountedWeek again = new CountedWeek(stored, network, bench, new PrintWriter(printed));
        assertThat(again.check()).as(printed::toString).isZero();

        stored.students().forEach(student -> student.numberChanges = 0);
        assertThat(again.check())
                .as("differences from a model that has forgotten the new numbers")
                .isPositive();
    }
}
