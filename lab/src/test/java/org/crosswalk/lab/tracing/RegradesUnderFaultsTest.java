package org.crosswalk.lab.tracing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Six campuses on a ring with a chord, and a laptop, enter and regrade exams without a pause, while they are killed, frozen and cut off. No
 * exam is deleted, so each regrade of one that has been read is valid. {@code -Dseeds=200} plays more.
 */
class RegradesUnderFaultsTest {
    private static final int CAMPUSES = 6;
    private static final int EXAMS = 6;
    private static final int TRANSACTIONS = 80;

    /** Every other campus knows courses by ids, which it has not been told. */
    private static final List<String> SCHEMAS = List.of("""
            CREATE TABLE course (code TEXT PRIMARY KEY);
            CREATE TABLE exam (student INTEGER, course TEXT REFERENCES course, grade INTEGER NOT NULL CHECK (grade > 0), PRIMARY KEY (student, course));
            """, """
            CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade INTEGER, PRIMARY KEY (student, course));
            """);

    private static final List<String> ATOMS = List.of(
            "p%1$d.course(code: k), p%1$d.exam(student: s, course: k, grade: g)",
            "p%1$d.course(id: c%1$d, code: k), p%1$d.exam(student: s, course: c%1$d, grade: g)");

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noneIsRefused(int seed) {
        Random random = new Random(seed);
        Cluster cluster = new Cluster(network(random), seed, Timing.drawn(random), new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        List<Outcome> answers = new ArrayList<>();

        for (int i = 0; i < TRANSACTIONS; i++) {
            boolean isNew = i % (TRANSACTIONS / EXAMS) == 0;
            Host host =
                    cluster.host("p" + (isNew ? 2 * random.nextInt(CAMPUSES / 2 + 1) : random.nextInt(CAMPUSES + 1)));
            if (host.isUp() && (isNew || !host.tables().rows("exam").isEmpty())) {
                cluster.submit(
                        host.name(), null, isNew ? newExam(host, i) : List.of(regrade(host, random)), answers::add);
            }
            if (random.nextInt(6) == 0) {
                disturb(cluster, cluster.host("p" + random.nextInt(CAMPUSES + 1)), random);
            }
            cluster.runFor(random.nextInt(random.nextBoolean() ? 20 : 1_500));
        }

        assertThat(answers)
                .hasSizeGreaterThan(EXAMS)
                .filteredOn(Outcome.Refused.class::isInstance)
                .isEmpty();
    }

    private static Network network(Random random) {
        Map<String, String> files = new TreeMap<>();
        for (int p = 0; p <= CAMPUSES; p++) {
            files.put("peers/p" + p + "/schema.sql", SCHEMAS.get(p % 2));
            files.put(
                    "peers/p" + p + "/peer.toml",
                    "api = 'p%d:7001'\n%s[trust]\nrank = { p%d = %d }"
                            .formatted(
                                    p,
                                    p < CAMPUSES ? "link = 'p" + p + ":8001'\n" : "",
                                    (p + 2) % CAMPUSES,
                                    random.nextInt(-1, 2)));
            link(p, (p + 1) % CAMPUSES, p == CAMPUSES || random.nextBoolean(), files);
        }
        link(0, CAMPUSES / 2, random.nextBoolean(), files);
        return NetworkReader.read(files);
    }

    private static void link(int from, int to, boolean leadsBack, Map<String, String> files) {
        files.put(
                "mappings/m%d%d.map".formatted(from, to),
                "mapping m%d%d: %s -> %s."
                        .formatted(
                                from,
                                to,
                                ATOMS.get(from % 2).formatted(from),
                                ATOMS.get(to % 2).formatted(to)));
        if (leadsBack) {
            link(to, from, false, files);
        }
    }

    private static List<Edit> newExam(Host host, int student) {
        Value course = new Value.Text("C" + student % 3);
        return List.of(
                new Edit.Upsert(table(host, "course"), Map.of(0, course)),
                new Edit.Insert(
                        table(host, "exam"), Map.of(0, new Value.Int(student), 1, course, 2, new Value.Int(1))));
    }

    private static Edit regrade(Host host, Random random) {
        List<List<Value>> keys = host.tables().rows("exam").keySet().stream()
                .sorted(Comparator.comparing(Object::toString))
                .toList();
        return new Edit.Update(
                table(host, "exam"),
                keys.get(random.nextInt(keys.size())),
                Map.of(2, new Value.Int(random.nextInt(1, 10))));
    }

    private static Table table(Host host, String name) {
        return requireNonNull(host.tables().peer().tables().get(name));
    }

    private static void disturb(Cluster cluster, Host host, Random random) {
        if (!host.isUp() || host.isPaused()) {
            return;
        }
        int lastingMs = random.nextInt(12_000);
        switch (random.nextInt(3)) {
            case 0 -> {
                host.kill();
                cluster.after(lastingMs, host::start);
            }
            case 1 -> {
                host.pause();
                cluster.after(lastingMs, host::resume);
            }
            default -> {
                String other = host.neighbours().stream()
                        .sorted()
                        .toList()
                        .get(random.nextInt(host.neighbours().size()));
                cluster.setCut(host.name(), other, true);
                cluster.after(lastingMs, () -> cluster.setCut(host.name(), other, false));
            }
        }
    }
}
