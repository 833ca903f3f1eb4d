package org.crosswalk.lab.week;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.lab.process.Patience;

/** The benchmark's folder, and the product's command line as it is used on that folder. */
record Site(Path folder, Path launcher) {
    Path network() {
        return folder.resolve("network");
    }

    Path data() {
        return folder.resolve("data");
    }

    Path model() {
        return folder.resolve("model.bin");
    }

    Path record() {
        return folder.resolve("record");
    }

    void up() throws IOException, InterruptedException {
        crosswalk("up", network().toString(), "--data", data().toString());
    }

    /** Starts one peer from another copy of the network's folder. */
    void up(Path copy, Campus campus) throws IOException, InterruptedException {
        crosswalk("up", copy.toString(), "--data", data().toString(), "--only", campus.name());
    }

    /** The peer is dead when this returns, if it ran on this machine. */
    void kill(Campus campus) throws IOException {
        process(campus).ifPresent(process -> {
            process.destroyForcibly();
            Patience.await(
                    campus.name() + " is dead", () -> process.info().command().isEmpty());
        });
    }

    void down() throws IOException, InterruptedException {
        crosswalk("down", "--data", data().toString());
    }

    /** Returns when every peer has applied or held all that can reach it. */
    void settle(int timeoutSeconds) throws IOException, InterruptedException {
        crosswalk("wait", network().toString(), "--timeout", Integer.toString(timeoutSeconds));
    }

    /** The peer's process, if it runs on this machine. */
    Optional<ProcessHandle> process(Campus campus) throws IOException {
        Path file = data().resolve(campus.name() + ".pid");
        return Files.exists(file)
                ? ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
                : Optional.empty();
    }

    /** The peer's log, if it has run on this machine. */
    Stream<String> log(Campus campus) throws IOException {
        Path file = data().resolve(campus.name() + ".log");
        return Files.exists(file) ? Files.lines(file) : Stream.empty();
    }

    /** When the peer last began to answer, by its log. */
    Optional<Instant> lastStart(Campus campus) throws IOException {
        try (Stream<String> lines = log(campus)) {
            return Streams.findLast(lines.filter(line -> line.contains(campus.name() + " answers at ")))
                    .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))));
        }
    }

    /** Returns what the command has printed. */
    String crosswalk(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(launcher.toString()));
        command.addAll(List.of(arguments));
        Path log = folder.resolve(arguments[0] + ".log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed:\n" + Files.readString(log));
        }
        return Files.readString(log);
    }
}
