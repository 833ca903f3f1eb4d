package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The line of editions in a folder whose peers have run. North feeds south, and south feeds west. */
class AppliedEditionsTest {
    private final Path folder;
    private final Path bundle;
    private final TestNetwork network;
    private final Applied applied;

    AppliedEditionsTest(@TempDir Path scratch) throws IOException {
        folder = scratch.resolve("network");
        bundle = scratch.resolve("bundle");
        network = new TestNetwork(folder).campus("north").campus("south").campus("west");
        network.students("north", "south").students("south", "west");
        applied = new Applied(folder);
        applied.begin(Sources.of(folder));
        new Issuer(folder, network.read()).ensure(List.of("north", "south", "west"));
        Credentials.of(folder, "north").markAsRun();
    }

    @Test
    void everyDefinitionIsReadBackInOrder() throws IOException {
        Network first = network.read();
        Network second = network.students("west", "north").read();
        apply(false);
        Files.delete(folder.resolve("mappings/north_students_south.map"));
        apply(true);

        List<Network> editions = applied.network().editions();
        assertThat(editions)
                .extracting(Network::mappings)
                .containsExactly(
                        first.mappings(), second.mappings(), network.read().mappings());
        assertThat(editions).extracting(Network::since).isSorted().doesNotHaveDuplicates();
        assertThat(editions.subList(1, 3)).extracting("edition.keepsRows").containsExactly(false, true);
    }

    @Test
    void otherAddressesOrFileNamesMakeNoEdition() throws IOException {
        network.students("west", "north");
        apply(false);
        List<Network> before = applied.network().editions();
        network.campus("west");
        Files.move(folder.resolve("mappings/west_students_north.map"), folder.resolve("mappings/back.map"));
        apply(false);

        List<Network> after = applied.network().editions();
        assertThat(after).hasSize(2);
        assertThat(after.getFirst()).isEqualTo(before.getFirst());
        assertThat(after.getLast().since()).isEqualTo(before.getLast().since());
        assertThat(after.getLast().peers()).isEqualTo(network.read().peers());
    }

    @Test
    void aBundleGetsTheEditionsThatItHasMissedAndMakesNone() throws IOException {
        Bundle.write(folder, "west", bundle);
        Applied inBundle = new Applied(bundle);
        network.students("west", "north");
        apply(false);
        copy("mappings/west_students_north.map");
        assertThatThrownBy(() -> inBundle.replace(inBundle.digest(), Sources.of(bundle), false))
                .hasMessageContaining("is a bundle");

        // Back to the files that the bundle was made with.
        Files.delete(folder.resolve("mappings/west_students_north.map"));
        Files.delete(bundle.resolve("mappings/west_students_north.map"));
        apply(true);
        copy("peers/.applied");
        inBundle.replace(inBundle.digest(), Sources.of(bundle), false);
        assertThat(inBundle.network()).isEqualTo(applied.network());
        assertThat(inBundle.version()).isEqualTo(applied.version());
    }

    @ParameterizedTest
    @ValueSource(strings = {"south", "west"})
    void aBundleMaySkipEditionsThatWouldBeUnsafeAsOne(String changed) throws IOException {
        Bundle.write(folder, "west", bundle);
        String schema = "peers/" + changed + "/schema.sql";
        String first = Files.readString(folder.resolve(schema));
        Files.writeString(folder.resolve(schema), first + "CREATE TABLE room (id INTEGER PRIMARY KEY);");
        apply(false);
        applyInBundle(schema);
        for (String column : List.of("term TEXT NOT NULL DEFAULT 'spring'", "term TEXT NOT NULL")) {
            Files.writeString(
                    folder.resolve(schema), first + "CREATE TABLE room (id INTEGER PRIMARY KEY, " + column + ");");
            requireSafe();
            apply(false);
        }

        applyInBundle(schema);

        assertThat(new Applied(bundle).record()).isEqualTo(applied.record());
    }

    @Test
    void anEditOnTopOfBroughtEditionsIsStillJudged() throws IOException {
        Bundle.write(folder, "west", bundle);
        String schema = "peers/west/schema.sql";
        String first = Files.readString(folder.resolve(schema));
        Files.writeString(folder.resolve(schema), first + "CREATE TABLE room (id INTEGER PRIMARY KEY);");
        apply(false);
        Files.writeString(folder.resolve(schema), first);

        assertThatThrownBy(() -> applyInBundle(schema)).hasMessageContaining("is unsafe");
    }

    private void applyInBundle(String file) throws IOException {
        copy(file);
        copy("peers/.applied");
        Applied inBundle = new Applied(bundle);
        inBundle.requireSafe(
                new DefinitionChange(inBundle.network(), Sources.of(bundle).read()));
        inBundle.replace(inBundle.digest(), Sources.of(bundle), false);
    }

    @Test
    void aLostRecordComesBackFromItsCopy() throws IOException {
        network.students("west", "north");
        apply(false);
        Network inForce = applied.network();
        Files.delete(folder.resolve(".applied"));
        applied.restoreIfLost();
        assertThat(applied.network()).isEqualTo(inForce);
    }

    @Test
    void aRetirementMustLeaveTheOthersConnected() throws IOException {
        retireSouth();
        assertThatThrownBy(this::requireSafe).hasMessageContaining("retiring south would cut west off from north");
        network.students("north", "west");
        requireSafe();
    }

    @Test
    void aPeerWhoseRowsWereKeptCannotComeBack() throws IOException {
        retireSouth();
        network.students("north", "west");
        apply(true);
        network.campus("south");
        assertThatThrownBy(this::requireSafe).hasMessageContaining("choose another name");
    }

    @Test
    void rowsAreNotKeptForANarrowerFilter() throws IOException {
        network.mapping("south_students_west", "south.student(id: s, name: n), s > 1 -> west.student(id: s, name: n)");
        assertThatThrownBy(() -> Removals.requireAllCanStay(change())).hasMessageContaining("--drop-rows");
    }

    @Test
    void aBundleIsStillOneWithAnotherPeersReadToken() throws IOException {
        Bundle.write(folder, "west", bundle);
        Files.createDirectory(bundle.resolve("secrets/north"));
        copy("secrets/north/read-token");

        assertThat(new Issuer(bundle, network.read()).isBundle()).isTrue();
    }

    @Test
    void aBundleCannotKeepTheRowsThatItsEditionDrops() throws IOException {
        Bundle.write(folder, "west", bundle);
        Files.delete(folder.resolve("mappings/south_students_west.map"));
        apply(false);
        copy("peers/.applied");

        assertThatThrownBy(new Applied(bundle)::requireBroughtEditionsDropNothing)
                .hasMessageContaining("made with --drop-rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"keeps rows", "north.student"})
    void aDamagedRecordIsRefused(String words) throws IOException {
        Files.delete(folder.resolve("mappings/south_students_west.map"));
        apply(true);
        Path record = folder.resolve(".applied");
        Files.writeString(record, Files.readString(record).replace(words, words.replace('s', 'S')));

        assertThatThrownBy(applied::sources).hasMessageContaining("is damaged");
    }

    private void retireSouth() throws IOException {
        PrivateFiles.deleteAll(folder.resolve("peers/south"));
        PrivateFiles.deleteAll(folder.resolve("mappings"));
    }

    private void requireSafe() throws IOException {
        applied.requireSafe(change());
    }

    private DefinitionChange change() throws IOException {
        return new DefinitionChange(applied.sources().read(), network.read());
    }

    private void apply(boolean keepsRows) throws IOException {
        applied.replace(applied.digest(), Sources.of(folder), keepsRows);
    }

    private void copy(String file) throws IOException {
        Files.copy(folder.resolve(file), bundle.resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }
}
