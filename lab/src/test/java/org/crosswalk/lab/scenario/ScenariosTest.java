package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.ThrowingConsumer;

class ScenariosTest {
    private static final int SEEDS = 8;

    @TestFactory
    List<DynamicTest> inVirtualTime() throws IOException {
        return all(Mode.VIRTUAL_TIME, scenario -> scenario.playInVirtualTime(0, SEEDS));
    }

    static List<DynamicTest> all(Mode mode, ThrowingConsumer<Scenario> play) throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        for (Path file : Scenario.filesIn(Path.of("..", "scenarios"))) {
            Scenario scenario = new Scenario(file);
            if (scenario.runsOn(mode)) {
                tests.add(DynamicTest.dynamicTest(file.getFileName().toString(), () -> playUnlessGap(scenario, play)));
            }
        }
        return tests;
    }

    /** A known gap counts as skipped while it fails, and fails once it is closed, so that its mark cannot go stale. */
    private static void playUnlessGap(Scenario scenario, ThrowingConsumer<Scenario> play) throws Throwable {
        if (scenario.knownGap().isPresent()) {
            assertThatThrownBy(() -> scenario.playInVirtualTime(0, SEEDS), "the gap is closed: remove its mark");
            Assumptions.abort("known gap: " + scenario.knownGap().orElseThrow());
        }
        play.accept(scenario);
    }
}
