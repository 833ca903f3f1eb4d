package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.scenario.UpgradeJudge.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Upgrades disks that {@code crosswalk-lab upgrade --release} has recorded from 0487a0a. */
class UpgradePointTest {
    private static final Path FOLDER = Path.of("src/test/resources/upgrades");

    /** At these lines a laptop holds what the old release showed, as it does without any upgrade. */
    private static final Map<String, List<Integer>> AS_RETYPED =
            Map.of("keys-05-a-bad-sheet-holds-no-later-exam-of-its-course", List.of(21, 23, 25, 26));

    static List<Path> recordings() throws IOException {
        return Recording.filesIn(FOLDER);
    }

    @ParameterizedTest
    @MethodSource("recordings")
    void anUpgradeAtAnyLineChangesNothing(Path file) throws IOException {
        Recording recording = Recording.read(file);
        List<UpgradeJudge.Result> results = new ArrayList<>();
        for (UpgradePoint.Moment moment : UpgradePoint.Moment.values()) {
            results.addAll(new UpgradeJudge(recording).judge(moment));
        }
        List<Integer> mayDiffer = AS_RETYPED.getOrDefault(recording.name(), List.of());
        assertThat(results)
                .isNotEmpty()
                .filteredOn(result -> result.verdict() != Verdict.SAME)
                .allMatch(result -> result.verdict() == Verdict.AS_RETYPED && mayDiffer.contains(result.line()));
    }

    @Test
    @ExpectedToFail("the old release has netted the delete and the insert in its log")
    void anUpgradeEndsTheExamThatAResitHadReplaced() throws IOException {
        anUpgradeAtAnyLineChangesNothing(
                Recording.fileOf(FOLDER.resolve("open"), "4-a-resit-in-one-transaction-ends-the-old-exam"));
    }
}
