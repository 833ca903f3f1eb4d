package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.crosswalk.core.program.Findings;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Lifetime;
import org.crosswalk.host.json.AttachmentReport;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.Clocks;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code crosswalk status}. */
@Command(name = "status", description = "Shows the state of every peer in one table, and fails unless all are ready.")
final class StatusCommand implements Callable<Integer> {
    private static final String ON_WITHHELD_ROWS = """

            A mapping withholds a row that would come back to its table under another key, or make further rows without end.
            Nothing that was entered is lost. If you miss a row, change the mappings of that cycle, which `crosswalk check` names.
            See "Cycles that would not end" in docs/meaning.md.""";

    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Network definition = network.running();
        StatusSurvey sweep = StatusSurvey.of(network.folder, definition);
        var attachments = StatusSurvey.each(sweep.statuses().keySet(), peer -> attachment(definition.peer(peer)));
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("peer", "state", "links", "backlog", "held", "placeholders", "on one disk", "notes"));
        boolean isBundle = new Issuer(network.folder, definition).isBundle();
        List<String> peers = definition.peers().keySet().stream()
                .filter(peer ->
                        !isBundle || Credentials.of(network.folder, peer).exist())
                .toList();
        Findings applied = Findings.of(new Applied(network.folder).inForce(() -> definition));
        for (String peer : peers) {
            Status status = sweep.statuses().get(peer);
            String problem = sweep.problems().getOrDefault(peer, "");
            String silence = sweep.busy().contains(peer) ? "busy" : "no answer";
            rows.add(
                    status != null
                            ? row(
                                    status,
                                    problem,
                                    sweep,
                                    applied.lastEditionFor(peer).clock(),
                                    attachments.getOrDefault(peer, Optional.empty()))
                            : List.of(peer, silence, "", "", "", "", "", problem));
        }
        Columns.print(rows, spec.commandLine().getOut());
        if (sweep.statuses().values().stream()
                .anyMatch(status -> !status.stopped().isEmpty())) {
            spec.commandLine().getOut().println(ON_WITHHELD_ROWS);
        }
        boolean allReady = reportCertificates()
                && sweep.problems().keySet().stream().noneMatch(peers::contains)
                && attachments.values().stream().flatMap(Optional::stream).allMatch(report -> report.problem() == null)
                && sweep.statuses().values().stream()
                        .allMatch(status -> status.state().equals("ready"));
        return allReady ? 0 : 1;
    }

    private Optional<AttachmentReport> attachment(Peer peer) {
        try {
            return PeerClient.reach(network.folder, peer).attachment();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Returns false if one is revoked. They are renewed together, so one warning of their end does for all. */
    private boolean reportCertificates() throws IOException {
        PrintWriter err = spec.commandLine().getErr();
        boolean isNoneRevoked = true;
        Optional<String> warning = Optional.empty();
        for (String peer : network.running().peers().keySet()) {
            Credentials own = Credentials.of(network.folder, peer);
            if (own.hasCertificate()) {
                X509Certificate certificate = own.certificate();
                if (own.revoked().contains(certificate)) {
                    err.println("the certificate of " + peer + " is revoked");
                    isNoneRevoked = false;
                } else if (warning.isEmpty()) {
                    warning = Lifetime.PEER.warning(certificate, Instant.now());
                }
            }
        }
        warning.ifPresent(err::println);
        return isNoneRevoked;
    }

    private static List<String> row(
            Status status, String problem, StatusSurvey sweep, long edition, Optional<AttachmentReport> attachment) {
        List<String> down = status.links().stream()
                .filter(link -> !link.connected())
                .map(Status.Link::peer)
                .toList();
        List<String> notes = new ArrayList<>();
        if (!problem.isEmpty() && !status.state().equals("recovering")) {
            notes.add(problem);
        }
        attachment.ifPresent(report -> notes.add(report.inWords()));
        if (Clocks.clockOf(status.definition()) < edition) {
            notes.add("runs an older definition than this folder has applied");
        }
        if (status.changing()) {
            notes.add("following a change");
        }
        note("a value lost where two rows were inserted as ", status.collisions(), notes);
        note("there is an orphaned edit of ", status.orphans(), notes);
        note(notes, "may have lost transactions with the disk of", status.lostWith());
        note(notes, "waits for", status.waitingFor());
        note(notes, "older definition at", behind(status, sweep));
        note(notes, "newer definition at", status.ahead());
        note(notes, "no link to", status.offline() ? List.of() : down);
        note(notes, "chase stopped: rows are withheld by", status.stopped());
        return List.of(
                status.peer(),
                status.offline() ? status.state() + ", offline" : status.state(),
                (status.links().size() - down.size()) + "/" + status.links().size(),
                Long.toString(
                        status.links().stream().mapToLong(Status.Link::backlog).sum()),
                Long.toString(status.held()),
                Long.toString(status.placeholders()),
                Long.toString(status.onOneDisk()),
                String.join("; ", notes));
    }

    /** A peer takes a neighbour for behind until they meet, but that one may have said otherwise just now. */
    private static List<String> behind(Status status, StatusSurvey sweep) {
        return status.behind().stream()
                .filter(name -> {
                    Status other = sweep.statuses().get(name);
                    return other == null || !other.definition().equals(status.definition());
                })
                .toList();
    }

    /** A hub may have a hundred neighbours, and a row has one line. */
    private static void note(List<String> notes, String what, List<String> names) {
        if (!names.isEmpty()) {
            notes.add(what + " " + Columns.some(names, 4));
        }
    }

    private static void note(String words, Status.Rows listed, List<String> notes) {
        if (listed.count() > 0) {
            long more = listed.count() - listed.rows().size();
            notes.add(words + String.join(", ", listed.rows()) + (more > 0 ? " and " + more + " more" : ""));
        }
    }
}
