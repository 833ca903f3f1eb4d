package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North has a placeholder for an applicant's passport, and sends south the students who visit it. */
class WithdrawnPlaceholderTest implements Observer {
    private static final String PASSPORT = "X1234567";

    private final Network network = Networks.of("""
        CREATE TABLE applicant (id INTEGER PRIMARY KEY);
        CREATE TABLE student (passport TEXT PRIMARY KEY, nr INTEGER UNIQUE);
        CREATE TABLE visit (student INTEGER PRIMARY KEY);
        CREATE TABLE visitor (id INTEGER PRIMARY KEY, passport TEXT);
            CREATE TABLE stay (student INTEGER PRIMARY KEY);
        CREATE TABLE card (passport TEXT PRIMARY KEY);
        CREATE TABLE loan (student INTEGER PRIMARY KEY);
        """, """
        mapping a: office.applicant(id: s) -> north.student(passport: p, nr: s).
        mapping b: north.student(nr: s, passport: p), north.visit(student: s) -> south.visitor(id: s, passport: p).
            mapping c: north.student(nr: s, passport: p), north.stay(student: s) -> south.student(nr: s, passport: p).
        mapping d: north.student(nr: s, passport: p), north.loan(student: s) -> south.card(passport: p).
        """, "office", "north", "south");
    private final Table visit = Networks.table(network, "north", "visit");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private boolean isPassportSent;

    @BeforeEach
    void apply() {
        cluster.startAll();
        commit("office", insert(Networks.table(network, "office", "applicant"), 1));
    }

    @Test
    void thePassportOfAVisitorIsSent() {
        commit("north", insert(visit, 1));
        fillInThePassport();
        assertThat(isPassportSent).isTrue();
    }

    @Test
    void thatOfAStudentWhoNeverVisitedIsNot() {
        fillInThePassport();
        assertThat(isPassportSent).isFalse();
    }

    @Test
    void norThatOfOneWhoHasLeft() {
        commit("north", insert(visit, 1));
        commit("north", delete(visit, 1));
        fillInThePassport();
        assertThat(isPassportSent).isFalse();
    }

    @Test
    void norIfItWasHerKeyThere() {
        Table stay = Networks.table(network, "north", "stay");
        commit("north", insert(stay, 1));
        commit("north", delete(stay, 1));
        fillInThePassport();
        assertThat(isPassportSent).isFalse();
    }

    @Test
    @ExpectedToFail(
            "the neighbour may have entered rows under that key, and has no name by which to find the real id later")
    void norIfThatKeyCameWithoutHerNumber() {
        Table loan = Networks.table(network, "north", "loan");
        commit("north", insert(loan, 1));
        commit("north", delete(loan, 1));
        fillInThePassport();
        assertThat(isPassportSent).isFalse();
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        isPassportSent |= to.equals("south") && new String(frame, ISO_8859_1).contains(PASSPORT);
    }

    private void fillInThePassport() {
        List<Value> key = cluster.host("north")
                .tables()
                .rows("student")
                .keySet()
                .iterator()
                .next();
        Table student = Networks.table(network, "north", "student");
        commit("north", new Edit.Update(student, key, Map.of(0, Networks.value(PASSPORT))));
    }

    private void commit(String peer, Edit edit) {
        cluster.commit(peer, null, List.of(edit));
        cluster.runUntilQuiet();
    }
}
