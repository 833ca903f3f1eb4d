package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** At the end of a scenario, the mappings from one peer to another are removed and put back. All tables and holds are then as they were. */
class PutBackTest {
    @ParameterizedTest
    @CsvSource({
        "4-a-correction-stays-when-its-exam-is-sent-to-another-campus, north, south",
        "4-a-corrected-title-stays-when-its-exam-is-taken-by-another-course, north, south",
        "4-an-undo-of-homes-correction-of-a-hosts-exam, home, west",
        "1-an-exam-entered-during-a-held-swap-replaces-no-other, home, host",
        "4-swapped-numbers-merge-no-students-at-a-relay, a, b",
        "4-a-gathered-row-lasts-while-any-row-states-it, north, south",
        "2-a-held-title-shows-in-no-other-exam, north, south"
    })
    void nothingHasChanged(String scenario, String source, String target) throws IOException {
        removeAndPutBack(scenario, source, target, true);
        removeAndPutBack(scenario, source, target, false);
    }

    @Test
    @ExpectedToFail("an earlier name shows again; the cause is not traced")
    void norTheNameOfTheSuccessorOfAStudentWhoseDeleteWaits() throws IOException {
        removeAndPutBack("4-an-exam-of-a-student-whose-delete-waits-is-not-her-successors", "south", "north", false);
    }

    private static void removeAndPutBack(String name, String source, String target, boolean keepsRows)
            throws IOException {
        Scenario scenario = new Scenario(Scenario.filesIn(Path.of("../scenarios")).stream()
                .filter(file -> file.endsWith(name + ".scenario"))
                .findFirst()
                .orElseThrow());
        Network whole = scenario.virtualNetwork();
        History history = new History();
        EngineBackend backend = new EngineBackend(whole, 0, history);
        scenario.play(new Story(whole), backend, history, "before the change", _ -> true);
        backend.cluster().runUntilQuiet();
        List<String> before = Contents.of(backend).nameless();
        List<Mapping> others = whole.mappings().stream()
                .filter(mapping ->
                        !mapping.source().equals(source) || !mapping.target().equals(target))
                .toList();

        Network without = apply(backend.cluster(), new Network(whole.peers(), others), whole, keepsRows);
        apply(backend.cluster(), whole, without, false);

        assertThat(Contents.of(backend).nameless())
                .as("rows kept: %s", keepsRows)
                .isEqualTo(before);
    }

    private static Network apply(Cluster cluster, Network next, Network last, boolean keepsRows) {
        Network edition =
                next.after(last, Edition.newStampAfter(Tau.clockAt(Host.EPOCH_MS + cluster.nowMs())), keepsRows);
        cluster.hosts().forEach(host -> host.redefine(edition));
        cluster.startAll();
        cluster.runUntilQuiet();
        return edition;
    }
}
