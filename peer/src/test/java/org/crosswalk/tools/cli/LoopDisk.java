package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.succeeds;
import static org.crosswalk.tools.cli.Site.system;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** A real ext4 file system in a file, which can be filled and can lose its power. Without root on Linux, the test is skipped. */
public record LoopDisk(Path image, Path folder, String options) {
    /** With no timer to commit the journal, nothing reaches the image unless it is synced. */
    private static final String WITH_JOURNAL = "loop,commit=3600";

    public static LoopDisk mount(Path image, Path folder) throws IOException, InterruptedException {
        return mount(image, folder, true);
    }

    static LoopDisk mount(Path image, Path folder, boolean hasJournal) throws IOException, InterruptedException {
        String options = hasJournal ? WITH_JOURNAL : "loop";
        assumeTrue(
                succeeds(
                                "mkfs.ext4",
                                "-q",
                                "-m",
                                0,
                                "-b",
                                4096,
                                "-O",
                                hasJournal ? "has_journal" : "^has_journal",
                                image,
                                "64M")
                        && succeeds("mount", "-o", options, image, Files.createDirectories(folder)),
                "mounting a file system needs root on Linux");
        return new LoopDisk(image, folder, options);
    }

    /** Keeps what had reached the device, and drops the rest. No process may be using the disk. */
    void cutPower() throws IOException, InterruptedException {
        Path survivor = Files.copy(image, image.resolveSibling("survivor"));
        unmount();
        Files.move(survivor, image, StandardCopyOption.REPLACE_EXISTING);
        if (!options.equals(WITH_JOURNAL)) {
            // As at a boot without a journal. It exits with 1 if it has mended something, and with more if it could
            // not.
            Process check = new ProcessBuilder("e2fsck", "-y", image.toString())
                    .redirectErrorStream(true)
                    .start();
            String report = new String(check.getInputStream().readAllBytes(), UTF_8);
            assertThat(check.waitFor()).as(report).isIn(0, 1);
        }
        system("mount", "-o", options, image, folder);
    }

    /** How often the device has been told to flush its cache. */
    long flushes() throws IOException {
        Path device = Path.of(Files.getFileStore(folder).name()).getFileName();
        return Long.parseLong(Files.readString(Path.of("/sys/block/" + device, "stat"))
                .strip()
                .split(" +", -1)[15]);
    }

    public void fillUpTo(long freeBytes) throws IOException, InterruptedException {
        long bytes = Files.getFileStore(folder).getUsableSpace() - freeBytes;
        // It takes what there is, and fails if that is less.
        var _ = succeeds("fallocate", "-l", bytes, Files.createTempFile(folder, "filler", ""));
    }

    /** Fills it, and gives each file a second name, so that a peer gains no room by deleting those that it is done with. */
    void keepFull() throws IOException, InterruptedException {
        try (Stream<Path> files = Files.walk(folder)) {
            int count = 0;
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.createLink(folder.resolve("filler-link-" + ++count), file);
            }
        }
        // Until it is written, data has more room set aside than it will take.
        system("sync", "-f", folder);
        fillUpTo(0);
        system("sync", "-f", folder);
        fillUpTo(0);
    }

    public void makeRoom() throws IOException {
        try (var fillers = Files.newDirectoryStream(folder, "filler*")) {
            for (Path filler : fillers) {
                Files.delete(filler);
            }
        }
    }

    public void unmount() throws InterruptedException {
        system("umount", folder);
    }
}
