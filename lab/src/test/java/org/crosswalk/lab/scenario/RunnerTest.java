package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A runner that accepted anything would pass every scenario, so each kind of sentence is shown to fail when false. */
class RunnerTest {
    private static final String OPENING = """
            peer north: CREATE TABLE exam (id INTEGER PRIMARY KEY, name TEXT);
            peer south: CREATE TABLE exam (id INTEGER PRIMARY KEY CHECK (id < 9), name TEXT, room INTEGER NOT NULL);
            mapping exams: north.exam(id: e, name: n) -> south.exam(id: e, name: n).
            north commits first: insert exam (1, 'Wilhelmina') (2, 'Bo') (3, 'Cy')
            things settle
            north commits second: delete exam (3)
            north commits bad: insert exam (9, 'Di')
            south shows exam: (1, 'Wilhelmina', ?one) (2, 'Bo', ?two)
            """;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "south shows exam: nothing",
                "south shows exam (id): (1)",
                "south shows exam (id): (1) (1)",
                "south shows exam (id): (1) (2) (3)",
                "south shows exam (id, name): (1, ?) (2, ?)",
                "south shows exam (room): (?same) (?same)",
                "south shows exam (id, room): (1, ?two) (2, ?one)",
                "north and south show 3 rows in exam",
                "south shows at most 1 row in exam",
                "south holds nothing",
                "south holds: bad as type",
                "south holds: second",
                "south holds: bad as check naming west",
                "south took no step",
                "south took one step",
                "south showed bad in one step",
                "south showed nothing of first",
                "south showed second and first in this order",
                "south showed second before first",
                "south never removed a row from exam",
                "south never showed exam (id): (3)",
                "south only ever showed exam (id): (1) (2)",
                "south has never seen 'Wilhelmina'",
                "south counts 0 placeholders",
                "south is recovering",
                "first is stamped after second",
                "north refuses: insert exam (4, 'Ed')",
                "north commits: insert exam (1, 'Twin')"
            })
    void aFalseSentenceFailsAtItsLine(String sentence) throws IOException {
        Scenario scenario = ending(sentence);
        assertThatThrownBy(() -> scenario.playInVirtualTime(0, 1))
                .hasMessageContaining("test.scenario:9 (seed 0)")
                .hasCauseInstanceOf(AssertionError.class);
    }

    @Test
    void aMisspeltSentenceIsNotSkipped() throws IOException {
        Scenario scenario = ending("south hold nothin");
        assertThatThrownBy(() -> scenario.playInVirtualTime(0, 1)).hasMessageContaining(":9: no such sentence");
    }

    private Scenario ending(String sentence) throws IOException {
        return new Scenario(Files.writeString(folder.resolve("test.scenario"), OPENING + sentence));
    }
}
