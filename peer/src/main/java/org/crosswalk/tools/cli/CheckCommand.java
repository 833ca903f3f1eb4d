package org.crosswalk.tools.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.host.definition.Cycles;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Problem;
import org.crosswalk.host.definition.Warnings;
import org.crosswalk.model.network.Network;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk check}. */
@Command(name = "check", description = "Validates a network folder, and names the cycles on which the chase may stop.")
final class CheckCommand implements Callable<Integer> {
    private static final int MAX_SHOWN = 10;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NETWORK", description = "The folder that holds peers/ and mappings/.")
    private Path folder;

    @Option(names = "--all", description = "List every cycle and warning, not only the first " + MAX_SHOWN + ".")
    private boolean all;

    @Override
    public Integer call() {
        Network network;
        List<Problem> omissions = new ArrayList<>();
        try {
            network = NetworkReader.readProposal(folder, omissions::add);
        } catch (DefinitionException e) {
            PrintWriter err = spec.commandLine().getErr();
            e.problems().forEach(err::println);
            err.println(count(e.problems().size(), "error") + " in " + folder);
            return 1;
        }
        PrintWriter out = spec.commandLine().getOut();
        out.println(folder + " is valid: " + count(network.peers().size(), "peer") + ", "
                + count(network.mappings().size(), "mapping") + ".");
        listOmissions(out, omissions);
        list(out, Warnings.of(network), "warning", "");
        list(out, Cycles.of(network), "cycle", " on which the chase may be stopped");
        return 0;
    }

    /** All of them, since any may be a rule that its campus relies on. */
    static void listOmissions(PrintWriter out, List<Problem> omissions) {
        if (!omissions.isEmpty()) {
            out.println("Left out of PostgreSQL's schema:");
            omissions.forEach(omission -> Columns.line("  " + omission, out));
        }
    }

    private void list(PrintWriter out, List<?> findings, String thing, String description) {
        if (findings.isEmpty()) {
            return;
        }
        out.println(count(findings.size(), thing) + description + ":");
        int shown = all ? findings.size() : Math.min(findings.size(), MAX_SHOWN);
        findings.subList(0, shown).forEach(finding -> out.println("  " + finding));
        if (shown < findings.size()) {
            out.println("  and " + (findings.size() - shown) + " more, which --all lists");
        }
    }

    static String count(int number, String thing) {
        return number + " " + thing + (number == 1 ? "" : "s");
    }
}
