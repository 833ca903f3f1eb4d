package org.crosswalk.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.crosswalk.process.Applied;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeTest {
    private static final String PEOPLE =
            "mapping people: north.student(id: s, name: n) -> south.person(id: p, name: n).";

    @Test
    void aPreviewNamesTheTablesThatAHoldCanEmpty() {
        Change change = new Change(network(""), network("CHECK (grade <= 10)"));

        assertThat(change.reach()).containsExactly("north.exam", "north.student", "south.exam");
        assertThat(change.reachByHolds()).containsExactly("south.student");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mapping people: north.student(id: s, name: n, email: e) -> south.person(id: p, name: n, email: e).",
                "mapping persons: north.student(id: s, name: n) -> south.person(id: p, name: n).",
                "mapping people: north.student(id: s, name: n) -> south.person(id: q, name: n)."
            })
    void aChangeThatRenamesInventedIdsIsRefusedUnlessForced(String mapping) {
        Change change = new Change(people(PEOPLE), people(mapping));

        assertThat(change.renamedIds()).containsExactly("south.person.id");
        assertThatThrownBy(() -> Applied.requireNoneRenamed(change)).hasMessageContaining("--rename-ids");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "mapping people: north.student(id: s, name: n), s > 5 -> south.person(id: p, name: upper(n)).",
                "mapping people: north.student(name: n, id: s) -> south.person(id: p, name: n).",
                PEOPLE + " mapping more: north.student(id: s, email: e) -> south.person(id: p, email: e)."
            })
    void oneThatKeepsThemOrDropsTheirRowsIsNot(String mapping) {
        assertThat(new Change(people(PEOPLE), people(mapping)).renamedIds()).isEmpty();
    }

    @Test
    void aMappingThatClosesOrOpensACycleRenamesTheIdsOnIt() {
        String out = "mapping people: north.student(id: s, name: n) -> south.person(id: p, number: s, name: n).";
        String back = "mapping back: south.person(number: s, name: n) -> north.student(id: s, name: n).";

        assertThat(new Change(people(out), people(out + back)).renamedIds()).containsExactly("south.person.id");
        assertThat(new Change(people(out + back), people(out)).renamedIds()).containsExactly("south.person.id");
    }

    @Test
    @ExpectedToFail("a placeholder's name has the number of its variable in it")
    void aMappingCanCarryOneMoreColumnAndKeepItsInventedIds() {
        String wider = PEOPLE.replace("name: n", "name: n, email: e");
        assertThat(new Change(people(PEOPLE), people(wider)).renamedIds()).isEmpty();
    }

    private static Network people(String mappings) {
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql", "CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT, email TEXT);",
                "peers/north/peer.toml", "api = \"north:1\"\nlink = \"north:2\"",
                "peers/south/schema.sql",
                        "CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT, email TEXT, number INTEGER);",
                "peers/south/peer.toml", "api = \"south:1\"",
                "mappings/all.map", mappings));
    }

    private static Network network(String check) {
        String schema =
                "CREATE TABLE student (id INTEGER PRIMARY KEY); CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER %s);";
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql", schema.formatted(check),
                "peers/north/peer.toml", "api = \"north:1\"\nlink = \"north:2\"",
                "peers/south/schema.sql", schema.formatted(""),
                "peers/south/peer.toml", "api = \"south:1\"",
                "mappings/all.map", "mapping exams: north.exam(id: i, grade: g) -> south.exam(id: i, grade: g)."));
    }
}
