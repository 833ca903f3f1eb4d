package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import org.crosswalk.host.credentials.Issuer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosswalk renew}. */
@Command(
        name = "renew",
        description =
                "Renews the certificates if they are due, and brings them and all revocations to the running peers.")
final class RenewCommand extends RosterCommand {
    @Option(names = "--now", description = "Renew them even if they are not due.")
    private boolean now;

    @Override
    void change(Issuer issuer, PrintWriter out) throws IOException {
        if (now) {
            issuer.renew();
        }
        if (now || issuer.renewIfDue()) {
            out.println("Renewed the certificates.");
        }
    }

    @Override
    boolean mustReachAPeer() {
        return true;
    }
}
