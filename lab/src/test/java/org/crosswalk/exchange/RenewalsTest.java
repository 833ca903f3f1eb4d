package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

/** Screens one exam at a reader, in orders of arrival that take a race between several relays to bring about. */
class RenewalsTest {
    private static final int GRADE = 1;

    private final Catalogue catalogue = new Catalogue(NetworkReader.read(Map.of(
            "peers/home/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);",
            "peers/home/peer.toml", "api = \"127.0.0.1:7001\"\nlink = \"127.0.0.1:7002\"\n",
            "peers/reader/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);",
            "peers/reader/peer.toml", "api = \"127.0.0.1:7003\"\nlink = \"127.0.0.1:7004\"\n",
            "mappings/all.map", "mapping exams: home.exam(id: i, grade: g) -> reader.exam(id: i, grade: g).")));
    private final Batch batch = new Batch(new MemoryStore());
    private final Seals seals = new Seals(_ -> false);
    private final Policy policy = new Policy(catalogue, "reader");
    private final Rows rows = new Rows(batch, seals, policy.self());
    private final Set<Stamp> waiting = new HashSet<>();
    private final Admission admission = new Admission(
            new Exchange.Parts(catalogue, batch, rows, policy, seals),
            new Tables(catalogue, "reader", batch, rows),
            new Holds(catalogue, batch),
            waiting::contains,
            () -> true);
    private final RowId exam = RowId.of(catalogue.relation("reader", "exam"), List.of(new Value.Int(1)));

    @Test
    void anInsertWaitsForTheRenewalOfALaterEndThatCameWithIt() {
        advert(insert(1), 1, 1, 100);
        news(100, 2, 1, false);
        advert(insert(1), 2, 2, 101);

        assertThat(isParked(1)).isTrue();
        assertThat(isParked(1, 2)).isFalse();
    }

    @Test
    void anInsertDoesNotWaitForWhatALaterTransactionBringsBack() {
        advert(insert(1), 1, 1, 100);
        news(100, 2, 1, false);
        advert(insert(1), 3, 3, 101);

        assertThat(isParked(1)).isFalse();
    }

    @Test
    void anOlderTransactionThatLetsACorrectionThroughWaitsForItsRenewal() {
        showExam();
        advert(grade(3, 7), 3, 2, 101);
        news(101, 4, 2, true);
        advert(grade(3, 7), 4, 4, 102);

        assertThat(isParked(2)).isTrue();
        assertThat(isParked(2, 4)).isFalse();
    }

    @Test
    void aRenewalThatAnOlderCorrectionUndercutsWaitsForAnother() {
        showExam();
        news(200, 2, 2, false);
        advert(grade(3, 7), 3, 3, 101);
        show(2, 3);
        news(101, 4, 4, true);
        advert(grade(3, 7), 4, 4, 200);

        assertThat(isParked(4)).isTrue();

        advert(grade(3, 7), 4, 2, 102);

        assertThat(isParked(2, 4)).isFalse();
    }

    @Test
    void aRenewalWaitsForTheTransactionThatLetsTheRowThrough() {
        advert(insert(1), 2, 2, 100);
        waiting.add(stamp(2));
        news(100, 3, 3, true);
        advert(insert(1), 3, 3, 101);

        assertThat(isParked(3)).isTrue();

        waiting.clear();

        assertThat(isParked(2, 3)).isFalse();
    }

    @Test
    void anEndThatComesUnderAnOlderTransactionWaitsForTheValueThatReplacesIt() {
        showExam();
        advert(grade(2, 6), 2, 2, 101);
        news(101, 3, 2, false);
        advert(grade(3, 7), 3, 3, 102);

        assertThat(isParked(2)).isTrue();
        assertThat(isParked(2, 3)).isFalse();
    }

    @Test
    void aRowStaysWhenAllBeforeAWaitingRenewalIsArchived() {
        advert(insert(1), 1, 1, 101);
        for (int renewer = 2; renewer < 40; renewer++) {
            news(99 + renewer, renewer, 1, true);
            advert(insert(1), renewer, 1, 100 + renewer);
            waiting.add(stamp(renewer));
        }
        show(1);
        rows.save();
        assertThat(rows.get(exam).parts).isPositive();

        admission.admit(Map.of(exam, open()), List.of());

        assertThat(rows.get(exam).shown()).isNotNull();
    }

    private void showExam() {
        advert(insert(1), 1, 1, 100);
        advert(grade(1, 5), 1, 1, 100);
        show(1);
    }

    private static Entry insert(int source) {
        return Entry.own(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp(source), false);
    }

    private static Entry grade(int source, int value) {
        return Entry.own(GRADE, Entry.Kind.VALUE, new Value.Int(value), stamp(source), false);
    }

    private void advert(Entry entry, int born, int carrier, long token) {
        Advert advert = new Advert(entry, new Time(stamp(born), 0), new long[] {token}, List.of(), gate(carrier));
        rows.change(exam).adverts.add(advert.by(Advert.Way.RECEIVED));
    }

    private void news(long token, int at, int carrier, boolean renews) {
        rows.change(exam).news.add(new News(token, new Time(stamp(at), 0), gate(carrier), renews));
    }

    private void show(Integer... carriers) {
        admission.admit(Map.of(exam, open(carriers)), List.of());
    }

    /** Whether the first of these would be parked, if they were opened together. */
    private boolean isParked(Integer... carriers) {
        Rows.Opened opened = open(carriers);
        Map<Stamp, ?> objections = admission
                .screening()
                .objections(Map.of(stamp(carriers[0]), Set.of(exam)), Map.of(exam, opened), List.of(), _ -> false);
        opened.closing().forEach(Runnable::run);
        return !objections.isEmpty();
    }

    private Rows.Opened open(Integer... carriers) {
        return rows.open(
                exam, gate -> Set.of(carriers).stream().map(RenewalsTest::stamp).anyMatch(gate.carrier()::equals));
    }

    private static Gate gate(int carrier) {
        return Gate.of(stamp(carrier), List.of());
    }

    private static Stamp stamp(int clock) {
        return new Stamp(clock, Ids.of("home"));
    }
}
