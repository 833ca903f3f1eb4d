package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.faults.Lies.assertNoticed;
import static org.crosswalk.lab.faults.Lies.first;
import static org.crosswalk.lab.faults.Lies.remove;
import static org.crosswalk.lab.faults.Lies.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One small run, which must keep every promise. Its record is then falsified, to show that each checker can fail. */
class TrialTest {
    static final Trial TRIAL = new Trial(new Ring(5), 25, 4, Harm.PLAIN, 2, 2_000, 1);

    /** The machine may be busy, so {@link VirtualFaultsTest} judges the ten seconds of this trial. */
    private static final long WITHIN_MS = Patience.LIMIT.toMillis();

    @SuppressWarnings("NullAway.Init")
    private static Logbook logbook;

    @BeforeAll
    static void run() throws IOException, InterruptedException {
        logbook = TRIAL.run();
    }

    @Test
    void everyPromiseHolds() {
        assertThat(logbook.faults.stream().map(Logbook.Fault::harm)).containsAll(Harm.PLAIN);
        assertThat(logbook.acks).hasSizeGreaterThan(30);
        assertThat(Checker.all(WITHIN_MS))
                .allSatisfy(checker -> assertThat(checker.complaints(logbook)).isEmpty());
    }

    @Test
    void aLostEntryIsNoticed() {
        assertNoticed(logbook, new NothingAcknowledgedIsLost(), tables -> remove(tables, "tally", Sheet.key(0)));
    }

    @Test
    void aMissingGradeIsNoticed() {
        Consumer<Tables> lie =
                tables -> remove(tables, "grade", first(tables, "grade").subList(0, 1));
        assertNoticed(logbook, new TransactionsAreWhole(), lie);
        assertNoticed(logbook, new PeersConverge(WITHIN_MS), lie);
    }

    @Test
    void anOrphanIsNoticed() {
        assertNoticed(
                logbook,
                new ReadsKeepTheSchema(),
                tables -> remove(tables, "sheet", first(tables, "sheet").subList(0, 1)));
    }

    @Test
    void aSkippedEntryIsNoticed() {
        assertNoticed(
                logbook,
                new OriginsKeepTheirOrder(),
                tables -> List.copyOf(tables.rows("sheet").keySet()).stream()
                        .filter(key -> Sheet.number(key, Sheet.ID) / Ring.MOST_CAMPUSES % 2 == 0)
                        .forEach(key -> remove(tables, "sheet", key)));
    }

    @Test
    void aChangedMarkIsNoticed() {
        assertNoticed(logbook, new RowsHaveSupport(), tables -> {
            List<Value> row = new ArrayList<>(first(tables, "grade"));
            row.set(Sheet.MARK, new Value.Int(Sheet.number(row, Sheet.MARK) + 1));
            tables.apply(List.of(new Step.Change(table(tables, "grade"), row.subList(0, 1), row)));
        });
    }

    @Test
    void aLateSheetIsNoticed() {
        assertThat(new ConnectedPeersGoOn(-1_000).complaints(logbook)).isNotEmpty();
    }
}
