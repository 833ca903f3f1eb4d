package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The benchmark's command line. */
@Command(
        name = "week",
        description = "Generates grading week, runs it on real peers, checks every row and prints the p99.",
        showDefaultValues = true,
        sortOptions = false)
public final class WeekCommand implements Callable<Integer> {
    private static final List<String> STEPS =
            List.of("generate", "up", "load", "run", "tools", "check", "watch", "usage", "down");

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "Holds the network, the model and the peers' data.")
    private Path folder;

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "STEP",
            defaultValue = "generate,up,load,run,check,down",
            description =
                    "Any of generate, up, load, run, tools, check, watch, usage and down. They are done in that order.")
    private List<String> steps;

    @Option(names = "--peers", paramLabel = "N", description = "Peers to generate, from 12 to 3,000.")
    private int peers = 300;

    @Option(names = "--rows", paramLabel = "N", description = "Visible rows to generate.")
    private long rows = 50_000_000;

    @Option(names = "--surrogate", description = "Generate the surrogate week, in which half of the peers are laptops.")
    private boolean surrogate;

    @Option(
            names = "--renumber",
            description =
                    "Generate a week in which one edit in 500 is a student's new number, and 1%% of the campuses are offline.")
    private boolean renumbers;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the network, its rows and the edits.")
    private long seed = 1;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            defaultValue = "127.0.0.1",
            description = "The peers' machines.")
    private List<String> hosts;

    @Option(names = "--port", paramLabel = "N", description = "The first port. Each peer takes two.")
    private int firstPort = 10_000;

    @Option(names = "--load-transaction", paramLabel = "N", description = "Edits in each transaction of the load step.")
    private int loadTransaction = 2000;

    @Option(
            names = "--crosswalk",
            paramLabel = "FILE",
            description = "The launcher of the build under test, if not this one.")
    private Path launcher = Path.of(System.getProperty("crosswalk.home", "."), "bin", "crosswalk");

    @Mixin
    private RunOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws InterruptedException {
        validate();
        Report report = new Report(spec.commandLine().getOut());
        try {
            Latencies shown = perform(new Site(folder.toAbsolutePath(), launcher), report);
            if (report.faults() > 0) {
                report.heading("VOID: " + Report.count(report.faults()) + " things were wrong");
                return 1;
            }
            if (shown != null) {
                String unchecked = steps.contains("check") ? "" : " (rows not yet checked)";
                report.heading("p99 until the last registry shows an edit" + unchecked + ": " + shown.percentile(99));
            }
            return 0;
        } catch (IOException problem) {
            spec.commandLine().getErr().println("crosswalk-lab: " + problem.getMessage());
            return 1;
        }
    }

    private @Nullable Latencies perform(Site site, Report report) throws IOException, InterruptedException {
        Week week =
                new Week(site, steps.contains("generate") ? generate(site) : RegistersFile.read(site.model()), report);
        require(
                !week.registers().plan.surrogate() || options.suitTheSurrogateWeek(),
                "the surrogate week goes with none of --audit, --laptop-edits and --resolve");
        require(
                week.registers().plan.renumbers() ? options.laptopEdits == 0 && options.resolvedCells == 0 : !renumbers,
                "--renumber must be given when the network is generated, and goes with neither --laptop-edits nor --resolve");
        if (steps.contains("generate") || steps.contains("run")) {
            week.describe();
        }
        try {
            if (steps.contains("up")) {
                week.up();
            }
            if (steps.contains("load")) {
                week.load(loadTransaction);
            }
            Latencies shown = steps.contains("run") ? week.run(options) : null;
            if (steps.contains("tools")) {
                week.timeTools();
            }
            if (steps.contains("check")) {
                week.check();
            }
            if (steps.contains("watch")) {
                week.watch(options.seconds);
            }
            if (steps.contains("usage")) {
                week.usage();
            }
            return shown;
        } finally {
            if (steps.contains("down")) {
                site.down();
            }
        }
    }

    private Registers generate(Site site) throws IOException {
        if (Files.exists(site.network()) || Files.exists(site.data())) {
            throw new IOException(
                    site.folder() + " already holds a network: remove it, or reuse it with --steps up,run,check,down");
        }
        Registers registers =
                Intake.generate(new Plan(peers, rows, seed, hosts, firstPort, surrogate, renumbers).checked(spec));
        NetworkFolder.write(registers.plan, registers.consortium, site.network());
        RegistersFile.write(registers, site.model());
        if (!steps.contains("up")) {
            // Machines that each started on a copy without credentials would not trust one another.
            Network network = NetworkReader.read(site.network());
            new Issuer(site.network(), network).ensure(network.peers().keySet());
        }
        return registers;
    }

    private void validate() {
        require(STEPS.containsAll(steps), "--steps takes only " + String.join(", ", STEPS));
        require(firstPort > 0 && firstPort + 2 * peers <= 65_536, "--port leaves no room for two ports for each peer");
        require(options.rate > 0 && options.seconds > 0, "--rate and --seconds must be positive");
        require(options.resolveRate >= 0, "--resolve-rate cannot be negative");
        require(loadTransaction > 0 && loadTransaction <= 99_000, "--load-transaction must be from 1 to 99000");
        require(
                options.laptopTransaction > 0 && options.laptopTransaction <= 100_000,
                "--laptop-transaction must be from 1 to 100000");
        require(
                !options.audit || (options.laptopEdits == 0 && options.resolvedCells == 0),
                "--audit goes with neither --laptop-edits nor --resolve");
        require(
                options.mishapSeconds == 0 || (options.audit && options.offlinePercent == 0 && !options.killHub),
                "--mishaps needs --audit, and goes with neither --offline nor --kill-hub");
        require(
                options.freezeSeconds == 0 || (options.audit && options.mishapSeconds == 0 && !options.killHub),
                "--freeze needs --audit, and goes with neither --mishaps nor --kill-hub");
        require(options.offlinePercent >= 0 && options.offlinePercent <= 50, "--offline must be from 0 to 50");
    }

    private void require(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}
