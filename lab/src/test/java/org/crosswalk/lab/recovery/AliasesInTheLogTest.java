package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.crosswalk.core.aliases.Aliases;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** The names that placeholders have kept from an earlier release outlast their peer's disk. */
class AliasesInTheLogTest {
    private static final int SEVERAL_PAGES = 3_000;

    @Test
    void aRecoveryBringsThemBackAndLogsNoneTwice() {
        Exams net = new Exams("north>south");
        net.host("south").kill();
        Batch batch = new Batch(net.host("south").disk());
        IntStream.rangeClosed(1, SEVERAL_PAGES)
                .forEach(i -> new Aliases(batch).add(new Value.Placeholder(i, 2), new Value.Placeholder(i, 6)));
        batch.commit();
        net.start("south");
        int logged = Log.on(net.host("south").disk()).size();

        net.wipe("south");
        net.host("south").kill();
        net.start("south");

        Aliases recovered = new Aliases(new Batch(net.host("south").disk()));
        assertThat(IntStream.rangeClosed(1, SEVERAL_PAGES))
                .allMatch(i -> recovered.shown(new Value.Placeholder(i, 2)).equals(new Value.Placeholder(i, 6)));
        assertThat(Log.on(net.host("south").disk())).hasSize(logged);
    }
}
