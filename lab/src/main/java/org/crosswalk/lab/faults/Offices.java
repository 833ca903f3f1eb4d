package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;

/**
 * What {@code --offices} adds to a {@link Ring}. Every third campus has a laptop, and each peer has a {@link Secretary}. Pupils go the
 * ways of sheets, and their marks those of grades. Now and then a link ends, or a laptop leaves, just as a frame arrives.
 */
final class Offices {
    private static final int CAMPUSES_FOR_A_LAPTOP = 3;
    private static final int FRAMES_FOR_A_BREAK = 200;
    private static final int LONGEST_ERRAND_MS = 5_000;

    private static final String SCHEMA = """
            CREATE TABLE pupil (no INTEGER PRIMARY KEY, home INTEGER NOT NULL, file INTEGER NOT NULL, entry INTEGER NOT NULL);
            CREATE TABLE mark (pupil INTEGER REFERENCES pupil ON UPDATE CASCADE ON DELETE CASCADE, home INTEGER NOT NULL,
              file INTEGER NOT NULL, subject INTEGER, points INTEGER, note INTEGER, PRIMARY KEY (pupil, subject));
            """;

    private final Cluster cluster;
    private final Logbook logbook;
    private final VirtualSaboteur saboteur;
    private final SplittableRandom random;
    private final Set<String> away = new HashSet<>();

    Offices(Cluster cluster, Logbook logbook, VirtualSaboteur saboteur, SplittableRandom random) {
        this.cluster = cluster;
        this.logbook = logbook;
        this.saboteur = saboteur;
        this.random = random;
    }

    static List<String> laptops(Ring ring) {
        List<String> laptops = new ArrayList<>();
        for (int home = 0; ring.hasOffices() && home < ring.size(); home += CAMPUSES_FOR_A_LAPTOP) {
            laptops.add(laptopOf(home));
        }
        return laptops;
    }

    static String laptopOf(int home) {
        return "l" + home;
    }

    static void addFiles(Ring ring, IntSupplier ports, Map<String, String> files) {
        StringBuilder rules = new StringBuilder();
        for (int home = 0; home < ring.size(); home++) {
            files.merge("peers/" + ring.name(home) + "/schema.sql", SCHEMA, String::concat);
            rules.append(ring.copies("pupils", home, pupil(home), Ring.SHEET_HOPS))
                    .append(ring.copies("marks", home, mark(home), Ring.GRADE_HOPS))
                    .append(ring.copies("marks", home, mark(home), new int[][] {{Ring.FAR, 0}}));
        }
        for (String laptop : laptops(ring)) {
            String campus = ring.name(Ring.index(laptop));
            files.put("peers/" + laptop + "/schema.sql", SCHEMA);
            files.put("peers/" + laptop + "/peer.toml", "api = \"127.0.0.1:%d\"\n".formatted(ports.getAsInt()));
            for (String atom : List.of(pupil("h"), mark("h"))) {
                rules.append(copy(atom, campus, laptop)).append(copy(atom, laptop, campus));
            }
        }
        files.put("mappings/offices.map", rules.toString());
    }

    private static String pupil(Object home) {
        return "pupil(no: n, home: " + home + ", file: f, entry: e)";
    }

    private static String mark(Object home) {
        return "mark(pupil: n, home: " + home + ", file: f, subject: s, points: p, note: t)";
    }

    private static String copy(String atom, String from, String to) {
        return "mapping %1$s_%2$s_%3$s: %2$s.%4$s -> %3$s.%4$s.\n"
                .formatted(atom.substring(0, atom.indexOf('(')), from, to, atom);
    }

    void start() {
        int place = 0;
        for (String peer : logbook.ring.namesWithLaptops()) {
            new Secretary(cluster.host(peer), place++, cluster, logbook, saboteur, random.split()).work();
        }
    }

    boolean areAllBack() {
        return away.isEmpty();
    }

    void sent(String from, String to) {
        if (!saboteur.isOver() && random.nextInt(FRAMES_FOR_A_BREAK) == 0) {
            cluster.after(random.nextInt(30), () -> {
                if (!laptops(logbook.ring).contains(to)) {
                    cluster.hangUp(to, from);
                } else if (!saboteur.isOver() && away.add(to)) {
                    leave(cluster.host(to));
                }
            });
        }
    }

    private void leave(Host laptop) {
        long fromMs = logbook.nowMs();
        laptop.setOffline(true);
        cluster.after(1 + random.nextInt(LONGEST_ERRAND_MS), () -> {
            laptop.setOffline(false);
            away.remove(laptop.name());
            logbook.faults.add(new Logbook.Fault(Harm.ISOLATE, Set.of(laptop.name()), fromMs, logbook.nowMs()));
        });
    }
}
