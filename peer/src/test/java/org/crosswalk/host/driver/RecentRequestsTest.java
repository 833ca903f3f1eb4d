package org.crosswalk.host.driver;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentRequestsTest {
    @TempDir
    Path folder;

    @Test
    void theLatestAreKeptAcrossRestartsAndOldOnesGo() throws IOException {
        List.of("a", "b", "c", "d").forEach(open()::note);
        List.of("e", "f", "g").forEach(id -> open().note(id));

        assertThat(open().noted()).accepts("f", "g").rejects("a", "b", "c", "never sent");
    }

    @Test
    void aNoteThatWasCutShortSpoilsNoOther() throws IOException {
        open().note("a");
        Files.write(folder.resolve(".requests"), new byte[3], APPEND);

        open().note("b");

        assertThat(open().noted()).accepts("a", "b");
    }

    private RecentRequests open() {
        return new RecentRequests(folder, new byte[32], 2);
    }
}
