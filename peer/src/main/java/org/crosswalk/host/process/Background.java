package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.crosswalk.host.credentials.PrivateFiles;

/**
 * One peer's place in the folder that {@code up} and {@code down} share: its data, its log and its process id.
 *
 * @param folder a real path, so that every command spells it alike
 */
record Background(Path folder, String name) {
    private static final String PID = ".pid";
    private static final String OWN_ERROR = "crosswalk: ";

    private static final String WAITING = "ready, and waiting for the peers that are started with it";

    /** A session of its own keeps the terminal's signals from a peer. macOS has only nohup. */
    private static final String DETACH = Files.exists(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup";

    /** Those that have a process id file. */
    static List<Background> in(Path folder) throws IOException {
        Path real = folder.toRealPath();
        try (Stream<Path> files = Files.list(real)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(PID))
                    .sorted()
                    .map(file -> new Background(real, file.substring(0, file.length() - PID.length())))
                    .toList();
        }
    }

    /** For a peer of a crowd. Its starter lets it go on by closing its input, or by ending. */
    static void awaitTheOthers() throws IOException {
        Logger.getLogger("peer").info(WAITING);
        System.in.readAllBytes();
    }

    /** Whether it has said so after this offset of its log. */
    boolean isWaiting(long offset) throws IOException {
        try (InputStream in = Files.newInputStream(log())) {
            in.skipNBytes(offset);
            return new String(in.readAllBytes(), UTF_8).contains(WAITING);
        }
    }

    Path pidFile() {
        return folder.resolve(name + PID);
    }

    Path log() {
        return folder.resolve(name + ".log");
    }

    Process start(Path networkFolder, List<String> jvmOptions, int niceness, String mainClass) throws IOException {
        List<String> command = new ArrayList<>(List.of(DETACH));
        command.addAll(niceness == 0 ? List.of() : List.of("nice", "-n", Integer.toString(niceness)));
        command.addAll(List.of(ProgramFiles.java(), marker()));
        command.addAll(jvmOptions);
        command.addAll(List.of(mainClass, "peer", networkFolder.toAbsolutePath().toString(), name));
        command.addAll(List.of("--data", folder.resolve(name).toString(), "--launched"));
        if (!Files.exists(log())) {
            // An error may quote a row.
            PrivateFiles.write(log(), "");
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
        builder.environment().put("CLASSPATH", ProgramFiles.classPath());
        // The C library otherwise keeps freed memory apart for each thread.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        if (jvmOptions.contains(Shares.USE_HUGE_PAGES)) {
            // The same for the memory of RocksDB and SQLite.
            builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        }
        Process process = builder.start();
        try {
            PrivateFiles.write(pidFile(), process.pid() + "\n");
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        return process;
    }

    /** The process that the file names, but only if it is this peer: after a crash, its id may have gone to a stranger. */
    Optional<ProcessHandle> process() throws IOException {
        String pid = Files.exists(pidFile()) ? new String(Files.readAllBytes(pidFile()), UTF_8).strip() : "";
        return pid.matches("[0-9]{1,18}")
                ? ProcessHandle.of(Long.parseLong(pid)).filter(this::is)
                : Optional.empty();
    }

    /** A process that has ended has no command line, even while nobody has collected its exit code. */
    boolean is(ProcessHandle process) {
        return process.info().commandLine().orElse("").contains(" " + marker() + " ");
    }

    /** None, if that cannot be told. */
    Duration processorTime() {
        try {
            return process()
                    .flatMap(running -> running.info().totalCpuDuration())
                    .orElse(Duration.ZERO);
        } catch (IOException _) {
            return Duration.ZERO;
        }
    }

    long logSize() throws IOException {
        return Files.exists(log()) ? Files.size(log()) : 0;
    }

    /** The peer's own last error after this offset or, if the JVM itself failed, the last lines of its message. */
    String lastWords(long offset) throws IOException {
        try (InputStream in = Files.newInputStream(log())) {
            in.skipNBytes(Math.max(offset, logSize() - 16_384));
            List<String> lines = new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .toList();
            if (!lines.isEmpty() && lines.getLast().startsWith(OWN_ERROR)) {
                return lines.getLast().substring(OWN_ERROR.length());
            }
            return String.join("; ", lines.subList(Math.max(0, lines.size() - 2), lines.size()));
        }
    }

    /** It comes first on the command line, of which only the start can be read. */
    private String marker() {
        return "-Dcrosswalk.data=" + folder.resolve(name);
    }
}
