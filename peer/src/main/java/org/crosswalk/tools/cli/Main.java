package org.crosswalk.tools.cli;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import org.crosswalk.tools.demo.DemoCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root of the command line. A command reports a failure by throwing an exception whose message a user can act on. */
@Command(
        name = "crosswalk",
        description = "A peer network of independent databases.",
        version = "crosswalk 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            InitCommand.class,
            AttachCommand.class,
            CheckCommand.class,
            PeerCommand.class,
            UpCommand.class,
            DownCommand.class,
            WaitCommand.class,
            StatusCommand.class,
            SqlCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            WhyCommand.class,
            HistoryCommand.class,
            ArrivedCommand.class,
            HeldCommand.class,
            UndoCommand.class,
            OfflineCommand.class,
            OnlineCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SalvageCommand.class,
            ApplyCommand.class,
            LaptopCommand.class,
            UserCommand.class,
            BundleCommand.class,
            RevokeCommand.class,
            RenewCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // Numbers are also formatted into SQL and file names, which no locale may give other digits.
        Locale.setDefault(Locale.ROOT);
        System.exit(commandLine().setOut(Output.standard()).execute(arguments));
    }

    /** Exit codes are 0 for success, 1 for a failure and 2 for a command that was not understood. */
    public static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(Main::run)
                .setParameterExceptionHandler((problem, _) -> misuse(problem))
                .setExecutionExceptionHandler((problem, command, _) -> failure(problem, command));
    }

    private static int run(CommandLine.ParseResult parsed) {
        int exitCode = new CommandLine.RunLast().execute(parsed);
        CommandLine command = parsed.commandSpec().commandLine();
        if (command.getOut().checkError()) {
            command.getErr().println("crosswalk: " + Output.FAILED + ". The command itself ran to its end.");
            return Math.max(1, exitCode);
        }
        return exitCode;
    }

    private static int misuse(ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        command.getErr().println("crosswalk: " + problem.getMessage());
        UnmatchedArgumentException.printSuggestions(problem, command.getErr());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return 2;
    }

    private static int failure(Exception problem, CommandLine command) {
        // It may quote a value that another peer has entered.
        ("crosswalk: " + describe(problem)).lines().forEach(line -> Columns.line(line, command.getErr()));
        if (System.getenv("CROSSWALK_DEBUG") != null) {
            problem.printStackTrace(command.getErr());
        }
        return 1;
    }

    static String describe(Throwable problem) {
        return switch (problem) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "no permission to use " + denied.getFile();
            case UncheckedIOException wrapper when wrapper.getCause() != null -> describe(wrapper.getCause());
            default -> problem.getMessage() == null ? problem.toString() : problem.getMessage();
        };
    }
}
