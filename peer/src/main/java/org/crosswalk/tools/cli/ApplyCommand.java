package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.Misfits;
import org.crosswalk.host.process.Removals;
import org.crosswalk.host.process.Retirements;
import org.crosswalk.model.network.Network;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk apply}. */
@Command(
        name = "apply",
        description = "Says what the edits in a network folder change, and has the running peers take them up.")
final class ApplyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Option(names = "--preview", description = "Only say what would change.")
    private boolean preview;

    @Option(names = "--all", description = "Name everything, however long the lists.")
    private boolean all;

    @Option(
            names = "--drop-rows",
            description =
                    "Agree that what has come from a peer or by a mapping that goes, or gives less, is taken back.")
    private boolean dropsRows;

    @Option(names = "--keep-rows", description = "Leave what has come from a peer or by a mapping that goes as it is.")
    private boolean keepsRows;

    @Option(
            names = "--rename-ids",
            description = "Agree that invented ids get other placeholders, which orphans their edits.")
    private boolean renamesIds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Applied applied = new Applied(network.folder);
        requireOptionsAgree();
        applied.restoreIfLost();
        String replaced = applied.digest();
        Sources sources = applied.proposed();
        Network next = sources.read();
        if (replaced.isEmpty()) {
            if (applied.hasAnyRun(next)) {
                throw new IOException(
                        network.folder + " has lost its .applied, so no change can be checked, and nothing was changed."
                                + " Put that file back, or take back the edits, run 'crosswalk up', and make them again");
            }
            out.println("No peer has run from " + network.folder + ", so there is nothing to change.");
            return 0;
        }
        DefinitionChange change = new DefinitionChange(applied.network(), next);
        if (change.isNone()) {
            out.println("The folder has the definition that is in force.");
        } else {
            new ChangePreview(network.folder, change, keepsRows, all, out).print();
            applied.requireSafe(change);
            Misfits.requireNone(network.folder, change, out::println);
            applied.requireNoRegradeIsHeld(change, out::println);
        }
        if (preview) {
            return 0;
        }
        if (keepsRows) {
            Removals.requireAllCanStay(change);
            Retirements.requireNoneIsBeingRecoveredFrom(network.folder, change);
            applied.requireBroughtEditionsDropNothing();
        } else if (!dropsRows) {
            Removals.requireNone(change);
        }
        applied.requireKeptRowsAreSafe(change, keepsRows);
        if (!renamesIds) {
            Applied.requireNoneRenamed(change);
        }
        Issuer issuer = new Issuer(network.folder, next);
        if (issuer.renewIfDue()) {
            out.println("Renewed the certificates.");
            RosterDelivery.toAll(issuer, change.before(), out);
        }
        applied.replace(replaced, sources, keepsRows);
        return UptakeWatch.await(applied, change.staying(), out) ? 0 : 1;
    }

    private void requireOptionsAgree() {
        if (keepsRows && dropsRows) {
            throw new IllegalArgumentException("give either --keep-rows or --drop-rows");
        }
    }
}
