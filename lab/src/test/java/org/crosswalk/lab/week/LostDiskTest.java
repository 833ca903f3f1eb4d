package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Tables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostDiskTest {
    private static final int SEEDS = Integer.getInteger("crosswalk.seeds", 2);
    private static final int CAMPUSES = 10;
    private static final int PATIENCE_MS = 120_000;

    private final List<String> flickers = new ArrayList<>();

    @Test
    void theAuditFindsNothingWhenDisksAreLostUnderLoad(@TempDir Path folder) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            VirtualWeek week = new VirtualWeek(folder.resolve("seed" + seed), CAMPUSES, 600, 80, seed);
            SplittableRandom random = new SplittableRandom(seed);
            int wipes = 0;
            for (int round = 0; round < 4; round++) {
                int victim = random.nextInt(CAMPUSES);
                Host absent = week.host((victim + random.nextInt(1, CAMPUSES)) % CAMPUSES);
                absent.setOffline(true);
                week.run(2);
                wipes += week.wipe(week.host(victim)) ? 1 : 0;
                week.run(2);
                absent.setOffline(false);
                week.run(3);
            }
            assertThat(wipes).isPositive();
            assertThat(week.audit()).isEmpty();
        }
    }

    /** Nobody edits during these recoveries, so any change that a reader sees is a flicker. */
    @Test
    void noReaderNoticesARecoveryWhileOtherCampusesAreAway(@TempDir Path folder) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            VirtualWeek week = new VirtualWeek(folder.resolve("seed" + seed), 16, 3_000, 100, seed);
            SplittableRandom random = new SplittableRandom(seed);
            for (int round = 0; round < 4; round++) {
                Host victim = week.host(random.nextInt(CAMPUSES));
                List<Host> far = IntStream.range(0, CAMPUSES)
                        .mapToObj(week::host)
                        .filter(host -> host != victim && !victim.neighbours().contains(host.name()))
                        .toList();
                List<Host> absent =
                        far.stream().filter(_ -> random.nextInt(3) == 0).toList();
                week.run(3);
                absent.forEach(host -> host.setOffline(true));
                week.run(round % 2 * 6);
                recover(week, victim, "seed " + seed + ", round " + round);
                absent.forEach(host -> host.setOffline(false));
                week.cluster.runUntilQuiet();
            }
        }
        assertThat(flickers).isEmpty();
    }

    private void recover(VirtualWeek week, Host victim, String when) {
        week.cluster.runUntilQuiet();
        Map<String, Long> steps = lastSteps(week);
        Tables before = victim.read().copy();
        victim.wipe();
        victim.start();
        assertThat(week.cluster.runUntil(() -> victim.engine().status().state().equals("ready"), PATIENCE_MS))
                .isTrue();
        Tables after = victim.read();
        for (String table : before.peer().tables().keySet()) {
            var difference = Maps.difference(before.rows(table), after.rows(table));
            if (!difference.areEqual()) {
                flickers.add("%s: %s.%s is ready with %s".formatted(when, victim.name(), table, difference));
            }
        }
        week.cluster.runUntilQuiet();
        lastSteps(week).forEach((peer, last) -> {
            long first = steps.getOrDefault(peer, 0L);
            if (!peer.equals(victim.name()) && last != first) {
                flickers.add("%s: while %s recovers, %s shows %s"
                        .formatted(when, victim.name(), peer, changes(week.cluster.host(peer), first)));
            }
        });
    }

    private static List<String> changes(Host host, long afterStep) {
        return host.engine().steps(afterStep, 3).orElseThrow().stream()
                .flatMap(step -> step.changes().stream()
                        .limit(3)
                        .map(change -> step.number() + " " + change.table().name() + change.key() + change.row()))
                .toList();
    }

    private static Map<String, Long> lastSteps(VirtualWeek week) {
        Map<String, Long> steps = new TreeMap<>();
        week.cluster
                .hosts()
                .forEach(host -> steps.put(host.name(), host.engine().lastStep()));
        return steps;
    }
}
