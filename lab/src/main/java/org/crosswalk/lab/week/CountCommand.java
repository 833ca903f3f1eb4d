package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.editions.ChangeCosts;
import org.crosswalk.model.network.Network;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Grading week in one JVM, without a host. It compares the rows with the workload's own model, but times no delivery. */
@Command(name = "count", description = "Counts reads, writes, bytes and claims for each derived row of grading week.")
public final class CountCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "FOLDER",
            description = "Where to write the network's definition.")
    private Path folder = Path.of("");

    @Option(names = "--peers", paramLabel = "N", description = "Campuses (default: ${DEFAULT-VALUE}).")
    private int peers = 24;

    @Option(names = "--rows", paramLabel = "N", description = "Rows to load first (default: ${DEFAULT-VALUE}).")
    private int rows = 150_000;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Edits in each virtual second (default: ${DEFAULT-VALUE}).")
    private int rate = 800;

    @Option(names = "--seconds", paramLabel = "N", description = "Virtual seconds (default: ${DEFAULT-VALUE}).")
    private int seconds = 60;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Of the campuses and their rows (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(
            names = "--load-students",
            paramLabel = "N",
            description = "Students in each transaction of the load (default: ${DEFAULT-VALUE}).")
    private int loadStudents = 50;

    @Option(names = "--laptops", paramLabel = "N", description = "Examiners' laptops to add, which come, edit and go.")
    private int laptops;

    @Option(
            names = "--lag",
            paramLabel = "MS",
            description = "Each link delays its frames by up to so long, as a busy peer does.")
    private int lagMs;

    @Option(names = "--resolve", paramLabel = "N", description = "Placeholder cells to resolve before the work begins.")
    private long cellsToResolve;

    @Option(
            names = "--laptop-edits",
            paramLabel = "N",
            description = "Edits that the laptop returns with before the work begins.")
    private int backlog;

    @Option(names = "--changes", description = "Then count what changes of the definition cost.")
    private boolean countsChanges;

    @Option(names = "--surrogate", description = "Play the surrogate week, in which half of the peers are laptops.")
    private boolean surrogate;

    @Option(
            names = "--renumber",
            description =
                    "Generate a week in which one edit in 500 is a student's new number, and 1%% of the campuses are offline.")
    private boolean renumbers;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        int most = surrogate || renumbers ? 0 : Math.min(Examiners.MOST, Examiner.MOST_OF_A_CAMPUS * (peers - 1));
        if (laptops != 0 && (laptops < 0 || laptops > most)) {
            throw new ParameterException(spec.commandLine(), "--laptops must be from 0 to " + most + " here");
        }
        if (cellsToResolve + backlog > 0 && (surrogate || renumbers)) {
            throw new ParameterException(spec.commandLine(), "--resolve and --laptop-edits need the standard week");
        }
        Registers registers = Intake.generate(
                new Plan(peers, rows, seed, List.of("127.0.0.1"), 20_000, surrogate, renumbers).checked(spec));
        NetworkFolder.write(registers.plan, registers.consortium, folder);
        Examiners examiners = new Examiners(registers.consortium, laptops);
        examiners.addTo(folder);
        Network network = NetworkReader.read(folder);
        Bench bench = new Bench(network, new byte[32]);
        CountedWeek run = new CountedWeek(
                registers, examiners, network, bench, spec.commandLine().getOut());
        run.load(loadStudents);
        long differences = run.check();
        bench.lag((from, to) -> new SplittableRandom(Objects.hash(seed, from, to)).nextInt(lagMs + 1));
        run.resolve(cellsToResolve);
        if (backlog > 0) {
            run.absorb(backlog);
        }
        run.work(rate, seconds);
        run.reportHeap();
        differences += run.check();
        if (countsChanges) {
            new ChangeCosts(bench, network, Sources.of(folder)).run();
        }
        return differences == 0 ? 0 : 1;
    }
}
