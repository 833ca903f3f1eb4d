package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.program.Findings;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.archive.ArchiveReader;
import org.crosswalk.host.archive.ArchiveWriter;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompiledTest {
    private static final String SCHEMA = "CREATE TABLE student (id INT PRIMARY KEY, name TEXT);";

    @Test
    void aFileThatIsLostTornOrDamagedIsMadeAgain(@TempDir Path folder) throws IOException {
        Network network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .students("north", "south")
                .read();
        Applied applied = new Applied(folder);
        applied.begin(Sources.of(folder));
        CompiledFiles files = new CompiledFiles(folder.resolve(".compiled"));
        byte[] whole = Files.readAllBytes(onlyFileOf(files));
        byte[] renamed = new String(whole, ISO_8859_1).replace("south", "mouth").getBytes(ISO_8859_1);

        for (byte[] damaged : List.of(new byte[0], Arrays.copyOf(whole, whole.length / 2), renamed)) {
            Files.write(onlyFileOf(files), damaged);
            assertThat(files.find(applied.version())).isEmpty();
            assertThat(applied.network()).isEqualTo(network);
            assertThat(files.find(applied.version())).isPresent();
        }
        PrivateFiles.deleteAll(files.folder());
        Files.createDirectories(folder.resolve("secrets/south/.definition"));
        assertThat(applied.network()).isEqualTo(network);
        PrivateFiles.deleteAll(files.folder());
        Files.writeString(files.folder(), "in the way");
        assertThat(applied.network()).isEqualTo(network);
    }

    private static Path onlyFileOf(CompiledFiles files) throws IOException {
        try (Stream<Path> all = Files.list(files.folder())) {
            return Iterables.getOnlyElement(
                    all.filter(file -> !file.getFileName().toString().startsWith("."))
                            .toList());
        }
    }

    @Test
    void ofAFarCampusOrLaptopAPeerLoadsOnlyTheNameAndNumber() {
        int small = valuesLoaded(ring(110, 110));

        assertThat(valuesLoaded(ring(210, 110))).isLessThan(small + 100 * 2 + 50);
        // An edition also has a stamp, with a clock.
        assertThat(valuesLoaded(ring(110, 210))).isLessThan(small + 100 * 4 + 50);
    }

    /** By the first campus and a limited laptop of its own, as they open. */
    private static int valuesLoaded(Editions others) {
        Laptop own = new Laptop(
                "own", others.network().peer("c0"), "127.0.0.1:999", Map.of("student", "id < 9"), false, List.of());
        Editions editions = others.then(others.last().with(own.files(others.last())), Tau.FIRST_NEW_CLOCK, false);
        ArchiveReader reader =
                new ArchiveReader(ByteBuffer.wrap(ArchiveWriter.write(Compiled.of("", editions.network()))));
        Network network = reader.root(Compiled.class).network();
        for (String peer : List.of("c0", "own")) {
            Identity identity = new Identity(peer, new byte[32], new byte[32], false, 1);
            var _ = new PeerEngine(network, identity, new BlankStore(), Limits.USUAL).turn(0, 0);
        }
        return reader.valuesKept();
    }

    private static final class BlankStore implements Store {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return null;
        }

        @Override
        public void scan(byte[] from, byte[] to, Store.Visitor visitor) {}

        @Override
        public void write(List<Store.Write> writes) {}

        @Override
        public void sync() {}
    }

    /** Each laptop comes with an edition of its own, and none is of the first campus or its neighbours. */
    private static Editions ring(int campuses, int laptops) {
        SortedMap<String, String> files = new TreeMap<>();
        for (int c = 0; c < campuses; c++) {
            files.put("peers/c" + c + "/schema.sql", SCHEMA);
            files.put(
                    "peers/c" + c + "/peer.toml",
                    "api = '127.0.0.1:%d'\nlink = '127.0.0.1:%d'".formatted(1_000 + c, 2_000 + c));
            files.put(
                    "mappings/m" + c + ".map",
                    "mapping m%1$d: c%1$d.student(id: i, name: n) -> c%2$d.student(id: i, name: n)."
                            .formatted(c, (c + 1) % campuses));
        }
        Editions editions = new Editions(new Sources(files), List.of());
        Sources far = new Sources(files.subMap("peers/c50/", "peers/c51"));
        for (int next = 0; next < laptops; next++) {
            Laptop laptop =
                    new Laptop("l" + next, far.read().peer("c50"), "127.0.0.1:" + (3_000 + next), Map.of(), false);
            editions = editions.then(editions.last().with(laptop.files(far)), Tau.FIRST_NEW_CLOCK, false);
        }
        return editions;
    }

    @Test
    void onlyAPlainLaptopSparesTheOtherCampuses() {
        Editions first = ring(60, 0);
        Map<String, String> laptop =
                new Laptop("ada", first.network().peer("c50"), "127.0.0.1:3000", Map.of(), true).files(first.last());
        Sources plain = first.last().with(laptop);

        assertThat(spared(first, plain)).hasSize(59).doesNotContain("c50");
        for (Map<String, String> more : List.of(
                Map.of("peers/ada/peer.toml", laptop.get("peers/ada/peer.toml") + "distrust = ['c3']"),
                Map.of("peers/c9/schema.sql", SCHEMA.replace("TEXT", "TEXT, year INT")),
                Map.of("mappings/m9.map", ""),
                Map.of("mappings/more.map", "mapping more: c1.student(id: i) -> c9.student(id: i)."),
                Map.of("mappings/more.map", "mapping more: ada.student(id: i) -> c9.student(id: i)."))) {
            assertThat(spared(first, plain.with(more))).as("%s", more).isEmpty();
        }
    }

    private static List<String> spared(Editions first, Sources next) {
        Network before = first.network();
        Findings after =
                Findings.of(first.then(next, Tau.FIRST_NEW_CLOCK, false).network());
        return before.peers().keySet().stream()
                .filter(peer -> after.onlyAddLaptopsElsewhere(before, peer))
                .toList();
    }

    @Test
    void whatWasFoundForAnotherLineIsNotTakenForAnEdition() {
        Compiled stranger = Compiled.of("", ring(61, 0).network());
        Compiled own = Compiled.of("", ring(60, 0).network());
        Compiled later = Compiled.of("", ring(60, 1).network());

        assertThat(Findings.of(later.networkAfter(own).editions().getFirst())).isSameAs(own.findings());
        assertThat(Findings.of(later.networkAfter(stranger).editions().getFirst())
                        .numbers()
                        .fingerprint())
                .isEqualTo(own.findings().numbers().fingerprint());
    }
}
