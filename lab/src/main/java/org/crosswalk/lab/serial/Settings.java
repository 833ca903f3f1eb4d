package org.crosswalk.lab.serial;

import java.util.List;
import org.crosswalk.lab.editions.Editions;
import picocli.CommandLine.Option;

/** What each run of {@code serial} draws and checks. */
final class Settings {
    @Option(
            names = "--edits",
            paramLabel = "N",
            description = "Transactions tried in each run (default: ${DEFAULT-VALUE}).")
    int edits = 150;

    @Option(names = "--keep-disks", description = "No disk is lost or restored.")
    boolean keepsDisks;

    @Option(names = "--narrow", description = "No undo, fill, distrust, accepted delete or strict order.")
    boolean isNarrow;

    @Option(
            names = "--runaway-kb",
            paramLabel = "N",
            description = "Fail beyond so many kB of frames for each edit (default: ${DEFAULT-VALUE}).")
    long runawayKb = 20;

    @Option(
            names = "--costs",
            description = "Print each seed's kB of frames, beside those of one transaction at a time.")
    boolean printsCosts;

    @Option(names = "--changes", paramLabel = "N", description = "About so many changes of definition in each run.")
    int changes;

    @Option(
            names = "--kinds",
            split = ",",
            paramLabel = "KIND",
            description = "Only these changes: ${COMPLETION-CANDIDATES}.")
    List<Editions.Kind> kinds = List.of(Editions.Kind.values());

    @Option(
            names = "--as-if-always",
            description = "Fail the runs that end otherwise than if all changes had come first.")
    boolean asIfAlways;

    @Option(
            names = "--then",
            split = ",",
            paramLabel = "ORDEAL",
            description =
                    "At the end, put each peer through these, which must change no answer: ${COMPLETION-CANDIDATES}.")
    List<Ordeal> ordeals = List.of();
}
