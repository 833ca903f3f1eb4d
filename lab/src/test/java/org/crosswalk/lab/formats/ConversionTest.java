package org.crosswalk.lab.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.formats.OldNetwork.commit;
import static org.crosswalk.lab.formats.OldNetwork.rows;
import static org.crosswalk.lab.formats.OldNetwork.tryToCommit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.crosswalk.upgrade.picture.Picture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data folders that earlier releases wrote, upgraded in virtual time. {@code make-edits.sh} tells what was entered. */
class ConversionTest {
    private static final String LATEST = "0487a0ad";

    /** The archives' later.sql. */
    private static final String LATER = """
            laptop {'op': 'update', 'table': 'grade', 'key': {'student': 3, 'course': 'LAW1'}, 'set': {'grade': 3}}
            laptop {'op': 'delete', 'table': 'grade', 'key': {'student': 1, 'course': 'LAW1'}}
            south {'op': 'delete', 'table': 'exam', 'key': {'student': 1, 'course': 502}}
            south {'op': 'update', 'table': 'thesis', 'key': {'id': 3}, 'set': {'examiner': 43}}
            north {'op': 'delete', 'table': 'thesis', 'key': {'id': 11}}
            north {'op': 'insert', 'table': 'exam', 'row': {'student': 4, 'course': 'ART1', 'grade': 6}}
            """;

    /** The laptop has entered this exam, with a 7. */
    private static final String REGRADE =
            "north {'op': 'update', 'table': 'exam', 'key': {'student': 3, 'course': 'LAW2'}, 'set': {'grade': 9}}";

    private static final String STRIKE =
            "laptop {'op': 'delete', 'table': 'grade', 'key': {'student': 3, 'course': 'LAW2'}}";

    @TempDir
    static Path folder;

    /** All archives come from one script. The earlier releases showed some of its rows wrongly, so this one's tables count. */
    private static OldNetwork latest;

    @BeforeAll
    static void unpack() throws IOException {
        latest = new OldNetwork(LATEST + "-edits", folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"8910e27", "d496f29", "fc44f179", "6bd11ff6", LATEST})
    void editsGoOnAndRowsPlaceholdersAndHoldsStay(String release, @TempDir Path own) throws IOException {
        OldNetwork old = new OldNetwork(release + "-edits", own);
        Cluster cluster = apart(old.converted(0));
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(old.notedRows("before"));
        Stream.of("north", "south", "west")
                .forEach(campus -> cluster.host(campus).setOffline(false));
        cluster.runUntilQuiet();
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("before"));
        connectAll(cluster);
        commit(cluster, LATER);
        undo(cluster, old);

        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("after"));
        for (Host host : cluster.hosts()) {
            for (String table : host.tables().peer().tables().keySet()) {
                String shown = host.tables().rows(table).values().stream()
                        .flatMap(List::stream)
                        .map(Values::text)
                        .collect(Collectors.joining(" "));
                assertThat(old.noted("after/" + host.name() + "." + table).findValuesAsText("placeholder"))
                        .allMatch(shown::contains);
            }
            assertThat(host.engine().held(null, 100).stream().map(Hold::transaction))
                    .hasSameSizeAs(latest.noted("after/" + host.name()).findValuesAsText("transaction"))
                    .isSubsetOf(old.noted("after/" + host.name()).findValuesAsText("transaction"));
        }
    }

    /** Until each peer has dropped its picture, every few turns one is killed, loses power or fills its disk. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void faultsAtAnyStepLoseNothingThatWasTypedOnThePictures(long seed) throws IOException {
        Cluster cluster = apart(latest.converted(seed));
        commit(cluster, LATER);
        cluster.hosts().forEach(host -> host.setOffline(false));
        SplittableRandom random = new SplittableRandom(seed);
        for (int fault = 0;
                fault < 40 && cluster.hosts().stream().anyMatch(host -> Picture.isIn(host.disk()));
                fault++) {
            cluster.runFor(random.nextLong(50 + 40L * fault));
            Host host = Iterables.get(
                    cluster.hosts(), random.nextInt(cluster.hosts().size()));
            switch (random.nextInt(3)) {
                case 0 -> host.kill();
                case 1 -> host.cutPower();
                default -> {
                    host.disk().setRoom(random.nextInt(10));
                    cluster.runFor(100);
                    host.disk().setRoom(Long.MAX_VALUE);
                }
            }
            host.start();
        }
        connectAll(cluster);
        undo(cluster, latest);

        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("after"));
        assertThat(cluster.hosts()).noneMatch(host -> Picture.isIn(host.disk()));
    }

    @Test
    void aRequestThatWasTypedOnThePictureKeepsItsAnswerAndCanBeUndone() throws IOException {
        Cluster cluster = apart(latest.converted(0));
        Outcome.Committed first = (Outcome.Committed) tryToCommit(cluster, "regrade", REGRADE);
        assertThat(cluster.host("north").engine().status().onOneDisk()).isEqualTo(1);
        cluster.host("north").cutPower();
        cluster.startAll();
        assertThat(tryToCommit(cluster, "regrade", REGRADE)).isEqualTo(first);

        connectAll(cluster);
        cluster.host("north").wipe();
        connectAll(cluster);
        assertThat(tryToCommit(cluster, "regrade", REGRADE)).isEqualTo(first);
        assertThat(rows(cluster.hosts())).contains("laptop.grade[3, 'LAW2', 9]");
        commit(cluster, "north {'op': 'undo', 'transaction': '%s'}".formatted(first.transaction()));
        assertThat(rows(cluster.hosts())).contains("north.exam[3, 'LAW2', 7]", "laptop.grade[3, 'LAW2', 7]");
    }

    @Test
    void campusesGoOnWithoutTheLaptopAndTheirCorrectionOfItsRowOutlastsItsReturn() throws IOException {
        Cluster cluster = latest.converted(0);
        cluster.startAll();
        cluster.runUntilQuiet();
        assertThat(cluster.hosts())
                .filteredOn(host -> Picture.isIn(host.disk()))
                .containsExactly(cluster.host("laptop"));
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("before"));

        Network laptopFirst =
                latest.definitionWith("peers/north/peer.toml", "[trust]", "[trust]\nrank = { laptop = 9 }");
        cluster.hosts().forEach(host -> host.redefine(laptopFirst));
        cluster.startAll();
        commit(cluster, REGRADE);
        assertThat(rows(cluster.hosts())).contains("west.result[3, 'LAW2', 'A']");
        connectAll(cluster);
        assertThat(rows(cluster.hosts())).contains("north.exam[3, 'LAW2', 9]", "laptop.grade[3, 'LAW2', 9]");
    }

    @Test
    void whatStoodInForTheLaptopKeepsNothingAliveThatItHasDeleted() throws IOException {
        Cluster cluster = latest.converted(0);
        cluster.startAll();
        commit(cluster, STRIKE);
        assertThat(rows(cluster.hosts())).contains("north.exam[3, 'LAW2', 7]");
        connectAll(cluster);
        assertThat(rows(cluster.hosts())).noneMatch(row -> row.contains("[3, 'LAW2'"));
    }

    @Test
    void aCopyOfACampusFromDuringItsUpgradeIsPutBackAfterTheLaptopHasReturned() throws IOException {
        Cluster cluster = latest.converted(0);
        MemoryStore copy = cluster.host("north").disk().copy();
        connectAll(cluster);
        cluster.host("north").restore(copy);
        connectAll(cluster);
        commit(cluster, LATER);
        undo(cluster, latest);
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("after"));
        commit(cluster, STRIKE);
        assertThat(rows(cluster.hosts())).noneMatch(row -> row.contains("[3, 'LAW2'"));
    }

    @Test
    void aCampusThatIsNotUpgradedCanBeRetiredAndPutBackLater() throws IOException {
        Cluster cluster = latest.converted(0);
        List<Host> others =
                Stream.of("north", "south", "laptop").map(cluster::host).toList();
        others.forEach(Host::start);
        commit(cluster, LATER);
        assertThat(cluster.host("north").engine().status().waitingFor()).contains("west");

        Network without = without("west", latest.definition());
        others.forEach(host -> host.redefine(without));
        others.forEach(Host::start);
        cluster.runUntilQuiet();
        assertThat(rows(others)).contains("south.exam[4, 502, 60, 'Law']").doesNotContain("north.exam[4, 'LAW2', 10]");

        cluster.hosts().forEach(host -> host.redefine(latest.definition()));
        connectAll(cluster);
        undo(cluster, latest);
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("after"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "west|north.exam[4, 'LAW2', 10]",
                "south|north.exam[5, 'ART1', 8]",
                "laptop|north.exam[3, 'LAW2', 7]",
                "north|south.exam[2, 501, 60, 'Law']",
                "north|south.exam[4, ?, 100, 'Law']",
                "north|south.topic['Trusts', 6]"
            })
    void aPeerThatIsRetiredWithItsRowsLeavesThoseThatItEnteredAlsoAfterALostDisk(String retired, String entered)
            throws IOException {
        Cluster cluster = latest.converted(0);
        List<Host> campuses = retireWithItsRows(retired, cluster);
        assertThat(campuses).noneMatch(host -> Picture.isIn(host.disk()));
        assertThat(rows(campuses)).contains(entered);

        // North's recovery needs its laptop.
        if (!retired.equals("laptop")) {
            cluster.host("laptop").redefine(campuses.getFirst().network());
            cluster.host("laptop").start();
            cluster.host("laptop").setOffline(false);
            cluster.runUntilQuiet();
        }
        List<String> kept = rows(campuses);
        for (Host campus : campuses) {
            campus.wipe();
            campus.start();
            cluster.runUntilQuiet();
        }
        assertThat(rows(campuses)).containsExactlyInAnyOrderElementsOf(kept);
    }

    /** South has regraded this exam, and that has come home through west. */
    @Test
    void itAlsoLeavesWhatItHadPassedOn() throws IOException {
        assertThat(rows(retireWithItsRows("west", latest.converted(0)))).contains("north.exam[1, 'ART1', 10]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"south", "west"})
    void noRowChangesWhenACampusIsRetiredWithItsRows(String retired) throws IOException {
        assertThat(rows(retireWithItsRows(retired, latest.converted(0))))
                .containsExactlyInAnyOrderElementsOf(latest.notedRows("before").stream()
                        .filter(row -> !row.startsWith(retired) && !row.startsWith("laptop"))
                        .toList());
    }

    @Test
    void norDoesTheRowOfAnUpdateThatIsHeldFurtherOn() throws IOException {
        noRowChangesWhenACampusIsRetiredWithItsRows("north");
    }

    @Test
    void aLaptopThatWasRetiredBeforeTheUpgradeBringsItsRowsWhenItIsPutBack() throws IOException {
        assertThat(rowsWithTheLaptopPutBack()).contains("north.exam[5, 'LAW2', 5]");
    }

    @Test
    void andItsCorrections() throws IOException {
        assertThat(rowsWithTheLaptopPutBack()).contains("north.exam[2, 'LAW1', 10]");
    }

    private static List<String> rowsWithTheLaptopPutBack() throws IOException {
        Network back = latest.definition()
                .after(without("laptop", latest.definition()), Edition.stampAfter(Tau.FIRST_NEW_CLOCK), false);
        Cluster cluster = latest.converted(back, 0, new Observer() {});
        connectAll(cluster);
        return rows(cluster.hosts());
    }

    @ParameterizedTest
    @ValueSource(strings = {"8910e27", "d496f29", "fc44f179", "6bd11ff6", LATEST})
    void oldPlaceholdersOutlastALostDisk(String release, @TempDir Path own) throws IOException {
        Cluster cluster = new OldNetwork(release + "-edits", own).converted(0);
        connectAll(cluster);
        Host south = cluster.host("south");
        List<List<Value>> before = allRows(south);

        south.wipe();
        connectAll(cluster);

        assertThat(allRows(south)).containsExactlyInAnyOrderElementsOf(before);
    }

    private static List<List<Value>> allRows(Host host) {
        return host.tables().peer().tables().keySet().stream()
                .flatMap(table -> host.read().rows(table).values().stream())
                .toList();
    }

    /** Returns the other campuses, which alone are started. */
    private static List<Host> retireWithItsRows(String retired, Cluster cluster) {
        Network kept = without(retired, latest.definition())
                .after(latest.definition(), Edition.stampAfter(Tau.FIRST_NEW_CLOCK), true);
        List<Host> campuses = Stream.of("north", "south", "west")
                .filter(campus -> !campus.equals(retired))
                .map(cluster::host)
                .toList();
        campuses.forEach(host -> host.redefine(kept));
        campuses.forEach(Host::start);
        cluster.runUntilQuiet();
        return campuses;
    }

    @Test
    void rowsThatBreakANewConstraintAreNotRead() throws IOException {
        Cluster cluster = apart(latest.converted(0));
        Network strict = latest.definitionWith(
                "peers/south/schema.sql",
                "PRIMARY KEY, credits INTEGER",
                "PRIMARY KEY, credits INTEGER CHECK (credits <> 8)");
        cluster.hosts().forEach(host -> host.redefine(strict));
        cluster.startAll();
        assertThat(cluster.hosts())
                .filteredOn(host -> host.engine().status().state().equals("recovering"))
                .containsExactly(cluster.host("south"));
        connectAll(cluster);
        assertThat(rows(cluster.hosts())).contains("south.topic['Torts', 5]");
    }

    /** {@code make-added.sh} tells what was entered. */
    @Test
    void aMappingThatWasAddedStillSendsNothingThatHadEndedBefore(@TempDir Path own) throws IOException {
        StringBuilder sent = new StringBuilder();
        Cluster cluster = new OldNetwork(LATEST + "-added", own).converted(0, new Observer() {
            @Override
            public void sent(String from, String to, byte[] frame) {
                sent.append(new String(frame, UTF_8));
            }
        });
        connectAll(cluster);
        cluster.host("north").wipe();
        connectAll(cluster);
        assertThat(rows(List.of(cluster.host("west")))).contains("west.guest[1, 'Ada']", "west.guest[3, 'Cyril']");
        assertThat(Stream.of("Ada", "Misspelt", "Expelled").filter(sent.toString()::contains))
                .containsExactly("Ada");
    }

    /** Its log was translated with other numbers for the peers and their tables. */
    @Test
    void aLaptopThatHadMissedAChangeTakesTheRightDefinitionAfterItsConversion() throws IOException {
        Cluster cluster = latest.converted(0);
        Network outdated = without("south", without("west", latest.definition()));
        Cluster away = new Cluster(outdated, 0, cluster.networkKey(), Timing.USUAL, new Observer() {});
        away.host("laptop").upgrade(latest.disk("laptop"));
        away.host("laptop").start();
        Map<Boolean, String> isAtLaptop = LATER.lines()
                .collect(Collectors.partitioningBy(line -> line.startsWith("laptop"), Collectors.joining("\n")));
        commit(away, requireNonNull(isAtLaptop.get(true)));

        cluster.host("laptop").restore(away.host("laptop").disk());
        connectAll(cluster);
        commit(cluster, requireNonNull(isAtLaptop.get(false)));
        undo(cluster, latest);
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(latest.notedRows("after"));
    }

    private static Network without(String peer, Network network) {
        return new Network(
                new TreeMap<>(Maps.filterKeys(network.peers(), name -> !name.equals(peer))),
                network.mappings().stream()
                        .filter(mapping ->
                                !List.of(mapping.source(), mapping.target()).contains(peer))
                        .toList());
    }

    private static Cluster apart(Cluster cluster) {
        cluster.startAll();
        cluster.hosts().forEach(host -> host.setOffline(true));
        return cluster;
    }

    private static void connectAll(Cluster cluster) {
        cluster.startAll();
        cluster.hosts().forEach(host -> host.setOffline(false));
        cluster.runUntilQuiet();
    }

    private static void undo(Cluster cluster, OldNetwork old) throws IOException {
        commit(
                cluster,
                "south {'op': 'undo', 'transaction': " + old.noted("undoable").get("transaction") + "}");
    }
}
