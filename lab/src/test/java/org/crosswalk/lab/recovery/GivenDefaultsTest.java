package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Old rows keep the default that a later column gave them, also on a folder that knows nothing of the earlier definitions. */
class GivenDefaultsTest {
    private static final String ARROWS = "north>south north>west";

    @ParameterizedTest
    @CsvSource({"DEFAULT 1, DEFAULT 2, 1", "DEFAULT 1, '', 1", "'', DEFAULT 2,"})
    void throughLostDisksAndAnOlderBackup(String first, String later, Long kept) {
        Exams net = new Exams(ARROWS);
        net.enter("north", "room", 1);
        net.cluster.runUntilQuiet();
        MemoryStore backup = net.backUp("north");
        List<Value> room = List.of(new Value.Int(1), kept == null ? Value.NULL : new Value.Int(kept));
        for (String rules : List.of(first, later)) {
            net.rewrite(
                    "peers/north/schema.sql", schema -> schema.replace("KEY);", "KEY, seats INTEGER " + rules + ");"));
            net.redefine(ARROWS);
            assertThat(net.host("north").read().rows("room")).containsValue(room);
        }

        net.wipe("north");
        assertThat(net.host("north").read().rows("room")).containsValue(room);

        net.wipe("south");
        net.wipe("north", "west");
        assertThat(net.host("north").read().rows("room")).containsValue(room);

        net.host("north").restore(backup);
        net.start("north");
        assertThat(net.host("north").read().rows("room")).containsValue(room);
    }
}
