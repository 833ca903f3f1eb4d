package org.crosswalk.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.LongTexts;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowRecordTest {
    private static final Rel EXAM = new Plan(
                    NetworkReader.read(Map.of(
                            "peers/a/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY);",
                            "peers/a/peer.toml", "api = \"127.0.0.1:20000\"")),
                    "a",
                    new byte[32],
                    new byte[32])
            .rel("exam");

    private final LongTexts texts = Archive.textsIn(new Batch(new MemoryStore()));

    /** A record without silent speakers is one of format 15. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 127, 128, 129, 1 << 14, -1, Long.MIN_VALUE})
    void noHashOfReadsPassesForSilence(long lastReads) {
        for (int silent = 0; silent < 4; silent++) {
            Row row = newRow();
            row.lastReads = lastReads;
            row.isSilent[0] = silent % 2 == 1;
            row.isSilent[1] = silent >= 2;
            Row read = newRow();
            read.readRecord(row.record(new Encoder(), texts), texts);
            assertThat(read.lastReads).isEqualTo(lastReads);
            assertThat(read.isSilent).isEqualTo(row.isSilent);
            assertThat(read.events).isEmpty();
        }
    }

    static Row newRow() {
        return new Row(new Key(new byte[1]), EXAM, List.of());
    }
}
