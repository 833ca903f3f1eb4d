package org.crosswalk.lab.week;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Some campuses work offline throughout, and a hub is killed halfway and stays dead. The campus that keeps the catalogue
 * is spared, so that the catalogue edits go on.
 */
final class Outage implements Trouble {
    static final double PERCENT_BESIDE_NEW_NUMBERS = 1;

    private final Stage stage;
    private final int killSecond;
    private final Campus hub;
    private final List<Campus> offline;

    /** @param killSecond when the hub is killed, or -1 to let it live */
    Outage(Stage stage, double offlinePercent, int killSecond) {
        this.stage = stage;
        this.killSecond = killSecond;
        hub = hub(stage.registers().consortium);
        offline = draw(stage.registers().consortium, offlinePercent, stage.random());
    }

    private static List<Campus> candidates(Consortium consortium) {
        return consortium.campuses().subList(Consortium.LARGEST + 1, consortium.size() - 1);
    }

    private static Campus hub(Consortium consortium) {
        return Collections.max(
                candidates(consortium),
                Comparator.comparingInt(campus -> consortium.partnerships().partnerCount(campus.index())));
    }

    /** The campuses that are to work offline. */
    static List<Campus> draw(Consortium consortium, double percent, RandomGenerator random) {
        List<Campus> others = new ArrayList<>(candidates(consortium));
        others.remove(hub(consortium));
        Collections.shuffle(others, random);
        return others.stream()
                .limit((long) Math.ceil(consortium.size() * percent / 100))
                .toList();
    }

    @Override
    public void prepare() throws IOException {
        if (killSecond >= 0 && stage.site().process(hub).isEmpty()) {
            throw new IOException("--kill-hub needs " + hub.name() + " to run on this machine");
        }
        for (Campus campus : offline) {
            stage.peers().at(campus.index()).setOffline(true);
            stage.down().set(campus.index());
        }
        stage.report()
                .figure("offline", offline.stream().map(Campus::name).toList().toString());
    }

    @Override
    public void at(int second) throws IOException {
        if (second == killSecond) {
            stage.site().process(hub).ifPresent(ProcessHandle::destroyForcibly);
            stage.closed().set(hub.index());
            stage.down().set(hub.index());
            int partners = stage.registers().consortium.partnerships().partnerCount(hub.index());
            stage.report().figure("killed", hub.name() + ", which has " + partners + " partners");
        }
    }

    @Override
    public boolean busy() {
        return false;
    }

    @Override
    public void finish(Tracker.Verdict verdict, Lane live) throws IOException, InterruptedException {
        long complete = verdict.deliveries() - verdict.cutOff();
        stage.report()
                .figure(
                        "deliveries behind the outage",
                        Report.count(verdict.cutOff()) + " of " + Report.count(verdict.deliveries()));
        stage.report()
                .figure(
                        "held with nothing missing",
                        Report.count(verdict.heldNeedlessly()) + ", "
                                + Report.percent(verdict.heldNeedlessly(), complete) + " of the rest");
        if (killSecond >= 0) {
            stage.site().up();
        }
        for (Campus campus : offline) {
            stage.peers().at(campus.index()).setOffline(false);
        }
    }
}
