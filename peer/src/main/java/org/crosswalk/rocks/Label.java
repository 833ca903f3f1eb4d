package org.crosswalk.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.crosswalk.credentials.PrivateFiles;

/**
 * Says whose data a folder or a backup holds, and in which format.
 *
 * @param keys the fingerprint of the keys that the store was written with; empty until it has been tied to any
 */
record Label(String peer, String keys) {
    static final String FILE = "crosswalk-data";
    static final int FORMAT = 4;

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
        if (!format.equals(Integer.toString(FORMAT))) {
            throw new IOException(
                    source + " has data format " + format + ", and this version of Crosswalk reads format " + FORMAT);
        }
        return new Label(fields.getProperty("peer", ""), fields.getProperty("keys", ""));
    }

    void writeTo(Path folder) throws IOException {
        PrivateFiles.write(folder.resolve(FILE), "format=" + FORMAT + "\npeer=" + peer + "\nkeys=" + keys + "\n");
    }
}
