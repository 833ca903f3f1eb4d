package org.crosswalk.host.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.core.store.Store.Write;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.NativeLibraries;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whichever step of a conversion a crash or a full disk ends, the folder has one whole store, of the format that its label names. */
class ReplacementTest {
    private static final byte[] KEY = {1};
    private static final byte[] OLD = {9};
    private static final byte[] NEW = {10};

    /** What has been done last. */
    enum Crash {
        STORE_BEGUN,
        STORE_WRITTEN,
        LABEL_RENAMED,
        OLD_STORE_HALF_DELETED,
        OLD_STORE_DELETED
    }

    @TempDir
    Path folder;

    private Path store;
    private Path converted;

    @BeforeEach
    void writeOldFolder() throws IOException {
        NativeLibraries.load();
        store = folder.resolve("store");
        converted = folder.resolve(Replacement.CONVERTED);
        new Label(9, "north", "").writeTo(folder);
        write(store, OLD);
    }

    @Test
    void aConversionThatEndsLeavesOnlyTheNewStore() throws IOException {
        new Replacement(folder, store)
                .make(
                        (old, next) -> {
                            assertThat(old.get(KEY)).isEqualTo(OLD);
                            next.write(List.of(new Write(KEY, NEW)));
                            next.sync();
                        },
                        new Label("north", ""));
        assertOpensWith(DataFolder.FORMAT, NEW);
    }

    @Test
    void oneThatFailsGivesItsRoomBackAndChangesNothing() throws IOException {
        assertThatThrownBy(() -> new Replacement(folder, store)
                        .make(
                                (_, next) -> {
                                    next.write(List.of(new Write(KEY, NEW)));
                                    throw new UncheckedIOException(new IOException("No space left on device"));
                                },
                                new Label("north", "")))
                .hasMessageContaining("No space");
        assertThat(converted).doesNotExist();
        assertOpensWith(9, OLD);
    }

    @ParameterizedTest
    @EnumSource
    void afterACrashTheLabelDecides(Crash crash) throws IOException {
        write(converted, NEW);
        boolean isCommitted = crash.compareTo(Crash.LABEL_RENAMED) >= 0;
        if (isCommitted) {
            new Label("north", "").writeTo(folder);
        }
        switch (crash) {
            case STORE_BEGUN -> Files.delete(converted.resolve("CURRENT"));
            case OLD_STORE_HALF_DELETED -> Files.delete(store.resolve("CURRENT"));
            case OLD_STORE_DELETED -> PrivateFiles.deleteAll(store);
            case STORE_WRITTEN, LABEL_RENAMED -> {}
        }
        assertThat(DataFolder.holdsData(folder)).isTrue();
        assertOpensWith(isCommitted ? DataFolder.FORMAT : 9, isCommitted ? NEW : OLD);
    }

    private void assertOpensWith(int format, byte[] value) throws IOException {
        try (DataFolder data = DataFolder.open(folder, "north");
                RocksStore opened = data.openStore()) {
            assertThat(Label.of(folder).format()).isEqualTo(format);
            assertThat(opened.get(KEY)).isEqualTo(value);
            assertThat(converted).doesNotExist();
        }
    }

    private static void write(Path path, byte[] value) throws IOException {
        try (RocksStore opened = RocksStore.open(path)) {
            opened.write(List.of(new Write(KEY, value)));
            opened.sync();
        }
    }
}
