package org.crosswalk.lab.week;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Some campuses work offline throughout, and a hub is killed halfway and stays dead. The campus that keeps the catalogue
 * is spared, so that the catalogue edits go on.
 */
final class Outage implements Trouble {
    private final Stage stage;
    private final int killSecond;
    private final Campus hub;
    private final List<Campus> offline;

    /** @param killSecond when the hub is killed, or -1 to let it live */
    Outage(Stage stage, double offlinePercent, int killSecond) {
        this.stage = stage;
        this.killSecond = killSecond;
        Consortium consortium = stage.registers().consortium;
        List<Campus> others =
                new ArrayList<>(consortium.campuses().subList(Consortium.LARGEST + 1, consortium.size() - 1));
        hub = Collections.max(
                others,
                Comparator.comparingInt(campus -> consortium.partnerships().partnerCount(campus.index())));
        others.remove(hub);
        Collections.shuffle(others, stage.random());
        offline = others.stream()
                .limit((long) Math.ceil(consortium.size() * offlinePercent / 100))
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
