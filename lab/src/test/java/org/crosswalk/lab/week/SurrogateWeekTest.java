package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SurrogateWeekTest {
    private final StringWriter printed = new StringWriter();

    @Test
    void everyRowIsRightAfterRealIdsHaveComeAndGone(@TempDir Path folder) throws Exception {
        Registers registers = Intake.generate(new Plan(14, 24_000, 1, List.of("127.0.0.1"), 10_000, true, false));
        NetworkFolder.write(registers.plan, registers.consortium, folder.resolve("network"));
        Network network = NetworkReader.read(folder.resolve("network"));
        Bench bench = new Bench(network, new byte[32]);
        CountedWeek week = new CountedWeek(registers, network, bench, new PrintWriter(printed));

        week.load(50);
        Traffic traffic = week.work(300, 14);

        assertThat(traffic.mix.of(Kind.WITHDRAWAL)).isPositive().isLessThan(traffic.mix.of(Kind.RESOLUTION));
        assertThat(traffic.editsAt).doesNotContain(0);
        // With a listing for each spelling of each id, these were 27 and 12.
        assertThat(lastFigure("READER ([\\d.]+)")).as("listings for a row").isLessThan(8);
        assertThat(lastFigure("([\\d.]+) scans")).as("scans for a row").isLessThan(6.5);
        assertThat(week.check()).as(printed::toString).isZero();

        RegistersFile.write(registers, folder.resolve("model"));
        Registers stored = RegistersFile.read(folder.resolve("model"));
        CountedWeek again = new CountedWeek(stored, network, bench, new PrintWriter(printed));
        assertThat(again.check()).as(printed::toString).isZero();

        stored.consortium
                .campuses()
                .forEach(campus -> stored.numberedSections(campus).clear());
        assertThat(again.check())
                .as("differences from a model that has forgotten the sections' ids")
                .isPositive();
    }

    private double lastFigure(String pattern) {
        List<MatchResult> all =
                Pattern.compile(pattern).matcher(printed.toString()).results().toList();
        return Double.parseDouble(all.getLast().group(1));
    }
}
