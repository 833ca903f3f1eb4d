package org.crosswalk.process;

import static java.nio.file.attribute.PosixFilePermissions.fromString;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.crosswalk.credentials.Credentials;
import org.crosswalk.credentials.PrivateFiles;
import org.crosswalk.definition.Sources;
import org.crosswalk.network.Network;
import org.crosswalk.recovery.Change;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the definition that a network folder last put into force. Running peers follow the copy and not the folder, so
 * they never see an edit that is half made.
 */
public record Applied(Path folder) {
    /** {@code problem} is why the peer has not taken up the definition with this digest; empty if it has. */
    public record Receipt(String process, String digest, String problem) {
        public boolean isOfLiveProcess() {
            Long pid = Longs.tryParse(process.substring(0, Math.max(0, process.indexOf(' '))));
            return pid != null
                    && ProcessHandle.of(pid)
                            .filter(live -> nameOf(live).equals(process))
                            .isPresent();
        }
    }

    private static final String HEADING = "crosswalk definition, format 1, ";

    /** Empty if no definition has been applied. */
    public String digest() throws IOException {
        if (!Files.exists(file())) {
            return "";
        }
        try (BufferedReader in = Files.newBufferedReader(file())) {
            String line = in.readLine();
            if (line == null || !line.startsWith("#" + HEADING)) {
                throw new IOException(file() + " is damaged, or of another version; it may be deleted");
            }
            return line.substring(1 + HEADING.length());
        }
    }

    public Sources sources() throws IOException {
        Properties files = new Properties();
        try (BufferedReader in = Files.newBufferedReader(file())) {
            files.load(in);
        }
        return new Sources(new TreeMap<>(Maps.fromProperties(files)));
    }

    /** The definition that was last applied, or the folder's own if none has been. */
    public Network inForce(Supplier<Network> inFolder) throws IOException {
        return digest().isEmpty() ? inFolder.get() : sources().read();
    }

    /** Puts a definition into force, unless it is already. */
    public void update(Sources sources) throws IOException {
        if (digest().equals(sources.digest())) {
            return;
        }
        Properties files = new Properties();
        files.putAll(sources.files());
        PrivateFiles.write(file(), draft -> {
            try (Writer out = Files.newBufferedWriter(draft)) {
                files.store(out, HEADING + sources.digest());
            }
            // It is no secret, and root may apply what a service's user has to read.
            Files.setPosixFilePermissions(draft, fromString("rw-r--r--"));
        });
    }

    /**
     * The same for a peer that starts, which a read-only folder must not prevent. Nobody has seen a preview, so no rows may be at stake.
     *
     * @param hasData whether it starts on logs that an unsafe change would misread
     */
    void updateAtStart(Sources sources, Network network, boolean hasData) throws IOException {
        String current = digest();
        if (!Files.isWritable(folder) || current.equals(sources.digest())) {
            return;
        }
        if (!current.isEmpty()) {
            Change change = new Change(sources().read(), network);
            if (hasData || isFollowed(change.before())) {
                requireSafe(change);
                requireNoneRetired(change);
            }
        }
        update(sources);
    }

    private boolean isFollowed(Network network) throws IOException {
        for (String peer : network.peers().keySet()) {
            Receipt receipt = receipt(peer);
            if (receipt != null && receipt.isOfLiveProcess()) {
                return true;
            }
        }
        return false;
    }

    public static void requireNoneRetired(Change change) {
        if (!change.peers().removed().isEmpty()) {
            throw new IllegalArgumentException(
                    "nothing was changed; to retire %s and drop the rows entered there, run 'crosswalk apply --drop-rows'"
                            .formatted(String.join(", ", change.peers().removed())));
        }
    }

    public static void requireSafe(Change change) {
        List<String> dangers = change.dangers();
        if (!dangers.isEmpty()) {
            throw new IllegalArgumentException("this change of definition is unsafe, so nothing was changed:\n  "
                    + String.join("\n  ", dangers) + "\nUndo that, or add a new table instead.");
        }
    }

    /** What a peer that was started from this folder has last reported, or null if none has been. */
    public @Nullable Receipt receipt(String peer) throws IOException {
        List<String> lines = Files.exists(receiptFile(peer)) ? Files.readAllLines(receiptFile(peer)) : List.of();
        return lines.size() == 3 ? new Receipt(lines.get(0), lines.get(1), lines.get(2)) : null;
    }

    /** A full disk must not stop the peer, and costs only that {@code apply} waits for it in vain. */
    void report(String peer, String digest, String problem) {
        try {
            PrivateFiles.write(
                    receiptFile(peer),
                    String.join("\n", nameOf(ProcessHandle.current()), digest, problem.replaceAll("\\s", " "), ""));
        } catch (IOException e) {
            Logger.getLogger("peer").warning("cannot note which definition runs: " + e);
        }
    }

    /**
     * With its arguments, since a process id is given out again, and a process that has ended has none. The time of its start would
     * not do: that moves whenever the clock is set.
     */
    private static String nameOf(ProcessHandle process) {
        String line = process.info().commandLine().orElse("");
        return process.pid() + " " + line.substring(line.indexOf(' ') + 1).hashCode();
    }

    private Path receiptFile(String peer) {
        return Credentials.of(folder, peer).folder().resolve(".definition");
    }

    private Path file() {
        return folder.resolve(".applied");
    }
}
