package org.crosswalk.host.process;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Logger;
import org.crosswalk.host.credentials.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * What a peer has last said of the definition that it runs.
 *
 * @param problem why the peer has not taken up this {@link Applied#version}; empty if it has
 * @param folder the one that it runs from, since several may share their secrets
 * @param running the version that its data was last opened with
 */
public record UptakeReceipt(String process, String version, String problem, String folder, String running) {
    public boolean isOfLiveProcess() {
        Long pid = Longs.tryParse(process.substring(0, Math.max(0, process.indexOf(' '))));
        return pid != null
                && ProcessHandle.of(pid)
                        .filter(live -> nameOf(live).equals(process)
                                || nameOf(live, argumentsOf(live)).equals(process))
                        .isPresent();
    }

    /** A copy of a folder has the receipts of the peers that run from the original. Earlier releases have named no folder. */
    public boolean isOfAnotherFolderThan(Path network) throws IOException {
        return !folder.isEmpty()
                && !ascii(folder).equals(ascii(network.toRealPath().toString()));
    }

    static @Nullable UptakeReceipt read(Path file) throws IOException {
        List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
        return lines.size() < 3
                ? null
                : new UptakeReceipt(
                        lines.get(0),
                        lines.get(1),
                        lines.get(2),
                        lines.size() > 3 ? lines.get(3) : "",
                        lines.size() > 4 ? lines.get(4) : "");
    }

    /** For this process. A full disk must not stop the peer, and costs only that {@code apply} waits for it in vain. */
    static void write(Path file, String version, String problem, Path network, String running) {
        try {
            PrivateFiles.write(
                    file,
                    String.join(
                            "\n",
                            nameOf(ProcessHandle.current()),
                            version,
                            problem.replaceAll("\\s", " "),
                            network.toRealPath().toString(),
                            running,
                            ""));
        } catch (IOException e) {
            Logger.getLogger("peer").warning("cannot note which definition runs: " + e);
        }
    }

    /**
     * With its arguments, since a process id is given out again, and a process that has ended has none. The time of its start would
     * not do: that moves whenever the clock is set. Each JVM decodes the arguments by its own locale, so only what is ASCII counts.
     * Earlier releases counted all.
     */
    private static String nameOf(ProcessHandle process) {
        return nameOf(process, ascii(argumentsOf(process)));
    }

    private static String ascii(String text) {
        return text.replaceAll("[\\P{ASCII}?]", "");
    }

    private static String nameOf(ProcessHandle process, String arguments) {
        return process.pid() + " " + arguments.hashCode();
    }

    private static String argumentsOf(ProcessHandle process) {
        String line = process.info().commandLine().orElse("");
        return line.substring(line.indexOf(' ') + 1);
    }
}
