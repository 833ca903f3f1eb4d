package org.crosswalk.tools.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.Quiet;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.model.api.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code crosswalk wait}. */
@Command(name = "wait", description = "Returns once every peer that answers has applied or held all that can reach it.")
final class WaitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "Give up after this long. There is no limit otherwise.")
    private double timeoutSeconds = Double.POSITIVE_INFINITY;

    @Override
    public Integer call() throws InterruptedException {
        if (!(timeoutSeconds >= 0)) {
            throw new ParameterException(spec.commandLine(), "--timeout cannot be negative");
        }
        Quiet quiet = new Quiet(network.running());
        // A sweep costs every peer a turn, so a large network is asked less often.
        Duration pause = Duration.ofMillis(50 + network.running().peers().size());
        long startNs = System.nanoTime();
        for (int sweeps = 1; ; sweeps++) {
            StatusSurvey sweep = StatusSurvey.of(network.folder, network.running());
            boolean reached = quiet.isReached(sweep, System.nanoTime());
            if (reached || (sweeps > 1 && (System.nanoTime() - startNs) / 1e9 >= timeoutSeconds)) {
                report(sweep, quiet, reached);
                return reached ? 0 : 1;
            }
            Thread.sleep(pause);
        }
    }

    private void report(StatusSurvey sweep, Quiet quiet, boolean reached) {
        PrintWriter out = spec.commandLine().getOut();
        if (reached) {
            out.println("Quiet: " + sweep.statuses().size() + " of "
                    + network.running().peers().size() + " peers answer.");
        } else {
            spec.commandLine().getErr().println("crosswalk: the network did not come to rest in time");
            list(out, "Still at work", Quiet.working(sweep));
        }
        list(out, "Not answering", sweep.silent());
        list(out, "Cut links", quiet.cutLinks(sweep));
        list(
                out,
                "Not ready",
                sweep.statuses().values().stream()
                        .filter(status -> !status.state().equals("ready"))
                        .map(WaitCommand::describe)
                        .toList());
    }

    private static String describe(Status status) {
        return status.peer() + " (" + status.state() + ")";
    }

    private static void list(PrintWriter out, String title, Collection<String> items) {
        if (!items.isEmpty()) {
            out.println(title + ": " + String.join(", ", items));
        }
    }
}
