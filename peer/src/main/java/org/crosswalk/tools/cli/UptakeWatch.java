package org.crosswalk.tools.cli;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collection;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.UptakeReceipt;

/** Waits until the peers that run from a folder have taken up its applied definition, and says where each stands. */
final class UptakeWatch {
    private static final Duration LIMIT = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(100);

    private UptakeWatch() {}

    /** Returns whether none has failed to. */
    static boolean await(Applied applied, Collection<String> peers, PrintWriter out)
            throws IOException, InterruptedException {

        long deadlineNs = System.nanoTime() + LIMIT.toNanos();
        Multimap<String, String> standings = TreeMultimap.create();
        boolean hasFailed = false;
        for (String peer : peers) {
            while (applied.isAwaited(peer) && System.nanoTime() - deadlineNs < 0) {
                Thread.sleep(POLL);
            }
            String version = applied.version();
            UptakeReceipt receipt = applied.receipt(peer);
            if (receipt == null) {
                standings.put(
                        "Not run from this folder; if from a bundle, copy peers/ and mappings/ into it and apply there",
                        peer);
            } else if (!receipt.isOfLiveProcess()) {
                standings.put("Stopped, and will take it up when started", peer);
            } else if (receipt.version().equals(version) && receipt.problem().isEmpty()) {
                standings.put("Running the new definition", peer);
            } else if (receipt.isOfAnotherFolderThan(applied.folder())) {
                hasFailed = true;
                standings.put("Running from " + receipt.folder() + ", so make the change there instead", peer);
            } else {
                hasFailed = true;
                standings.put(
                        "Still running the old definition ("
                                + (receipt.version().equals(version) ? receipt.problem() : "no answer") + ")",
                        peer);
            }
        }
        standings.asMap().forEach((standing, names) -> Columns.line(standing + ": " + Columns.some(names, 10), out));
        return !hasFailed;
    }
}
