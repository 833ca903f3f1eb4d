package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** With -Dcrosswalk.trace=FILE, each transaction's times on the machine's monotonic clock, for bin/host/m.py. */
final class Trace {
    private static final String FILE = System.getProperty("crosswalk.trace");
    private static final List<long[]> LINES = new ArrayList<>();

    static final boolean IS_ON = FILE != null;

    private Trace() {}

    static synchronized void add(long... fields) {
        LINES.add(fields);
    }

    static synchronized void write() throws IOException {
        if (IS_ON) {
            StringBuilder text = new StringBuilder();
            for (long[] line : LINES) {
                for (long field : line) {
                    text.append(field).append(' ');
                }
                text.append('\n');
            }
            Files.writeString(Path.of(FILE), text);
        }
    }
}
