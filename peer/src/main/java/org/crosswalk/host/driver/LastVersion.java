package org.crosswalk.host.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.lineage.DiskVersion;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * A recent {@link DiskVersion} of the store, kept with the credentials. It tells a data folder that was put back from the one that it
 * replaces, with no neighbour. A note that is old or unreadable only finds fewer, so none has to be synced or to succeed.
 */
final class LastVersion {
    private static final Logger LOG = Logger.getLogger("store");
    private static final Pattern LINE =
            Pattern.compile("([0-9a-f]{16}) ([0-9a-f]{16}) ([0-9a-f]{16})(?: ([0-9a-f]{16}))?\n");

    private final Path file;
    private @Nullable DiskVersion written;
    private boolean hasFailed;

    LastVersion(Credentials credentials) {
        file = credentials.folder().resolve(".last-version");
    }

    /** Has a store go on as if it had come from a backup, if it lacks the version. */
    void check(Store store) {
        DiskVersion last = read();
        if (last != null && DiskState.lacks(store, last)) {
            LOG.warning(
                    "the data folder is older than one that this peer has run on, and is taken for a restored backup");
            DiskState.markRestored(store);
        }
        if (last != null) {
            DiskState.advanceIfRestored(store, last.clock());
        }
    }

    boolean isOfLastRun(Store store) {
        return read() instanceof DiskVersion last
                && last.run() == DiskState.versionOf(store).run();
    }

    /** Takes a version that is on disk. */
    void note(DiskVersion version) {
        if (version.equals(written)) {
            return;
        }
        String line =
                "%016x %016x %016x %016x\n".formatted(version.life(), version.run(), version.turn(), version.clock());
        try {
            if (written == null) {
                PrivateFiles.write(file, line);
            } else {
                Files.writeString(file, line, StandardOpenOption.WRITE);
            }
            written = version;
            hasFailed = false;
        } catch (IOException e) {
            if (!hasFailed) {
                LOG.warning("cannot write " + file + ", so only a neighbour can notice an old copy of the data: " + e);
            }
            written = null;
            hasFailed = true;
        }
    }

    @Nullable
    DiskVersion read() {
        try {
            Matcher line = LINE.matcher(Files.readString(file));
            return line.matches()
                    ? new DiskVersion(number(line, 1), number(line, 2), number(line, 3), number(line, 4))
                    : null;
        } catch (IOException _) {
            return null;
        }
    }

    private static long number(Matcher line, int group) {
        return Long.parseUnsignedLong(Objects.requireNonNullElse(line.group(group), "0"), 16);
    }
}
