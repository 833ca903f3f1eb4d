package org.crosswalk.tools.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk demo}. */
@Command(name = "demo", description = "Starts a small consortium, shows what it does, and leaves it running for you.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--in",
            paramLabel = "DIR",
            description = "A new or empty folder to use. The default is a temporary one.")
    private @Nullable Path chosenFolder;

    @Option(names = "--stop", description = "Stop the peers at the end.")
    private boolean stop;

    @Override
    public Integer call() throws IOException {
        Path home = Path.of(System.getProperty("crosswalk.home", "."));
        Path folder = emptyFolder();
        Path network = folder.resolve("network");
        String data = folder.resolve("data").toString();
        Example.copy(home.resolve("examples").resolve("consortium"), network);
        PrintWriter out = spec.commandLine().getOut();
        Tour tour = new Tour(spec.root().commandLine(), network, out);
        out.println("Starting the example consortium in " + folder + " (stop it with 'crosswalk down --data " + data
                + "')");
        out.flush();
        boolean leaveRunning = false;
        try {
            tour.run(out, "up", network.toString(), "--data", data);
            out.println();
            tour.play();
            leaveRunning = !stop;
        } finally {
            if (!leaveRunning) {
                out.println();
                tour.run(out, "down", "--data", data);
            }
        }
        out.print("""

                GOING ON BY HAND

                  export PATH=%s:"$PATH" NET=%s DATA=%s
                  crosswalk up "$NET" --data "$DATA"      # starts whichever peers are not running
                  crosswalk status "$NET"
                  crosswalk sql "$NET" south 'SELECT * FROM course'
                  crosswalk down --data "$DATA"           # stops them

                %s goes on from here.
                """.formatted(
                quoted(home.resolve("bin")), quoted(network), quoted(Path.of(data)), home.resolve("docs/tutorial.md")));
        out.flush();
        return 0;
    }

    private Path emptyFolder() throws IOException {
        if (chosenFolder == null) {
            return Files.createTempDirectory("crosswalk-demo-");
        }
        try (Stream<Path> contents = Files.list(Files.createDirectories(chosenFolder))) {
            if (contents.findAny().isPresent()) {
                throw new IOException(chosenFolder + " is not empty; name a new folder, or leave out --in");
            }
        }
        return chosenFolder.toAbsolutePath();
    }

    private static String quoted(Path path) {
        return "'" + path.toAbsolutePath().normalize().toString().replace("'", "'\\''") + "'";
    }
}
