package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandingTest {
    private long usedNs;

    @Test
    void nicenessFollowsTheUseOfACoreAndARefusedChangeIsTriedAgain(@TempDir Path folder) throws IOException {
        Path session = Files.createDirectory(folder.resolve("autogroup"));
        Standing standing = new Standing(session, 0);
        use(standing, 0.05, 3);
        Files.delete(session);

        use(standing, 0.05, 1);
        assertThat(session).hasContent("15");
        use(standing, 1, 3);
        assertThat(session).hasContent("0");
        use(standing, 0.3, 30);
        assertThat(Integer.parseInt(Files.readString(session))).isBetween(5, 6);
        use(standing, 0, 30);
        assertThat(Integer.parseInt(Files.readString(session))).isBetween(14, 15);
    }

    @Test
    void aLargePeerKeepsItsClaimAtRest(@TempDir Path folder) throws IOException {
        Path session = folder.resolve("autogroup");
        Standing standing = new Standing(session, 0.35);

        use(standing, 0, 30);
        assertThat(session).hasContent("5");
        use(standing, 1, 3);
        assertThat(session).hasContent("0");
    }

    private void use(Standing standing, double cores, int seconds) {
        for (int second = 0; second < seconds; second++) {
            usedNs += (long) (cores * 1e9);
            standing.adjust(usedNs);
        }
    }
}
