package org.crosswalk.tools.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/**
 * Plays a network's {@code tour.txt}. A line such as "> held west" is a command for one peer, and indented lines
 * continue it. Every other line is narration.
 */
record Tour(CommandLine crosswalk, Path network, PrintWriter out) {
    private static final String SLOWEST_STEP_SECONDS = "120";

    void play() throws IOException {
        for (String passage :
                Files.readString(network.resolve("tour.txt")).strip().split("\\R(?! )", -1)) {
            if (passage.startsWith("> ")) {
                show(List.of(passage.substring(2).split(" ", 3)));
            } else {
                out.println(passage);
            }
            out.flush();
        }
    }

    /** Runs one of Crosswalk's commands, and sends what it prints to {@code output}. */
    void run(PrintWriter output, String... arguments) throws IOException {
        crosswalk.setOut(output);
        int exitCode = crosswalk.execute(arguments);
        output.flush();
        if (exitCode != 0) {
            throw new IOException(
                    "the demo cannot go on, because 'crosswalk " + String.join(" ", arguments) + "' failed");
        }
    }

    private void show(List<String> words) throws IOException {
        run(new PrintWriter(Writer.nullWriter()), "wait", network.toString(), "--timeout", SLOWEST_STEP_SECONDS);
        out.println("  $ crosswalk " + words.getFirst() + " $NET " + words.get(1)
                + (words.size() > 2 ? " \"" + words.getLast() + "\"" : ""));
        List<String> arguments = new ArrayList<>(words);
        arguments.add(1, network.toString());
        StringWriter printed = new StringWriter();
        run(new PrintWriter(printed), arguments.toArray(String[]::new));
        out.print(printed.toString().indent(4));
    }
}
