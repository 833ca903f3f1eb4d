package org.crosswalk.lab.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.crosswalk.host.rocks.Backups;
import org.jspecify.annotations.Nullable;

/** One peer's process and its data folder. */
public final class Machine {
    private final String name;
    private final Path network;
    private final Path home;
    private final Api api;
    private final Follower follower;
    private volatile @Nullable Process process;
    private volatile boolean frozen;
    private volatile List<String> options = List.of();

    Machine(String name, Path network, Path home, Api api, Follower follower) {
        this.name = name;
        this.network = network;
        this.home = home;
        this.api = api;
        this.follower = follower;
    }

    public String name() {
        return name;
    }

    public Api api() {
        return api;
    }

    public Follower follower() {
        return follower;
    }

    /** Whether it was started, and has been neither killed nor frozen since. */
    public boolean shouldAnswer() {
        return process != null && !frozen;
    }

    /** From its next start, and only inside a Maven build. */
    public void limitHeap(int megabytes) {
        options = List.of("-Xmx" + megabytes + "m");
    }

    /** Returns at once. Does nothing if the peer is up. */
    public synchronized void launch() throws IOException {
        if (process == null) {
            List<String> command = new ArrayList<>(launcher());
            command.addAll(Math.max(0, command.indexOf("-cp")), options);
            command.addAll(List.of("peer", network.toString(), name, "--data", data().toString()));
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
            process = command.contains("-cp") ? ClassArchive.start(builder) : builder.start();
        }
    }

    /** Waits until it answers and, unless it is recovering, until its changes are being followed. */
    public void awaitAnswer() {
        Patience.await(name + " answers", () -> {
            requireAlive();
            return !api.status().state().equals("ready") || follower.isListening();
        });
    }

    /** Fails if the process has ended by itself. */
    public synchronized void requireAlive() throws IOException {
        Process running = process;
        if (running != null && !running.isAlive()) {
            throw new AssertionError(name + " exited with " + running.exitValue() + ":\n" + Files.readString(log()));
        }
    }

    /** With SIGKILL. */
    public synchronized void kill() {
        Process running = process;
        process = null;
        frozen = false;
        if (running != null) {
            running.destroyForcibly().onExit().join();
        }
    }

    public synchronized void setFrozen(boolean frozen) throws IOException {
        this.frozen = frozen;
        setFrozen(
                Objects.requireNonNull(process, () -> name + " is not running").toHandle(), frozen);
    }

    public static void setFrozen(ProcessHandle process, boolean frozen) throws IOException {
        setFrozen(List.of(process), frozen);
    }

    public static void setFrozen(List<ProcessHandle> processes, boolean frozen) throws IOException {
        // Java sends no such signal, and not every system has a kill other than the shell's.
        String command = "kill -" + (frozen ? "STOP " : "CONT ")
                + processes.stream()
                        .map(process -> String.valueOf(process.pid()))
                        .collect(Collectors.joining(" "));
        if (new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() != 0) {
            throw new IOException(command + " failed");
        }
    }

    public void wipe() throws IOException {
        kill();
        Folders.delete(data());
        follower.forgetPlace();
    }

    /** Leaves the peer down, and without its copy for SQL. */
    public void dropTables() throws IOException {
        kill();
        Folders.delete(data().resolve("tables"));
    }

    /** Copies the data folder while the peer is down, and starts it again. */
    public void backUp() throws IOException {
        kill();
        Folders.replace(home.resolve("backup"), data());
        launch();
    }

    /** Leaves the peer down. */
    public void restore() throws IOException {
        wipe();
        Folders.replace(data(), home.resolve("backup"));
    }

    /** As {@code crosswalk backup}, while the peer runs. */
    public void saveBackup() throws IOException {
        api.saveBackup(home.resolve("backup.zip"));
    }

    /** As {@code crosswalk restore}, after a {@link #wipe}. */
    public void restoreBackup() throws IOException {
        Backups.restore(home.resolve("backup.zip"), data());
    }

    public boolean stores(String text) throws IOException {
        return Folders.contains(data(), text);
    }

    private Path data() {
        return home.resolve("data");
    }

    private Path log() {
        return home.resolve("output.log");
    }

    /** Inside a Maven build the script would start a second build, so there the same classes are run without it. */
    public static List<String> launcher() {
        String checkout = System.getProperty("crosswalk.home");
        if (checkout != null) {
            return List.of(Path.of(checkout, "bin", "crosswalk").toString());
        }
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of("..", "bin", "peer.jvmargs").toAbsolutePath(),
                // These peers live for seconds, too short for the optimising compiler to pay.
                "-XX:TieredStopAtLevel=1",
                "-cp",
                ClassArchive.jarsFirst(System.getProperty("java.class.path")),
                "org.crosswalk.tools.cli.Main");
    }
}
