package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing of the history that a recovery or a restore replaces passes for the new one's. */
class NewLifeTest {
    @Test
    void aStreamResumesOnASnapshotOnlyFromTheStepsThatItHas() {
        Exams net = new Exams("north>south");
        Host north = net.host("north");
        net.host("south").kill();
        net.enter("north", "exam", 1);
        MemoryStore snapshot = north.disk().copy();
        long shared = north.engine().lastStep();
        net.enter("north", "exam", 1);
        LongUnaryOperator lost = north.engine().streamSeries();

        north.restore(snapshot);
        net.start("north");
        assertThat(north.engine().streamSeries().applyAsLong(shared + 1)).isNotEqualTo(lost.applyAsLong(shared + 1));
        net.enter("north", "exam", 2);

        long other = north.engine().streamSeries().applyAsLong(shared + 1);
        for (int restarts = 0; restarts < 3; restarts++) {
            LongUnaryOperator now = north.engine().streamSeries();
            assertThat(now.applyAsLong(shared)).isEqualTo(lost.applyAsLong(shared));
            assertThat(now.applyAsLong(shared + 1)).isEqualTo(other).isNotEqualTo(lost.applyAsLong(shared + 1));
            north.kill();
            net.start("north");
        }
    }

    private static final String CHAIN = "north>relay relay>south relay>field";

    /** The rows come back only if the relay's second life is beyond the ends that it has issued in its first. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, -30", "400, 0", "400, 400"})
    void countsGoOnWhoeverGreetsFirstAndWhateverTheClockSays(int yearsAheadAtFirst, int yearsAheadThen) {
        Exams net = new Exams(CHAIN);
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.host("relay").skewClock(Duration.ofDays(365L * yearsAheadAtFirst).toMillis());
        net.wipe("relay");
        net.redefine("relay>south relay>field");
        net.host("south").kill();
        net.host("relay").skewClock(Duration.ofDays(365L * yearsAheadThen).toMillis());
        net.wipe("relay", "field");
        net.start("south");

        net.redefine(CHAIN);

        assertThat(net.cluster.hosts()).allMatch(host -> net.count(host.name(), "exam") == 2);
    }

    @Test
    void aSnapshotIsNoticedAfterAJointRecovery() {
        Exams net = new Exams("north>south north>east");
        net.enter("north", "exam", 200);
        net.wipe("south");
        MemoryStore snapshot = net.host("south").disk().copy();
        net.wipe("north", "south");
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();

        net.host("south").restore(snapshot);
        net.start("south");

        assertThat(net.count("south", "exam")).isEqualTo(201);
    }

    @Test
    void aSnapshotFromARecoveryRecoversAgain() {
        Exams net = new Exams("north>south");
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.host("south").kill();
        net.wipe("north");
        MemoryStore snapshot = net.host("north").disk().copy();
        net.start("south");

        net.host("north").restore(snapshot);
        net.start("north");

        assertThat(net.host("north").engine().status().state()).isEqualTo("ready");
        assertThat(net.count("north", "exam")).isEqualTo(2);
    }

    @Test
    void aRequestThatAnOldCopyCommitsAgainIsReportedAndKeepsItsFirstAnswer() {
        Exams net = new Exams("north>south");
        List<Edit> edits = List.of(new Edit.Insert(net.table("north", "room"), Map.of(0, new Value.Int(1))));
        MemoryStore backup = net.backUp("north");
        Outcome first = net.cluster.commit("north", "sheet-17", edits);
        net.cluster.runUntilQuiet();
        net.host("south").kill();
        net.host("north").restore(backup);
        net.start("north");
        net.cluster.commit("north", "sheet-17", edits);

        net.start("south");
        net.wipe("north");

        assertThat(net.cluster.commit("north", "sheet-17", edits)).isEqualTo(first);
        assertThat(net.host("north").engine().status().collisions().rows())
                .anyMatch(words -> words.contains("sheet-17"));
    }

    @Test
    void eachRestoreBeginsASeriesOfStepsBeforeItMeetsANeighbour() {
        Exams net = new Exams("north>south");
        net.enter("north", "exam", 1);
        net.host("south").kill();
        MemoryStore backup = net.backUp("north");

        for (int times = 0; times < 2; times++) {
            Set<Long> replaced = allSeries(net.host("north"));
            net.host("north").restore(backup);
            net.start("north");
            assertThat(allSeries(net.host("north"))).doesNotContainAnyElementsOf(replaced);
        }
    }

    /** Those of all its steps, and of the next. */
    private static Set<Long> allSeries(Host host) {
        return LongStream.rangeClosed(0, host.engine().lastStep() + 1)
                .map(host.engine().streamSeries())
                .boxed()
                .collect(Collectors.toSet());
    }
}
