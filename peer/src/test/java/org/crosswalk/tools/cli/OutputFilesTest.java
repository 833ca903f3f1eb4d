package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;
import static org.crosswalk.tools.cli.Site.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No command puts a plain file in the place of a link, a pipe or a folder. */
@Timeout(120)
class OutputFilesTest {
    @TempDir
    Path folder;

    @Test
    void aResultGoesIntoAPlainFileOrNowhere(@TempDir Path original) throws Exception {
        new TestNetwork(original).peer("north", "api = \"127.0.0.1:7001\"");
        Path old = Files.writeString(folder.resolve("old"), "last week");
        Path link = Files.createSymbolicLink(folder.resolve("latest"), old.getFileName());
        Path unmounted = Files.createSymbolicLink(folder.resolve("far"), folder.resolve("disk/north"));
        Path pipe = folder.resolve("pipe");
        system("mkfifo", pipe);
        try (Registry registry = new Registry(folder, original)) {
            for (Path file : List.of(link, unmounted, pipe, original)) {
                assertThat(registry.failure("backup", "north", file)).contains(file + " is not a plain file");
                assertThat(registry.failure("export", "north", "student", file))
                        .contains(file + " is not a plain file");
            }
            assertThat(registry.failure("bundle", "north", unmounted)).contains("exists already");
            assertThat(registry.failure("salvage", "north", unmounted, "--data", folder.resolve("north")))
                    .contains("exists already");
            assertThat(List.of(link, unmounted)).allMatch(Files::isSymbolicLink);
            assertThat(Files.isRegularFile(pipe)).isFalse();
            assertThat(old).hasContent("last week");

            Path linkedFolder = Files.createSymbolicLink(folder.resolve("backups"), folder);
            registry.ok("backup", "north", linkedFolder.resolve("old"));
            assertThat(Files.readAllBytes(old)).startsWith('P', 'K');
        }
    }

    @Test
    void aLaptopIsListedInTheFileThatItsCampusLinksTo() throws IOException {
        Path net = folder.resolve("network");
        new TestNetwork(net).campus("north");
        Path toml = net.resolve("peers/north/peer.toml");
        Path kept = Files.move(toml, net.resolve("north.toml"));
        Files.createSymbolicLink(toml, kept);

        run(0, "laptop", net, "north", "ada", "--may-delete");
        assertThat(toml).isSymbolicLink();
        assertThat(kept).content().contains("accept_deletes", "ada");
    }

    @Test
    void aDashOrAFolderIsNoFile() {
        assertThat(Site.run(2, "export", "net", "north", "student", "-")).contains("is not the name of a file");
        assertThat(Site.run(2, "backup", "net", "north", "new/")).contains("is not the name of a file");
    }
}
