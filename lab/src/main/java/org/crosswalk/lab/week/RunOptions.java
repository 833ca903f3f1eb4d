package org.crosswalk.lab.week;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that shape one run of the load. */
final class RunOptions {
    @Option(names = "--rate", paramLabel = "N", description = "Edits a second.")
    int rate = 5000;

    @Option(names = "--seconds", paramLabel = "N", description = "How long the load lasts.")
    int seconds = 600;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "How long after the load an edit may still arrive, before it counts as never arriving.")
    int patienceSeconds = 120;

    @Option(names = "--fan-out", paramLabel = "ROWS", description = "Derived rows that one edit changes every 10 s.")
    int fanOutRows = 2000;

    @Option(names = "--offline", paramLabel = "PERCENT", description = "Campuses that work offline throughout.")
    double offlinePercent;

    @Option(names = "--kill-hub", description = "Kill a hub halfway through the load, and restart it afterwards.")
    boolean killHub;

    @Option(names = "--freeze", paramLabel = "SECONDS", description = "Freeze a third of the campuses for this long.")
    int freezeSeconds;

    @Option(
            names = "--mishaps",
            paramLabel = "SECONDS",
            description = "Wipe one campus after another, or kill it, freeze it or take it offline for this long.")
    int mishapSeconds;

    @Option(names = "--lose-disk", description = "Wipe the largest campus as the load begins, and time its recovery.")
    boolean losesDisk;

    @Option(names = "--laptop-edits", paramLabel = "N", description = "Edits that the laptop returns with.")
    int laptopEdits;

    @Option(
            names = "--laptop-transaction",
            paramLabel = "N",
            description = "Edits in each of the laptop's transactions.")
    int laptopTransaction = 20;

    @Option(names = "--resolve", paramLabel = "N", description = "Placeholder cells to resolve under the load.")
    long resolvedCells;

    @Option(
            names = "--resolve-rate",
            paramLabel = "N",
            description = "Cells to resolve in a second. With 0, each campus goes as fast as it answers.")
    int resolveRate;

    @Option(
            names = "--audit",
            description = "Record every step and some reads, and check that none is split or breaks a constraint.")
    boolean audit;

    boolean suitTheSurrogateWeek() {
        return !audit && laptopEdits == 0 && resolvedCells == 0;
    }

    List<Trouble> troubles(Trouble.Stage stage) throws IOException, InterruptedException {
        List<Trouble> troubles = new ArrayList<>();
        if (resolvedCells > 0) {
            troubles.add(new Resolution(stage, resolvedCells, resolveRate));
        }
        if (laptopEdits > 0) {
            troubles.add(new LaptopReturn(stage, laptopEdits, laptopTransaction));
        }
        boolean needsAnOfflineHost =
                stage.registers().plan.renumbers() && offlinePercent == 0 && mishapSeconds == 0 && !losesDisk;
        double percent = needsAnOfflineHost ? Outage.PERCENT_BESIDE_NEW_NUMBERS : offlinePercent;
        if (percent > 0 || killHub) {
            troubles.add(new Outage(stage, percent, killHub ? seconds / 2 : -1));
        }
        if (freezeSeconds > 0) {
            troubles.add(new Freeze(stage, Duration.ofSeconds(freezeSeconds), seconds));
        }
        if (mishapSeconds > 0) {
            troubles.add(new Mishaps(stage, Duration.ofSeconds(mishapSeconds)));
        }
        if (losesDisk) {
            troubles.add(new DiskLoss(stage));
        }
        return troubles;
    }
}
