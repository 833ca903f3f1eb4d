package org.crosswalk.core.oldnames;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected names were recorded from a build of 0487a0a. */
class OldNamesTest {
    private static final String SCHEMA = """
            CREATE TABLE course (id INT PRIMARY KEY, code INT NOT NULL UNIQUE);
            CREATE TABLE note (id INT PRIMARY KEY, text INT);
            CREATE TABLE mark (id INT PRIMARY KEY, student INT, course INT);
            CREATE TABLE exam (student INT, course INT, grade INT, PRIMARY KEY (student, course));
            """;
    private static final String MAPPINGS = """
            mapping by_code: a.exam(course: c) -> b.course(id: x, code: c).
            mapping by_cell: a.exam(student: s, course: c) -> b.exam(student: s, course: c, grade: x).
            mapping by_keys: a.exam(course: c, grade: g), a.course(code: c) -> b.course(id: x, code: y), b.note(id: x, text: g).
            mapping round_a_cycle: a.note(text: t) -> b.note(id: x, text: t).
            mapping note_back: b.note(id: i, text: t) -> a.note(id: i, text: t).
            mapping by_columns: a.exam(student: s, course: c) -> b.mark(id: x, student: s, course: c).
            mapping mark_back: b.mark(student: s, course: c) -> a.exam(student: s, course: c).
            """;

    private final Network network = NetworkReader.read(Map.of(
            "peers/a/schema.sql", SCHEMA,
            "peers/b/schema.sql", SCHEMA,
            "peers/a/peer.toml", "api = \"127.0.0.1:7001\"\nlink = \"127.0.0.1:7002\"",
            "peers/b/peer.toml", "api = \"127.0.0.1:7003\"\nlink = \"127.0.0.1:7004\"",
            "mappings/all.map", MAPPINGS));
    private final OldNames names = new OldNames(network, new byte[32]);

    @ParameterizedTest
    @CsvSource({
        "by_cell, x, 0c33ff73d1014a19d3df7378293cbf98, 1ed413bd3113e2942ce32932ca4e1c80",
        "by_code, x, ae37775622bc9df20f16d41eef18ec7e, 47b901bf84a7d0e04e568a58b96853a2",
        "by_columns, x, 3b79ff5b8b11489ad609f03beab5feca, 7bde422ab6e547cf05e02453272b034a",
        "by_keys, x, c57320f03329429ed988db050afb7142, 47a246e530d522f64ba11c63e53226a2",
        "by_keys, y, bad8f1040944cf436a17e5eb29095ed9, e59ac51b5a5c8ac267b0c51c4f272e61",
        "round_a_cycle, x, fcbc09abcf6ad1bbb012e092bc18b8c5, 0000000000000000b012e092bc18b8c5"
    })
    void anInventionHasItsOldName(String name, String variable, String fromValues, String fromPlaceholders) {
        Mapping mapping = network.mappings().stream()
                .filter(one -> one.name().equals(name))
                .findFirst()
                .orElseThrow();
        int slot = mapping.variables().indexOf(variable);
        assertThat(Values.text(names.ofVariable(mapping, slot, (atom, column) -> new Value.Int(10L * atom + column))))
                .endsWith(fromValues);
        assertThat(Values.text(names.ofVariable(
                        mapping, slot, (atom, column) -> new Value.Placeholder(10L * atom + column, 1))))
                .endsWith(fromPlaceholders);
    }

    @Test
    void aCodeAndAnUnknownCellHaveTheirOldNames() {
        Table course = requireNonNull(network.peer("b").tables().get("course"));
        assertThat(Values.text(names.ofCode("b", course, List.of(1), List.of(new Value.Int(1)))))
                .endsWith("ae37775622bc9df20f16d41eef18ec7e");
        assertThat(Values.text(names.ofCell("b", course, 1, List.of(new Value.Int(0)))))
                .endsWith("ada8300739f21808250970cee961ab20");
    }
}
