package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.crosswalk.core.program.InventedIds;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeTest {
    private static final String PEOPLE =
            "mapping people: north.student(id: s, name: n) -> south.person(id: p, name: n).";

    @Test
    void aPreviewNamesTheTablesThatAHoldCanEmpty() {
        DefinitionChange change = new DefinitionChange(network(""), network("CHECK (grade <= 10)"));

        assertThat(change.reach()).containsExactly("north.exam", "north.student", "south.exam");
        assertThat(change.reachByHolds()).containsExactly("south.student");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mapping persons: north.student(id: s, name: n) -> south.person(id: p, name: upper(n)).",
                "mapping people: north.pupil(id: s, name: n) -> south.person(id: p, name: n)."
            })
    void aChangeThatRenamesInventedIdsIsRefusedUnlessForced(String mapping) {
        DefinitionChange change = new DefinitionChange(people(PEOPLE), people(mapping));

        assertThat(InventedIds.renamed(change.before(), change.after())).containsExactly("south.person.id");
        assertThatThrownBy(() -> Applied.requireNoneRenamed(change)).hasMessageContaining("--rename-ids");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "mapping people: north.student(id: s, name: n), s > 5 -> south.person(id: p, name: upper(n)).",
                "mapping people: north.student(name: n, id: s) -> south.person(id: p, name: n).",
                "mapping people: north.student(id: s, name: n, email: e) -> south.person(id: p, name: n, email: e).",
                "mapping persons: north.student(id: s, name: n) -> south.person(id: p, name: n).",
                "mapping people: north.student(id: s, name: n) -> south.person(id: q, name: n).",
                PEOPLE + " mapping more: north.student(id: s, email: e) -> south.person(id: p, email: e)."
            })
    void oneThatKeepsThemOrDropsTheirRowsIsNot(String mapping) {
        assertThat(InventedIds.renamed(people(PEOPLE), people(mapping))).isEmpty();
    }

    @Test
    void norIsOneThatClosesOrOpensACycle() {
        String out = "mapping people: north.student(id: s, name: n) -> south.person(id: p, number: s, name: n).";
        String back = "mapping back: south.person(number: s, name: n) -> north.student(id: s, name: n).";

        assertThat(InventedIds.renamed(people(out), people(out + back))).isEmpty();
        assertThat(InventedIds.renamed(people(out + back), people(out))).isEmpty();
    }

    @Test
    void aRenamingToANameThatAnotherMappingHasHadIs() {
        String second = "mapping second: north.student(id: s, email: e) -> south.person(id: p, email: e).";
        Network before = people(second).after(people(PEOPLE), Edition.stampAfter(5), false);

        assertThat(InventedIds.renamed(before, people(second.replace("second", "people"))))
                .containsExactly("south.person.id");
    }

    @Test
    void aPreviewNamesNoKeptRowsSinceThoseStay() {
        Network before = network("");
        Network kept = new Network(before.peers(), List.of()).after(before, Edition.stampAfter(5), true);
        Network after = new Network(network("DEFAULT 1").peers(), List.of());

        assertThat(new DefinitionChange(kept, after).reach()).doesNotContain("south.exam");
    }

    private static Network people(String mappings) {
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql",
                        "CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT, email TEXT);"
                                + " CREATE TABLE pupil (id INTEGER PRIMARY KEY, name TEXT);",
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
