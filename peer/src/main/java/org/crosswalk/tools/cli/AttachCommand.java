package org.crosswalk.tools.cli;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.tools.postgres.Attachment;
import org.crosswalk.tools.postgres.Consent;
import org.crosswalk.tools.postgres.Database;
import org.crosswalk.tools.sheet.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk attach}. */
@Command(name = "attach", description = "Keeps a PostgreSQL database and a peer equal, both ways, until it is stopped.")
final class AttachCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Option(
            names = "--postgres",
            required = true,
            paramLabel = "URL",
            description = "postgresql://user@host:port/database. The password comes from PGPASSWORD or ~/.pgpass.")
    private String url;

    @Option(
            names = "--detach",
            description = "Instead, removes what attach keeps in the database. The rows stay at both sides.")
    private boolean detaches;

    @Option(
            names = "--pair-by-names",
            description =
                    "Once attach has asked: no key or UNIQUE value has been corrected or given to another row while it lacked the log.")
    private boolean pairsByNames;

    @Option(
            names = "--in-parts",
            description =
                    "Send a commit of over 100,000 rows or 50 MB as several transactions, and a reload without its rows in doubt. Another campus may hold some and show the rest.")
    private boolean sendsInParts;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Set<Consent> consents = EnumSet.noneOf(Consent.class);
        if (pairsByNames) {
            consents.add(Consent.PAIR_BY_NAMES);
        }
        if (sendsInParts) {
            consents.add(Consent.IN_PARTS);
        }
        Attachment attachment = new Attachment(
                new Database(url, System.getenv()),
                peer.network.folder,
                peer.name(),
                new Progress(spec.commandLine().getErr()),
                RemoteTables.MAX_EDITS,
                consents);
        if (detaches) {
            attachment.detach();
        } else {
            attachment.run();
        }
        return 0;
    }
}
