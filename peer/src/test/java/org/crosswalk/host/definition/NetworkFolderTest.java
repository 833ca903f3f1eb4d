package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkFolderTest {
    /** A link that leads in a circle fails the walk every time, as a draft that has just gone does now and then. */
    @Test
    void onlyAHiddenEntryMayFailToBeRead(@TempDir Path root) throws IOException {
        Path mappings = Files.createDirectory(root.resolve("mappings"));
        Files.writeString(mappings.resolve("exams.map"), "");
        Files.createSymbolicLink(mappings.resolve(".draft"), mappings);
        assertThat(new NetworkFolder(root).list("mappings")).containsExactly("mappings/exams.map");

        Files.createSymbolicLink(mappings.resolve("more"), mappings);
        assertThatThrownBy(() -> new NetworkFolder(root).list("mappings")).hasMessageContaining("cannot be read");
    }
}
