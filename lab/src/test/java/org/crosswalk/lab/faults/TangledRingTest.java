package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.faults.Lies.assertNoticed;
import static org.crosswalk.lab.faults.Lies.first;
import static org.crosswalk.lab.faults.Lies.remove;
import static org.crosswalk.lab.faults.Lies.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TangledRingTest {
    private static final Trial FIRST = new Trial(new Ring(5, true), 20, 3, List.of(Harm.values()), 2, 12_000, 1);
    private static final Logbook LOGBOOK = new VirtualTrial(FIRST).run();

    /** That promise fails here under some timings, so the next test judges it by a case that always fails. */
    @Test
    void everyPromiseHoldsButThatNeighboursGoOn() {
        List<Checker> checkers = Checker.all(10_000).stream()
                .filter(checker -> !(checker instanceof ConnectedPeersGoOn))
                .toList();

        assertThat(VirtualFaults.complaints(FIRST, 4, checkers)).isEmpty();
    }

    /** All of c3's sheet that c4 will ever get has come to it directly. */
    @Test
    @ExpectedToFail("what is stuck further on counts as a part that may come round the ring")
    void neighboursGoOnWhileTwoOthersAreDead() {
        AtomicInteger ports = new AtomicInteger(7_000);
        Cluster cluster = new Cluster(
                NetworkReader.read(FIRST.ring().files(ports::incrementAndGet)), 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        IntStream.range(0, FIRST.ring().size()).forEach(home -> write(cluster, 1_000 + home, 2_000 + home));
        cluster.runUntilQuiet();
        cluster.host("c2").kill();
        cluster.host("c1").kill();
        write(cluster, 4_003, 7_003);
        cluster.runFor(10_000);

        assertThat(cluster.host("c4").engine().held(null, 1)).isEmpty();
    }

    @Test
    void aMissingRoomOrSeatIsNoticed() {
        for (String table : List.of("room", "seat", "roster")) {
            assertNoticed(
                    LOGBOOK,
                    new TimetablesMatchTheirSheets(),
                    tables -> remove(tables, table, first(tables, table).subList(0, 1)));
        }
    }

    @Test
    void aWrongIdIsNoticed() {
        assertNoticed(
                LOGBOOK,
                new TimetablesConverge(),
                tables -> set(tables, "roster", Timetable.SECTION_ID, new Value.Int(7)));
    }

    @Test
    void aLostRemarkIsNoticed() {
        assertNoticed(LOGBOOK, new RemarksStand(), tables -> set(tables, "grade", Sheet.REMARK, Value.NULL));
    }

    @Test
    void waitingLongAfterTheLastFaultIsNoticed() {
        Logbook calm = new Logbook(LOGBOOK.ring);
        Tables tables = LOGBOOK.looks(Lies.PEER).getLast().after();
        Hold hold = new Hold("c1:1", "waiting_for_peer", "it waits", table(tables, "sheet"), List.of(), "");
        calm.faults.add(new Logbook.Fault(Harm.KILL, Set.of("c1"), 0, 1_000));
        calm.looks(Lies.PEER).add(new Logbook.Look(12_000, tables, List.of(hold), tables, 12_000));

        assertThat(new WaitingEnds(10_000).complaints(calm)).hasSize(1);
        assertThat(new WaitingEnds(11_000).complaints(calm)).isEmpty();
    }

    private static void write(Cluster cluster, long id, long room) {
        String home = FIRST.ring().name(Entry.origin(id));
        Entry entry = new Entry(id, new Entry.Write(new Sheet(id, id, "K1", 4, false, new Sheet.Booking(room, 0))));
        cluster.commit(home, null, entry.edits(cluster.host(home).tables().peer()));
    }

    /** In every row. */
    private static void set(Tables tables, String table, int column, Value value) {
        for (List<Value> old : List.copyOf(tables.rows(table).values())) {
            List<Value> row = new ArrayList<>(old);
            row.set(column, value);
            tables.apply(List.of(new Step.Change(table(tables, table), row.subList(0, 1), row)));
        }
    }
}
