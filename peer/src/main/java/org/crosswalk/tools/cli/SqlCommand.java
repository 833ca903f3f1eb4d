package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Console;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.Script;
import org.crosswalk.tools.shell.ShellSession;
import org.crosswalk.tools.shell.StatementResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk sql}. */
@Command(name = "sql", description = "Runs SELECT, INSERT, UPDATE and DELETE at a peer, or opens a shell for them.")
final class SqlCommand implements Callable<Integer> {
    private static final int MAX_SCRIPT_BYTES = 64 << 20;

    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(
            index = "2",
            arity = "0..1",
            paramLabel = "SQL",
            description = "Statements, with semicolons between them. Without it they come from standard input.")
    private @Nullable String sql;

    @Option(names = "--format", paramLabel = "FORMAT", description = "table (the default), json or csv.")
    private AnswerFormat format = AnswerFormat.TABLE;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why the rows are changed. The history keeps it.")
    private @Nullable String reason;

    @Override
    @SuppressWarnings("SystemConsoleNull") // It is null again without a terminal, since Java 25.
    public Integer call() throws IOException {
        RemoteTables remote = peer.tablesInFolder().because(reason);
        Console console = System.console();
        if (sql == null && console != null && console.isTerminal()) {
            ShellSession session = new ShellSession(remote);
            new SqlShell(remote.peer(), session, statement -> run(session, statement)).run();
        } else {
            runScript(
                    ShellSession.ofScript(remote),
                    Script.of(sql == null ? standardInput() : checked(sql)).statements());
        }
        return 0;
    }

    /** Stops at the first failure. */
    private void runScript(ShellSession session, List<Script.Statement> statements) throws IOException {
        for (int i = 0; i < statements.size(); i++) {
            Script.Statement statement = statements.get(i);
            try {
                run(session, statement.text());
            } catch (IOException | RuntimeException e) {
                String which =
                        statements.size() == 1 ? "" : "statement " + (i + 1) + ", on line " + statement.line() + ": ";
                String lost = session.inTransaction() ? "\nThe open transaction was rolled back." : "";
                throw new IOException(which + e.getMessage() + lost, e);
            }
        }
        if (session.inTransaction()) {
            throw new IOException("the last BEGIN has no COMMIT, so its transaction was rolled back");
        }
    }

    private void run(ShellSession session, String statement) throws IOException {
        StatementResult effect = session.run(statement);
        if (effect.rows() != null) {
            format.print(effect.rows(), spec.commandLine().getOut());
        }
        if (effect.message() != null) {
            // With JSON or CSV, standard output has only the data.
            (format == AnswerFormat.TABLE
                            ? spec.commandLine().getOut()
                            : spec.commandLine().getErr())
                    .println(effect.message());
        }
    }

    /** Arguments and the terminal are read in the locale's encoding, which puts U+FFFD for what it lacks. */
    static String checked(String typed) throws IOException {
        if (typed.contains("\uFFFD")) {
            throw new IOException(
                    "the locale cannot pass on a letter of the SQL; set LC_ALL=C.UTF-8, or use standard input");
        }
        return typed;
    }

    private static String standardInput() throws IOException {
        byte[] script = System.in.readNBytes(MAX_SCRIPT_BYTES + 1);
        if (script.length > MAX_SCRIPT_BYTES) {
            throw new IOException("a script may have " + (MAX_SCRIPT_BYTES >> 20) + " MiB; split it, or use import");
        }
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(script)).toString();
        } catch (CharacterCodingException e) {
            throw new IOException("standard input is not UTF-8 text", e);
        }
    }
}
