package org.crosswalk.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Six campuses on a ring with a chord, and a laptop, correct two rows in each transaction. Meanwhile up to two are killed, frozen, cut off
 * or lose a disk. Exams and essays go different ways, and essays are deleted and entered again. Under odd seeds exams follow visits, which
 * end. {@link CorrectionLedger} judges each step. {@code -Dseed=N -Dseeds=M} plays others.
 */
class CorrectionsUnderFaultsTest {
    private static final int CAMPUSES = 6;
    private static final int LAPTOP = CAMPUSES;
    private static final int STUDENTS = 4;
    private static final int TURNS = 60;
    private static final int FAULTS_AT_ONCE = 2;
    private static final List<String> TABLES = List.of("exam", "essay");

    private enum Harm {
        KILL,
        PAUSE,
        OFFLINE,
        CUT,
        LOST_DISK
    }

    private final Set<Host> harmed = new HashSet<>();
    private final Set<List<Value>> endedVisits = new HashSet<>();
    private boolean isADiskLost;

    static IntStream seeds() {
        int first = Integer.getInteger("seed", 0);
        return IntStream.range(first, first + Integer.getInteger("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachShowsWholeAndInOrderAndStays(int seed) {
        play(
                seed,
                seed % 2 == 1,
                1,
                List.of(Harm.KILL, Harm.PAUSE, Harm.OFFLINE, Harm.CUT, Harm.LOST_DISK, Harm.LOST_DISK));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLaptopsCorrectionIsShownOrListedWhileACampusRecovers(int seed) {
        play(seed, false, CAMPUSES, List.of(Harm.LOST_DISK, Harm.OFFLINE, Harm.OFFLINE, Harm.KILL));
    }

    /** With format 12, each of these showed one correction without the other. */
    @ParameterizedTest
    @ValueSource(ints = {2005, 2021, 2031})
    void twoCorrectionsShowTogetherWhileTwoCampusesAreDown(int seed) {
        play(seed, true, 1, List.of(Harm.KILL));
    }

    /** The laptop is drawn as often as so many campuses. */
    private void play(int seed, boolean hasVisits, int laptopsShare, List<Harm> harms) {
        SplittableRandom random = new SplittableRandom(seed);
        CorrectionLedger ledger = new CorrectionLedger(TABLES);
        Cluster cluster = new Cluster(network(random, hasVisits), seed, Timing.brisk(random), ledger);
        cluster.startAll();
        for (int student = 0; student < STUDENTS; student++) {
            cluster.commit(home(student), null, registration(cluster.host(home(student)), student));
        }
        cluster.runUntilQuiet();
        for (int turn = 1; turn <= TURNS; turn++) {
            Host host = cluster.host("p" + Math.min(random.nextInt(CAMPUSES + laptopsShare), LAPTOP));
            if (hasVisits && random.nextInt(10) == 0) {
                endAVisit(cluster, random);
            } else if (random.nextInt(10) == 0) {
                resit(cluster, random.nextInt(STUDENTS), turn, random.nextBoolean());
            } else if (isServing(host)) {
                correctTwoRows(cluster, host, turn, random, ledger);
            }
            if (harmed.size() < FAULTS_AT_ONCE && random.nextInt(4) == 0) {
                harm(cluster, cluster.host("p" + random.nextInt(CAMPUSES + 1)), harms, random);
            }
            cluster.runFor(random.nextInt(random.nextBoolean() ? 40 : 1_500));
        }
        assertThat(cluster.runUntil(harmed::isEmpty, 600_000))
                .as("seed %d recovers", seed)
                .isTrue();
        cluster.runUntilQuiet();

        assertThat(ledger.size()).isPositive();
        assertThat(ledger.breaches(cluster)).as("seed %d", seed).isEmpty();
    }

    private static String home(int student) {
        return "p" + 2 * student % CAMPUSES;
    }

    private static boolean isServing(Host host) {
        return host.isUp() && !host.isPaused() && host.engine().status().state().equals("ready");
    }

    private static List<Edit> registration(Host home, int student) {
        List<Edit> edits = new ArrayList<>(
                List.of(new Edit.Upsert(table(home, "course"), Map.of(0, Networks.value(course(student))))));
        TABLES.forEach(name -> edits.add(Networks.insert(table(home, name), student, course(student), 0)));
        for (int campus = 0; campus < CAMPUSES; campus++) {
            edits.add(Networks.insert(table(home, "visit"), student, "p" + campus));
        }
        return edits;
    }

    private static String course(int student) {
        return "C" + student % 2;
    }

    private static void resit(Cluster cluster, int student, int sitting, boolean isOneTransaction) {
        Host home = cluster.host(home(student));
        if (isServing(home)) {
            Edit delete = new Edit.Delete(
                    table(home, "essay"), List.of(Networks.value(student), Networks.value(course(student))));
            Edit insert = Networks.insert(table(home, "essay"), student, course(student), sitting);
            for (List<Edit> edits :
                    isOneTransaction ? List.of(List.of(delete, insert)) : List.of(List.of(delete), List.of(insert))) {
                cluster.submit(home.name(), null, edits, _ -> {});
            }
        }
    }

    private void endAVisit(Cluster cluster, SplittableRandom random) {
        int student = random.nextInt(STUDENTS);
        Host home = cluster.host(home(student));
        String campus = "p" + random.nextInt(CAMPUSES);
        if (isServing(home) && !campus.equals(home.name())) {
            List<Value> key = List.of(Networks.value(student), Networks.value(campus));
            endedVisits.add(key);
            cluster.submit(home.name(), null, List.of(new Edit.Delete(table(home, "visit"), key)), _ -> {});
        }
    }

    private void correctTwoRows(
            Cluster cluster, Host host, int mark, SplittableRandom random, CorrectionLedger ledger) {
        int column = CorrectionLedger.columnOf(host.name());
        Map<CorrectionLedger.Cell, Edit> edits = new TreeMap<>(Comparator.comparing(Object::toString));
        for (int row = 0; row < 2; row++) {
            String name = TABLES.get(random.nextInt(TABLES.size()));
            List<List<Value>> keys = host.tables().rows(name).keySet().stream()
                    .sorted(Comparator.comparing(Object::toString))
                    .toList();
            if (!keys.isEmpty()) {
                List<Value> key = keys.get(random.nextInt(keys.size()));
                edits.put(
                        CorrectionLedger.Cell.of(
                                name, requireNonNull(host.tables().rows(name).get(key)), column),
                        new Edit.Update(table(host, name), key, Map.of(column, Networks.value(mark))));
            }
        }
        Set<CorrectionLedger.Cell> judged = edits.keySet().stream()
                .filter(cell -> !crossesTheEndOfAVisit(host, cell))
                .collect(Collectors.toSet());
        if (!judged.isEmpty()) {
            cluster.submit(host.name(), null, List.copyOf(edits.values()), outcome -> {
                if (outcome instanceof Outcome.Committed done) {
                    ledger.acknowledged(done.transaction(), mark, judged);
                }
            });
        }
    }

    /** Such a correction gets its way home from that end. Promise 2 lets what needs two transactions appear with the later. */
    private boolean crossesTheEndOfAVisit(Host author, CorrectionLedger.Cell cell) {
        return cell.table().equals("exam")
                && author.tables().rows("visit").keySet().stream()
                        .anyMatch(visit -> visit.getFirst().equals(cell.student()) && endedVisits.contains(visit));
    }

    private void harm(Cluster cluster, Host host, List<Harm> harms, SplittableRandom random) {
        if (!isServing(host) || !harmed.add(host)) {
            return;
        }
        String other = host.neighbours().stream()
                .sorted()
                .toList()
                .get(random.nextInt(host.neighbours().size()));
        Runnable mend = switch (harms.get(random.nextInt(harms.size()))) {
            case KILL -> begin(host::kill, host::start);
            case PAUSE -> begin(host::pause, host::resume);
            case OFFLINE -> begin(() -> host.setOffline(true), () -> host.setOffline(false));
            case CUT -> begin(() -> cut(cluster, host, other, true), () -> cut(cluster, host, other, false));
            case LOST_DISK -> mayLoseItsDisk(host) ? loseDisk(cluster, host) : () -> {};
        };
        cluster.after(random.nextInt(random.nextBoolean() ? 1_000 : 12_000), () -> {
            mend.run();
            onceServing(cluster, host, () -> harmed.remove(host));
        });
    }

    private static Runnable begin(Runnable harm, Runnable mend) {
        harm.run();
        return mend;
    }

    private static void cut(Cluster cluster, Host host, String other, boolean isCut) {
        cluster.setCut(host.name(), other, isCut);
        cluster.setCut(other, host.name(), isCut);
    }

    /** Only if nothing that was acknowledged goes with it. */
    private boolean mayLoseItsDisk(Host host) {
        return !isADiskLost && host.engine().status().onOneDisk() == 0;
    }

    private Runnable loseDisk(Cluster cluster, Host host) {
        isADiskLost = true;
        host.wipe();
        return () -> {
            host.start();
            onceServing(cluster, host, () -> isADiskLost = false);
        };
    }

    private static void onceServing(Cluster cluster, Host host, Runnable action) {
        cluster.after(200, isServing(host) ? action : () -> onceServing(cluster, host, action));
    }

    private static Table table(Host host, String name) {
        return requireNonNull(host.tables().peer().tables().get(name));
    }

    private static Network network(SplittableRandom random, boolean hasVisits) {
        Map<String, String> files = new TreeMap<>();
        for (int peer = 0; peer <= LAPTOP; peer++) {
            files.put("peers/p" + peer + "/schema.sql", schema(peer));
            files.put(
                    "peers/p" + peer + "/peer.toml",
                    "api = 'p%d:7001'\n%s".formatted(peer, peer == LAPTOP ? "" : "link = 'p" + peer + ":8001'"));
        }
        StringBuilder rules = new StringBuilder();
        for (int link = 0; link <= CAMPUSES; link++) {
            int one = link % CAMPUSES;
            int other = link == CAMPUSES ? CAMPUSES / 2 : (link + 1) % CAMPUSES;
            boolean isTwoWay = random.nextBoolean();
            rules.append(mappings("exam", one, other, hasVisits)).append(mappings("essay", other, one, false));
            rules.append(isTwoWay || hasVisits ? mappings("exam", other, one, hasVisits) : "");
            rules.append(random.nextBoolean() ? mappings("essay", one, other, false) : "");
        }
        TABLES.forEach(name -> rules.append(mappings(name, 0, LAPTOP, false)).append(mappings(name, LAPTOP, 0, false)));
        files.put("mappings/all.map", rules.toString());
        return NetworkReader.read(files);
    }

    /** Every other campus knows courses by ids, which it has not been told. */
    private static boolean hasIds(int peer) {
        return peer % 2 == 1;
    }

    private static String schema(int peer) {
        String work =
                "(student INTEGER, course %s REFERENCES course, sitting INTEGER, %s, PRIMARY KEY (student, course));\n"
                        .formatted(hasIds(peer) ? "INTEGER" : "TEXT", marks("m%d INTEGER"));
        return "CREATE TABLE course (%s);\n"
                        .formatted(
                                hasIds(peer)
                                        ? "id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE"
                                        : "code TEXT PRIMARY KEY")
                + "CREATE TABLE visit (student INTEGER, campus TEXT, PRIMARY KEY (student, campus));\n"
                + TABLES.stream().map(name -> "CREATE TABLE " + name + work).collect(Collectors.joining());
    }

    private static String marks(String format) {
        return IntStream.rangeClosed(0, LAPTOP).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }

    private static String mappings(String table, int from, int to, boolean followsVisits) {
        String guard = followsVisits ? ", p%d.visit(student: s, campus: 'p%d')".formatted(from, to) : "";
        String visits =
                "mapping visits_%1$d_%2$d: p%1$d.visit(student: s, campus: w)%3$s -> p%2$d.visit(student: s, campus: w).\n"
                        .formatted(from, to, guard);
        return "mapping %s_%d_%d: %s%s -> %s.\n".formatted(table, from, to, atoms(table, from), guard, atoms(table, to))
                + (followsVisits ? visits : "");
    }

    private static String atoms(String table, int peer) {
        String course = hasIds(peer) ? "c" + peer : "k";
        return "p%1$d.course(%2$scode: k), p%1$d.%3$s(student: s, course: %4$s, sitting: n, %5$s)"
                .formatted(peer, hasIds(peer) ? "id: " + course + ", " : "", table, course, marks("m%1$d: v%1$d"));
    }
}
