package org.crosswalk.core.admission.reach;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.program.Places;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;

/** In each network, a change of the mapping named {@code stuck} has not got from north to west. Far asks what it may bring. */
class ReachTest {
    private static final String SCHEMA = """
        CREATE TABLE course (code TEXT PRIMARY KEY, title TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course TEXT REFERENCES course, campus TEXT, grade INTEGER);
        CREATE TABLE enrolment (id INTEGER, campus TEXT, PRIMARY KEY (id, campus));
        """;
    private static final String GRADES = "mapping stuck: north.exam(id: i, grade: g) -> west.exam(id: i, grade: g).";
    private static final int GRADE = 3;

    private Plan plan;
    private int stuck;

    private Reach reach(String mappings, boolean isOverruled) {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings));
        int port = 7_000;
        for (String peer : List.of("north", "west", "far")) {
            files.put("peers/" + peer + "/schema.sql", SCHEMA);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"".formatted(port, port + 1));
            port += 2;
        }
        plan = new Plan(NetworkReader.read(files), "far", new byte[32], new byte[32]);
        stuck = plan.heads(plan.mappings.stream().map(Mapping::name).toList().indexOf("stuck"))[0].id;
        return new Reach(plan, _ -> isOverruled);
    }

    private List<String> names(Stream<Place> places) {
        return places.map(place -> {
                    Table table = plan.rels.get(place.table()).table;
                    return table.name()
                            + (place.isColumn()
                                    ? "." + table.columns().get(place.column()).name()
                                    : "")
                            + (place.isGuarded() ? " if enrolled" : "");
                })
                .distinct()
                .toList();
    }

    @Test
    void anUpdateReachesOnlyTheColumnsThatAreMadeFromIt() {
        Reach reach = reach(
                GRADES
                        + "mapping on: west.exam(id: i, grade: g, campus: c) -> far.exam(id: i, grade: g * 10, campus: c).",
                false);

        assertThat(names(reach.atMost(stuck, Effect.written(GRADE)))).containsExactly("exam.grade");
        assertThat(reach.isTested(stuck, Effect.written(GRADE))).isFalse();
    }

    @Test
    void anUpdateOfATestedColumnMovesRows() {
        Reach reach = reach(GRADES + "mapping on: west.exam(id: i, grade: g), g > 5 -> far.exam(id: i).", false);

        assertThat(names(reach.atMost(stuck, Effect.written(GRADE)))).containsExactly("exam");
        assertThat(reach.isTested(stuck, Effect.written(GRADE))).isTrue();
    }

    @Test
    void aRowDoesNotComeBackToATableThatItHasBeenIn() {
        Reach reach = reach(GRADES + "mapping on: west.exam(id: i) -> far.exam(id: i).", false);
        Route fromFar = Route.of(Places.of(plan.rel("exam").id, 0));

        assertThat(names(reach.of(stuck, Effect.APPEARS, Route.EMPTY))).containsExactly("exam");
        assertThat(names(reach.of(stuck, Effect.APPEARS, fromFar))).isEmpty();
    }

    @Test
    void anotherConstantLeavesOnlyRivalsUntilItsTableIsOverruled() {
        String mappings = """
            mapping stuck: north.exam(id: i) -> west.exam(id: i, campus: 'west').
            mapping on: west.exam(id: i, campus: 'far') -> far.exam(id: i).
            """;

        assertThat(reach(mappings, false).atMost(stuck, Effect.APPEARS))
                .isNotEmpty()
                .allMatch(place -> place.rivalHead() != 0);
        assertThat(names(reach(mappings, true).atMost(stuck, Effect.APPEARS).filter(place -> place.rivalHead() == 0)))
                .containsExactly("exam");
    }

    @Test
    void aRowThatKeepsItsSubjectComesOnlyThroughAnOpenGuard() {
        Reach reach = reach(
                GRADES + "mapping on: west.exam(id: i), west.enrolment(id: i, campus: 'far') -> far.exam(id: i).",
                false);

        assertThat(names(reach.atMost(stuck, Effect.APPEARS))).containsExactly("exam if enrolled");
    }

    @Test
    void aChildBringsTheCellsOfTheParentThatItRepeats() {
        Reach reach = reach(GRADES + """
            mapping on: west.exam(id: i, course: k), west.course(code: k, title: t)
              -> far.exam(id: i, course: k), far.course(code: k, title: t).
            """, false);

        assertThat(names(reach.atMost(stuck, Effect.APPEARS).filter(Place::isRepeatedParent)))
                .containsExactly("course.title");
    }
}
