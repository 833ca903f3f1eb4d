package org.crosswalk.tools.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import org.crosswalk.host.sql.syntax.Script;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.tools.shell.ShellSession;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.Reference;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The prompt of {@code crosswalk sql}. It keeps its history in memory only, since statements name students. */
record SqlShell(Peer peer, ShellSession session, Runner runner) {
    private static final String HELP =
            "End a statement with a semicolon. .tables lists the tables, and .quit or Ctrl-D leaves.";

    interface Runner {
        void run(String statement) throws IOException;
    }

    void run() throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            LineReader reader = reader(terminal);
            // At the prompt JLine takes Ctrl-C itself. During a statement it gives up on that, and not on the session.
            Thread shell = Thread.currentThread();
            terminal.handle(Terminal.Signal.INT, _ -> shell.interrupt());
            PrintWriter out = terminal.writer();
            out.println(HELP);
            for (String input = read(reader); !input.equals(".quit"); input = read(reader)) {
                switch (input) {
                    case ".tables" -> listTables(out);
                    case String command when command.startsWith(".") -> out.println(HELP);
                    default -> runAll(input, out);
                }
                out.flush();
            }
            if (session.inTransaction()) {
                out.println("The open transaction was rolled back.");
            }
            out.flush();
        }
    }

    /** It gives what was typed. JLine would treat !, \ and the tab as a Unix shell does. */
    static LineReader reader(Terminal terminal) {
        LineReader reader = LineReaderBuilder.builder()
                .terminal(terminal)
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .build();
        requireNonNull(reader.getKeyMaps().get(LineReader.MAIN)).bind(new Reference(LineReader.SELF_INSERT), "\t");
        return reader;
    }

    /** A command, or lines up to a closing semicolon. */
    private String read(LineReader reader) {
        String name = peer.name() + (session.inTransaction() ? "*" : "");
        try {
            String input = reader.readLine(name + "> ").stripLeading();
            while (!input.startsWith(".") && !Script.of(input).complete()) {
                input += "\n" + reader.readLine(" ".repeat(name.length()) + "| ");
            }
            return input.strip();
        } catch (UserInterruptException _) {
            return "";
        } catch (EndOfFileException _) {
            return ".quit";
        }
    }

    private void runAll(String input, PrintWriter out) {
        try {
            for (Script.Statement statement :
                    Script.of(SqlCommand.checked(input)).statements()) {
                runner.run(statement.text());
            }
        } catch (IOException | RuntimeException e) {
            session.fail();
            report(e, out);
        } finally {
            var _ = Thread.interrupted();
        }
    }

    private void listTables(PrintWriter out) {
        try {
            session.tables().peer().tables().values().forEach(table -> out.println(describe(table)));
        } catch (IOException e) {
            report(e, out);
        }
    }

    private static void report(Exception failure, PrintWriter out) {
        out.println("Error: " + String.valueOf(failure.getMessage()).replaceAll("\\p{Cc}", " "));
    }

    private static String describe(Table table) {
        return table.columns().stream()
                .map(column -> column.name() + " " + column.type()
                        + (table.key().contains(table.position(column.name())) ? " KEY" : ""))
                .collect(joining(", ", table.name() + " (", ")"));
    }
}
