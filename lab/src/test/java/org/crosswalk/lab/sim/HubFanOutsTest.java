package org.crosswalk.lab.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;

/**
 * A hub sends each exam, with its course's credits, to the one partner at which the student is enrolled. Nothing later of the hub is
 * sealed before a fan-out is, and under load its turns are long, so a fan-out must take few of them.
 */
class HubFanOutsTest {
    private static final List<String> PARTNERS =
            IntStream.range(0, 30).mapToObj(number -> "p" + number).toList();
    private static final int STUDENTS = 420;

    private final Network network = Networks.of(
            """
            CREATE TABLE course (id INTEGER PRIMARY KEY, credits INTEGER);
            CREATE TABLE exam (student INTEGER PRIMARY KEY, course INTEGER, credits INTEGER);
            CREATE TABLE enrolment (student INTEGER, campus TEXT, PRIMARY KEY (student, campus));
            """,
            PARTNERS.stream().map(partner -> """
                mapping to_@: hub.exam(student: s, course: c), hub.course(id: c, credits: n), hub.enrolment(student: s, campus: '@')
                  -> @.exam(student: s, course: c, credits: n).
                """.replace("@", partner)).collect(joining()),
            Stream.concat(Stream.of("hub"), PARTNERS.stream()).toArray(String[]::new));

    private int turnsOfHub;

    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {
        @Override
        public void turned(String peer, Engine engine, List<Step> steps) {
            turnsOfHub += peer.equals("hub") ? 1 : 0;
        }
    });

    @Test
    void lookingAtEachExamForEachPartnerTakesFewTurns() {
        cluster.startAll();
        cluster.commit("hub", null, List.of(insert(atHub("course"), 1, 5)));
        cluster.commit(
                "hub",
                null,
                IntStream.range(0, STUDENTS)
                        .boxed()
                        .flatMap(student -> Stream.of(
                                insert(atHub("exam"), student, 1),
                                insert(atHub("enrolment"), student, PARTNERS.get(student % PARTNERS.size()))))
                        .toList());
        cluster.runUntilQuiet();
        // With no answers coming in, each turn is one that the fan-out needs.
        PARTNERS.forEach(partner -> cluster.host(partner).pause());
        turnsOfHub = 0;
        cluster.commit("hub", null, List.of(update(atHub("course"), 1, 1, 6)));
        cluster.runFor(500);

        assertThat(cluster.host("hub").engine().status().links()).allMatch(link -> link.backlog() > 0);
        assertThat(turnsOfHub).isLessThan(20);
        PARTNERS.forEach(partner -> cluster.host(partner).resume());
        cluster.runUntilQuiet();
        PARTNERS.forEach(partner -> assertThat(
                        cluster.host(partner).tables().rows("exam").values())
                .hasSize(STUDENTS / PARTNERS.size())
                .allMatch(row -> row.get(2).equals(value(6))));
    }

    private Table atHub(String table) {
        return Networks.table(network, "hub", table);
    }
}
