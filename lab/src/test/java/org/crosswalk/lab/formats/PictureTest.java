package org.crosswalk.lab.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.Picture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An edit that is typed while its peer is being upgraded does what it would have done afterwards, at a peer that is offline. */
class PictureTest {
    private static final List<String> CAMPUSES = List.of("north", "south", "west");
    private static final int EDITS = 30;

    @TempDir
    static Path folder;

    private static OldNetwork old;

    @BeforeAll
    static void unpack() throws IOException {
        old = new OldNetwork("0487a0ad-edits", folder);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("crosswalk.seeds", 20));
    }

    @Test
    void aNewKeyTakesAlongARegradeThatIsStillOnTheLaptop() throws IOException {
        randomEditsGetTheSameAnswersAndEndInTheSameTables(156);
    }

    @Test
    @ExpectedToFail("a picture merges no rows, and so refuses the code of another course")
    void aCourseWithoutAnIdCanBeGivenAnothersCode() throws IOException {
        randomEditsGetTheSameAnswersAndEndInTheSameTables(46);
    }

    @Test
    void theSameRivalValueWins() throws IOException {
        randomEditsGetTheSameAnswersAndEndInTheSameTables(49);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void randomEditsGetTheSameAnswersAndEndInTheSameTables(long seed) throws IOException {
        Cluster pictured = old.converted(seed);
        for (Host host : pictured.hosts()) {
            host.start();
            host.setOffline(true);
        }
        Cluster upgraded = old.converted(seed);
        upgraded.startAll();
        upgraded.runUntilQuiet();
        upgraded.hosts().forEach(host -> host.setOffline(true));

        SplittableRandom random = new SplittableRandom(seed);
        StringBuilder story = new StringBuilder();
        for (int i = 0; i < EDITS; i++) {
            String peer = pick(CAMPUSES, random);
            Edit.OfRow edit = randomEdit(pictured.host(peer), random);
            Outcome outcome = pictured.commit(peer, null, List.of(edit));
            Outcome expected = upgraded.commit(peer, null, List.of(edit));
            story.append("%n%s %s: %s"
                    .formatted(
                            peer,
                            edit.toString()
                                    .replace(
                                            edit.table().toString(),
                                            edit.table().name()),
                            code(outcome)));
            assertThat(code(outcome)).as("%s%n%s", story, expected).isEqualTo(code(expected));
            pictured.runFor(10);
            upgraded.runFor(10);
        }
        for (Cluster cluster : List.of(pictured, upgraded)) {
            cluster.hosts().forEach(host -> host.setOffline(false));
            cluster.runUntilQuiet();
        }
        assertThat(pictured.hosts()).noneMatch(host -> Picture.isIn(host.disk()));
        assertThat(OldNetwork.rows(pictured.hosts()))
                .as("%s", story)
                .containsExactlyInAnyOrderElementsOf(OldNetwork.rows(upgraded.hosts()));
    }

    private static String code(Outcome outcome) {
        return outcome instanceof Outcome.Refused refused
                ? refused.code()
                : outcome.getClass().getSimpleName();
    }

    /** It takes a row that is there, and gives one of its cells a new value, another row's, or NULL. */
    private static Edit.OfRow randomEdit(Host host, SplittableRandom random) {
        Table table = pick(
                host.tables().peer().tables().values().stream()
                        .filter(each -> !host.tables().rows(each.name()).isEmpty())
                        .toList(),
                random);
        List<List<Value>> rows = List.copyOf(host.tables().rows(table.name()).values());
        List<Value> row = pick(rows, random);
        List<Value> key = table.key().stream().map(row::get).toList();
        int kind = random.nextInt(5);
        int column = kind == 0 ? pick(table.key(), random) : random.nextInt(row.size());
        Value fresh = table.columns().get(column).type().kind() == Type.Kind.TEXT
                ? new Value.Text("X" + random.nextInt(3))
                : new Value.Int(1 + random.nextInt(10));
        Value value = pick(
                List.of(
                        fresh,
                        fresh,
                        pick(rows, random).get(column),
                        table.key().contains(column) ? fresh : Value.NULL),
                random);
        Map<Integer, Value> cells = new TreeMap<>();
        row.forEach(cell -> cells.put(cells.size(), cells.size() == column ? value : cell));
        return switch (kind) {
            case 0 -> new Edit.Insert(table, cells);
            case 1 -> new Edit.Upsert(table, cells);
            case 2 -> new Edit.Delete(table, key);
            default -> new Edit.Update(table, key, Map.of(column, value));
        };
    }

    private static <T> T pick(List<T> some, SplittableRandom random) {
        return some.get(random.nextInt(some.size()));
    }
}
