package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a running {@link Registry} of its own. */
abstract class WithRegistry {
    @TempDir
    Path scratch;

    Registry registry;

    @BeforeEach
    void start() throws IOException, InterruptedException {
        registry = new Registry(scratch, network());
    }

    Path network() {
        return Path.of("src/test/resources/networks/registry");
    }

    @AfterEach
    void stop() throws IOException {
        registry.close();
    }
}
