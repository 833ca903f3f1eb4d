package org.crosswalk.host.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Format;
import org.crosswalk.host.credentials.PrivateFiles;

/**
 * Says whose data a folder or a backup holds, and in which format.
 *
 * @param keys the fingerprint of the keys that the store was written with; empty until it has been tied to any
 */
record Label(int format, String peer, String keys) {
    static final String FILE = "crosswalk-data";
    static final int FORMAT = Format.CURRENT;

    private static final int EARLIEST_FORMAT = Format.EARLIEST;

    Label(String peer, String keys) {
        this(FORMAT, peer, keys);
    }

    static Label of(Path folder) throws IOException {
        try (InputStream in = Files.newInputStream(folder.resolve(FILE))) {
            return read(in, folder);
        }
    }

    /** Fails unless this version knows the format. */
    static Label read(InputStream in, Path source) throws IOException {
        Properties fields = new Properties();
        fields.load(in);
        String format = fields.getProperty("format", "unknown");
        if (IntStream.rangeClosed(EARLIEST_FORMAT, FORMAT)
                .mapToObj(Integer::toString)
                .noneMatch(format::equals)) {
            throw new IOException("%s has data format %s, and this version of Crosswalk reads formats %d to %d"
                    .formatted(source, format, EARLIEST_FORMAT, FORMAT));
        }
        return new Label(Integer.parseInt(format), fields.getProperty("peer", ""), fields.getProperty("keys", ""));
    }

    /** Whether its store must be replaced by a converted one. */
    boolean needsConversion() {
        return format < Format.EARLIEST_IN_PLACE;
    }

    /** With today's format, an earlier release refuses the folder, which it would misread. */
    void writeTo(Path folder) throws IOException {
        PrivateFiles.write(folder.resolve(FILE), "format=" + format + "\npeer=" + peer + "\nkeys=" + keys + "\n");
    }
}
