package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test writes the small network that it needs, and starts it. */
@Timeout(240)
abstract class WithOwnNetwork {
    @TempDir
    Path scratch;

    @AutoClose
    @SuppressWarnings("NullAway.Init")
    Registry registry;

    void campus(String name, String schema, String... trust) throws IOException {
        write("peers/" + name + "/schema.sql", schema);
        write(
                "peers/" + name + "/peer.toml",
                "api = '127.0.0.1:7001'\nlink = '127.0.0.1:8001'\n[trust]\n" + String.join("\n", trust));
    }

    void laptop(String name, String schema) throws IOException {
        write("peers/" + name + "/schema.sql", schema);
        write("peers/" + name + "/peer.toml", "api = '127.0.0.1:7001'\n");
    }

    /** Mappings that copy an atom both ways. */
    static String copies(String one, String other, String atom) {
        return "mapping %1$s_%2$s: %1$s.%3$s -> %2$s.%3$s.\nmapping %2$s_%1$s: %2$s.%3$s -> %1$s.%3$s.\n"
                .formatted(one, other, atom);
    }

    void start(String... mappings) throws IOException, InterruptedException {
        write("mappings/all.map", String.join("\n", mappings));
        registry = new Registry(scratch, scratch.resolve("written"));
    }

    Path sheet(String... lines) throws IOException {
        return Files.write(scratch.resolve("sheet.csv"), List.of(lines));
    }

    private void write(String name, String text) throws IOException {
        Path file = scratch.resolve("written").resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
