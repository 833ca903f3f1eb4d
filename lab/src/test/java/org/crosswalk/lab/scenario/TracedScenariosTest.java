package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The scenarios have every kind of mapping and fault, so they judge tracing too. */
class TracedScenariosTest {
    /** All of them take two minutes. */
    private static final int ONE_IN = 6;

    /** Each has shown a fault of tracing. */
    private static final Set<String> ALWAYS = Set.of(
            "2-a-stuck-exam-brings-a-course-that-lets-another-through",
            "3-a-student-with-an-exam-under-another-spelling-is-not-deleted",
            "3-an-id-in-a-text-column-holds-no-real-id",
            "4-a-filled-id-keeps-a-row-that-moved-to-it",
            "4-a-self-join-on-a-cycle",
            "5-a-constant-belongs-to-the-cell-that-picked-it",
            "identity-fuzz-a-section-is-renamed-and-moved",
            "ids-a-laptop-misses-a-recoding",
            "keys-21-an-older-exam-arrives-under-an-edited-course",
            "operations-a-real-id-comes-and-goes-under-edits");

    private static final String LATE_DELETE = "4-a-late-delete-takes-back-what-a-laptop-was-sent";

    private static final String RECODED_WITHIN = "a-course-is-recoded-within-a-peer-whose-terms-travel-with-sections";

    @Test
    @ExpectedToFail("the trail of a code that was given in a peer's own copy names no rows for the way to that copy")
    void aCodeThatIsGivenWithinAPeerHasAWholeTrail() throws IOException {
        assertThat(TracedScenario.faults(
                        new Scenario(files(RECODED_WITHIN::equals).getFirst()), 0))
                .isEmpty();
    }

    @Test
    void aDeleteThatOnlyTakesARowBackHasArrived() throws IOException {
        Scenario scenario = new Scenario(files(LATE_DELETE::equals).getFirst());
        for (int seed = 0; seed < 20; seed++) {
            assertThat(TracedScenario.faults(scenario, seed)).isEmpty();
        }
    }

    @TestFactory
    List<DynamicTest> arrivedAndWhyAgreeWithTheTables() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        for (Path file : files(name -> !Set.of(LATE_DELETE, RECODED_WITHIN).contains(name)
                && (name.hashCode() % ONE_IN == 0 || ALWAYS.contains(name)))) {
            Scenario scenario = new Scenario(file);
            if (scenario.runsOn(Mode.VIRTUAL_TIME) && scenario.knownGap().isEmpty()) {
                tests.add(DynamicTest.dynamicTest(
                        file.getFileName().toString(),
                        () -> assertThat(TracedScenario.faults(scenario, 0)).isEmpty()));
            }
        }
        return tests;
    }

    private static List<Path> files(Predicate<String> byName) throws IOException {
        return Scenario.filesIn(Path.of("..", "scenarios")).stream()
                .filter(file -> byName.test(file.getFileName().toString().replace(".scenario", "")))
                .toList();
    }
}
