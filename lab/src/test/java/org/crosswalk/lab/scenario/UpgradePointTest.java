package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.lab.scenario.UpgradeJudge.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Upgrades disks that {@code crosswalk-lab upgrade --release} has recorded from 0487a0a. */
class UpgradePointTest {
    static List<Path> recordings() throws IOException {
        return Recording.filesIn(Path.of("src/test/resources/upgrades"));
    }

    @ParameterizedTest
    @MethodSource("recordings")
    void anUpgradeAtAnyLineChangesNothing(Path file) throws IOException {
        assertThat(new UpgradeJudge(Recording.read(file)).judge(UpgradePoint.Moment.AT_REST))
                .isNotEmpty()
                .allMatch(result -> result.verdict() == Verdict.SAME);
    }
}
