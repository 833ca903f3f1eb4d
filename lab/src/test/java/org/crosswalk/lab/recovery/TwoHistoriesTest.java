package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was entered after a backup or a snapshot is kept, next to what is entered once that has been put back. */
class TwoHistoriesTest {
    private final Exams net = new Exams("north>south south>west");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerThatGoesBackUnnoticedWithItsOnlyNeighbourGetsItsLogFromBeyond(boolean reopensAsAProcessDoes) {
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        MemoryStore north = net.host("north").disk().copy();
        MemoryStore south = net.host("south").disk().copy();
        net.enter("north", "exam", 5);
        net.cluster.runUntilQuiet();

        net.host("north").restore(north);
        net.host("south").restore(south);
        net.cluster.startAll();
        if (reopensAsAProcessDoes) {
            net.cluster.runUntil(() -> net.host("north").core().isRecovering(), 10_000);
            net.host("north").kill();
            net.cluster.runFor(1_000);
        }
        net.start("north");

        assertThat(net.staying()).map(peer -> net.count(peer, "exam")).containsOnly(6);
    }

    @Test
    void aDeleteOrANewKeyEndsOnlyTheRowThatItsAuthorSaw() {
        MemoryStore backup = net.backUp("north");
        commit(insert(7, 1), insert(8, 2));

        editRestored(backup, insert(7, 3), insert(8, 4), update(7, 0, 107), delete(8));

        assertThat(net.staying()).map(this::exams).containsOnly(List.of("107 3", "7 1", "8 2"));
    }

    @Test
    void aRegradeFollowsOrIsListedIfTheOtherHistoryHasRenumberedOrDeletedItsRow() {
        commit(insert(1, 5), insert(2, 5), insert(3, 5), insert(4, 5), insert(5, 5), update(4, 1, 6), update(5, 1, 6));
        MemoryStore backup = net.backUp("north");
        commit(update(1, 0, 101), update(2, 1, 9), delete(3));

        editRestored(backup, update(1, 1, 9), update(3, 1, 9), update(2, 0, 102), update(4, 0, 104), delete(5));

        assertThat(exams("north")).containsExactly("101 9", "102 5", "104 6");
        assertThat(net.host("north").engine().status().orphans().count()).isEqualTo(2);
    }

    @Test
    void aRegradeBeatsAnEarlierOneOfTheLostDiskWhoseClockWasAhead() {
        commit(insert(1, 5), insert(2, 5), insert(3, 5));
        MemoryStore backup = net.backUp("north");
        net.host("north").skewClock(Duration.ofDays(1).toMillis());
        commit(update(1, 1, 6), update(2, 1, 6), update(3, 1, 6));
        net.host("north").skewClock(0);

        editRestored(backup, update(1, 1, 8), update(1, 1, 9), update(2, 1, 9));
        assertThat(net.staying()).map(this::exams).containsOnly(List.of("1 9", "2 9", "3 6"));

        commit(update(2, 1, 4));
        net.wipe("north");
        assertThat(net.staying()).map(this::exams).containsOnly(List.of("1 9", "2 4", "3 6"));
    }

    @Test
    void aRowThatWasOnlyTypedAgainIsOneRow() {
        MemoryStore backup = net.backUp("north");
        commit(insert(7, 1), insert(8, 2), insert(9, 2), update(9, 1, 3), insert(10, 2), update(10, 1, 3));

        editRestored(
                backup,
                insert(7, 1),
                update(7, 0, 107),
                insert(8, 2),
                delete(8),
                insert(9, 3),
                delete(9),
                insert(10, 2),
                delete(10));

        assertThat(net.staying()).map(this::exams).containsOnly(List.of("10 3", "107 1"));
    }

    @Test
    void anOldRowThatPassesThroughAKeySparesTheOneThatItsAuthorNeverSaw() {
        commit(insert(1, 5));
        MemoryStore backup = net.backUp("north");
        commit(insert(7, 1));

        editRestored(backup, update(1, 0, 7), delete(7));

        assertThat(net.staying()).map(this::exams).containsOnly(List.of("7 1"));
    }

    /** A spare that had run beside its original would leave the same log, and there the later stamp is right. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onceThatTimeHasComeOrOnAPlainCopyTheRegradeIsListed(boolean isPlainCopy) {
        commit(insert(1, 5), insert(2, 5));
        MemoryStore backup = isPlainCopy ? net.host("north").disk().copy() : net.backUp("north");
        net.host("north").skewClock(Duration.ofHours(1).toMillis());
        commit(update(1, 1, 6));
        net.host("north").skewClock(0);
        net.host("south").kill();
        net.host("north").restore(backup);
        net.start("north");
        commit(update(1, 1, 9), update(2, 1, 8));

        net.host("north").skewClock(isPlainCopy ? 0 : Duration.ofHours(2).toMillis());
        net.start("south");

        assertThat(net.staying()).map(this::exams).containsOnly(List.of("1 6", "2 8"));
        assertThat(net.host("north").engine().status().collisions().rows())
                .singleElement()
                .asString()
                .contains("exam(id = 1)", "old copy");
    }

    @Test
    void whatACopyHasOnlyInheritedIsNotListed() {
        commit(insert(1, 5));
        net.host("south").kill();
        commit(update(1, 1, 6));
        MemoryStore copy = net.host("north").disk().copy();
        net.start("south");
        commit(update(1, 1, 7));

        net.host("north").restore(copy);
        net.start("north");

        assertThat(exams("north")).containsExactly("1 7");
        assertThat(net.host("north").engine().status().collisions().count()).isZero();
    }

    @Test
    void whatIsSentAgainHasNotWaitedSince1970() {
        commit(insert(1, 5));
        net.host("west").kill();
        net.wipe("south");

        assertThat(net.host("south").engine().status().state()).isEqualTo("recovering");
        assertThat(net.host("north").engine().firstInLine()).doesNotContainValue(Instant.EPOCH);
    }

    private void editRestored(MemoryStore backup, Edit... edits) {
        net.host("south").kill();
        net.host("north").restore(backup);
        net.start("north");
        commit(edits);
        net.start("south");
    }

    /** Each in a transaction of its own. */
    private void commit(Edit... edits) {
        for (Edit edit : edits) {
            assertThat(net.cluster.commit("north", null, List.of(edit))).isInstanceOf(Outcome.Committed.class);
        }
        net.cluster.runUntilQuiet();
    }

    private Edit insert(int id, int grade) {
        return new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(id), 1, new Value.Int(grade)));
    }

    private Edit update(int id, int column, int value) {
        return new Edit.Update(
                net.table("north", "exam"), List.of(new Value.Int(id)), Map.of(column, new Value.Int(value)));
    }

    private Edit delete(int id) {
        return new Edit.Delete(net.table("north", "exam"), List.of(new Value.Int(id)));
    }

    private List<String> exams(String peer) {
        return net.host(peer).read().rows("exam").values().stream()
                .map(row -> Values.text(row.get(0)) + " " + Values.text(row.get(1)))
                .sorted()
                .toList();
    }
}
