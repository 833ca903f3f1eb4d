package org.crosswalk.host.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.crosswalk.core.store.Store.Write;
import org.crosswalk.host.process.NativeLibraries;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    private static final byte[] KEY = {1};
    private static final byte[] VALUE = RocksStoreTest.bytes(new Random(1), 200_000);

    @TempDir
    Path folder;

    @Test
    void belongsToOnePeerAndOneProcessAtATime() throws IOException {
        try (DataFolder _ = DataFolder.open(folder, "north")) {
            assertThatThrownBy(() -> DataFolder.open(folder, "north")).hasMessageContaining("in use");
        }
        assertThatThrownBy(() -> DataFolder.open(folder, "south")).hasMessageContaining("data of north, not of south");
        DataFolder.open(folder, "north").close();
    }

    @Test
    void refusesAnotherFormat() throws IOException {
        Files.writeString(folder.resolve(Label.FILE), "format=99\npeer=north\n");
        assertThatThrownBy(() -> DataFolder.open(folder, "north")).hasMessageContaining("data format 99");
    }

    @Test
    void leavesAUsersFilesAloneAndKeepsItsRowsFromOthers() throws IOException {
        Path live = Files.createDirectories(folder.resolve("live"));
        Files.setPosixFilePermissions(live, PosixFilePermissions.fromString("rwxr-xr-x"));
        for (String name : List.of("scratch", "scratch.tmp")) {
            Files.writeString(Files.createDirectory(live.resolve(name)).resolve("thesis.txt"), "chapter 1");
        }
        backup();
        DataFolder.open(live, "north").close();
        assertThat(live.resolve("scratch/thesis.txt")).hasContent("chapter 1");
        assertThat(live.resolve("scratch.tmp/thesis.txt")).hasContent("chapter 1");
        assertThat(permissions(live)).isEqualTo("rwxr-xr-x");
        for (String name : List.of("store", "tables", ".crosswalk-scratch")) {
            assertThat(permissions(live.resolve(name))).isEqualTo("rwx------");
        }
    }

    @Test
    void closesAnEmptyFolderToOthers() throws IOException {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
        DataFolder.open(folder, "north").close();
        assertThat(permissions(folder)).isEqualTo("rwx------");
    }

    @Test
    void doesNotMoveIntoAUsersFolderOfTheSameName() throws IOException {
        for (String name : List.of("store", "tables")) {
            Path inUse = Files.createDirectories(folder.resolve("with " + name).resolve(name))
                    .getParent();
            assertThatThrownBy(() -> DataFolder.open(inUse, "north")).hasMessageContaining("'" + name + "' of its own");
            assertThat(inUse.toFile().list()).containsExactly(name);
        }
    }

    private static String permissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    @Test
    void isRestoredFromABackupAsItWasThen() throws IOException {
        Backups.restore(backup(), folder.resolve("restored"));
        try (DataFolder data = DataFolder.open(folder.resolve("restored"), "north");
                RocksStore store = RocksStore.open(data.store())) {
            assertThat(store.get(KEY)).isEqualTo(VALUE);
        }
    }

    @Test
    void isNotRestoredOverData() throws IOException {
        Path backup = backup();
        assertThatThrownBy(() -> Backups.restore(backup, folder.resolve("live")))
                .hasMessageContaining("holds data");
    }

    @Test
    void getsNoStoreFromABackupThatIsDamagedOrCutShort() throws IOException {
        Path damaged = backup();
        Path cut = Files.write(folder.resolve("cut.zip"), Arrays.copyOf(Files.readAllBytes(damaged), 150_000));
        RocksStoreTest.flipByte(damaged, 100_000);
        for (Path backup : List.of(damaged, cut)) {
            assertThatThrownBy(() -> Backups.restore(backup, folder.resolve("restored")))
                    .hasMessageContaining("is not a whole backup");
            assertThat(folder.resolve("restored/store")).doesNotExist();
        }
    }

    private Path backup() throws IOException {
        NativeLibraries.load();
        Path file = folder.resolve("north.zip");
        try (DataFolder data = DataFolder.open(folder.resolve("live"), "north");
                RocksStore store = RocksStore.open(data.store())) {
            store.write(List.of(new Write(KEY, VALUE)));
            Path copy = data.emptyScratch();
            store.copyTo(copy);
            store.write(List.of(new Write(KEY, null)));
            Backups.write(data, copy, Files.newOutputStream(file));
        }
        return file;
    }
}
