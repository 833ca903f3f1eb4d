package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.Misfits;
import org.crosswalk.host.process.Removals;
import org.crosswalk.host.process.Retirements;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--copy-kept-rows",
            paramLabel = "FOLDER",
            description =
                    "Once apply has asked: first export the tables with kept rows that the change bears on into this folder.")
    private @Nullable Path copies;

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
            Retirements.requireAllHasArrived(network.folder, change);
            applied.requireBroughtEditionsDropNothing();
        } else if (!dropsRows) {
            Removals.requireNone(change);
        }
        List<Mapping> threatened = applied.requireKeptRowsAreSafe(change, keepsRows, copies != null);
        if (!renamesIds) {
            Applied.requireNoneRenamed(change);
        }
        if (copies != null && !threatened.isEmpty()) {
            copyKeptRows(threatened, change.before(), copies, out);
        }
        Issuer issuer = new Issuer(network.folder, next);
        if (issuer.renewIfDue()) {
            out.println("Renewed the certificates.");
            RosterDelivery.toAll(issuer, change.before(), out);
        }
        applied.replace(replaced, sources, keepsRows);
        return UptakeWatch.await(applied, change.staying(), out) ? 0 : 1;
    }

    /** An earlier copy may be all that is left of some rows, so each has a folder of its own. */
    private void copyKeptRows(List<Mapping> mappings, Network before, Path parent, PrintWriter out) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), LocalDate.now(ZoneOffset.UTC) + "-");
        for (Mapping mapping : mappings) {
            Peer peer = before.peer(mapping.target());
            for (Mapping.Atom atom : mapping.head()) {
                String table = Objects.requireNonNull(
                                peer.tables().get(atom.table().name()))
                        .title();
                Path file = folder.resolve(peer.name() + "." + URLEncoder.encode(table, UTF_8) + ".csv");
                if (Files.exists(file)) {
                    continue;
                }
                try {
                    ExportCommand.toFile(PeerClient.reach(network.folder, peer), table, file);
                } catch (IOException e) {
                    throw new IOException(
                            "nothing was changed, since %s.%s could not be copied: %s"
                                    .formatted(peer.name(), table, Main.describe(e)),
                            e);
                }
                out.printf(
                        "Copied %s.%s to %s. If %s loses its disk before it has taken this change, import from it only the rows that have gone, or that changed-by-recovery.csv lists.%n",
                        peer.name(), table, file, mapping.source());
            }
        }
    }

    private void requireOptionsAgree() {
        if (keepsRows && dropsRows) {
            throw new IllegalArgumentException("give either --keep-rows or --drop-rows");
        }
    }
}
