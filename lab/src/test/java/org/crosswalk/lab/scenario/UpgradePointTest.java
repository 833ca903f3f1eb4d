package org.crosswalk.lab.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.scenario.UpgradeJudge.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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

    static List<Path> recordingsOfFormat14() throws IOException {
        return Recording.filesIn(FOLDER.resolve("ddbad5c7"));
    }

    /** Each has the disks that ddbad5c7 left at the scenario's line "The upgrade is here". */
    @ParameterizedTest
    @MethodSource("recordingsOfFormat14")
    void aNumberThatAHostGaveUnderFormat14PassesToANewcomer(Path file) throws IOException {
        assertThat(new UpgradeJudge(Recording.read(file)).judge(UpgradePoint.Moment.AT_REST))
                .filteredOn(result -> result.verdict() != Verdict.NOT_JUDGED)
                .extracting(UpgradeJudge.Result::verdict)
                .containsExactly(Verdict.SAME);
    }

    static List<Path> recordingsOfFormat17() throws IOException {
        return Recording.filesIn(FOLDER.resolve("518cc288"));
    }

    @ParameterizedTest
    @MethodSource("recordingsOfFormat17")
    void anEditFindsItsRowThoughFormat17GaveThatAnotherBirth(Path file) throws IOException {
        assertThat(new UpgradeJudge(Recording.read(file)).judge(UpgradePoint.Moment.AT_REST))
                .extracting(UpgradeJudge.Result::verdict)
                .containsOnly(Verdict.SAME);
    }

    /** That release stored a corrected key as it was sent, and today's stores it otherwise. */
    @Test
    void aCorrectedKeyOfFormat17CanBeTakenBack() throws IOException {
        Recording recording = Recording.read(
                Recording.fileOf(FOLDER.resolve("518cc288/mended"), "a-visit-after-a-new-number-brings-her-exams"));

        assertThat(new UpgradeJudge(recording).judge(UpgradePoint.Moment.AT_REST))
                .filteredOn(result -> result.verdict() != Verdict.NOT_JUDGED)
                .extracting(UpgradeJudge.Result::verdict)
                .containsExactly(Verdict.AS_RETYPED);
    }

    /** Such a swap is refused now, so only an old log has one, and the judge cannot retype it. */
    @Test
    void aSwapThatAHostMadeInOneTransactionUnderFormat16Stands() throws IOException {
        Recording recording = Recording.read(
                Recording.fileOf(FOLDER.resolve("3925fc24"), "a-host-has-swapped-numbers-in-one-transaction"));
        Scenario scenario = new Scenario(Path.of(recording.name()), recording.text());

        assertThat(recording.points()).extracting(Recording.Point::isWhole).containsExactly(false, true);
        for (Recording.Point point : recording.points()) {
            var playing = new UpgradePoint(scenario, scenario.virtualNetwork(), point, UpgradePoint.Moment.AT_REST);
            playing.play();
            assertThat(playing.upgraded()).isEqualTo(point.contents());
        }
    }

    /** The old release logged an accepted delete beside an insert just as one that was not accepted, which must erase nothing. */
    @Test
    void anUpgradeCannotTellWhetherTheDeleteBeforeAResitWasAccepted() throws IOException {
        Path withGrant = Recording.fileOf(FOLDER.resolve("netted"), "4-a-resit-in-one-transaction-ends-the-old-exam");
        Path without = Recording.fileOf(FOLDER.resolve("netted"), "4-a-resit-before-a-grant-leaves-the-old-remark");

        assertThat(allButTheDefinition(withGrant)).isNotEmpty().isEqualTo(allButTheDefinition(without));
        anUpgradeAtAnyLineChangesNothing(without);
        assertThat(new UpgradeJudge(Recording.read(withGrant)).judge(UpgradePoint.Moment.AT_REST))
                .noneMatch(result -> result.verdict().isBad());
    }

    private static Map<String, String> allButTheDefinition(Path file) throws IOException {
        Map<String, String> records = new HashMap<>();
        Recording.read(file).points().getLast().disks().forEach((peer, disk) -> {
            for (List<byte[]> record : Lists.partition(disk, 2)) {
                String key = new String(record.getFirst(), ISO_8859_1);
                if (!key.startsWith("D") && !key.contains("kept definition")) {
                    records.put(peer + key, new String(record.getLast(), ISO_8859_1));
                }
            }
        });
        return records;
    }
}
