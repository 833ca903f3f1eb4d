package org.crosswalk.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Scaffolding for HOST.md, and no part of a product. With -Dcrosswalk.knobs=FILE a peer reads its settings from that file each
 * second, so that one warm network can try one change after another, and it logs whatever is slow.
 */
public final class Knobs {
    private static final String FILE = System.getProperty("crosswalk.knobs");
    private static final long SLOW_NS = 50_000_000;

    private static volatile Map<String, Long> values = Map.of();
    private static String text = "";

    static {
        refresh();
    }

    private Knobs() {}

    public static long get(String name, long usual) {
        Long value = values.get(name);
        return value == null ? usual : value;
    }

    public static void refresh() {
        try {
            String now = FILE == null ? "" : Files.readString(Path.of(FILE));
            if (!now.equals(text)) {
                text = now;
                Map<String, Long> read = new HashMap<>();
                now.lines().map(line -> line.split("=")).filter(pair -> pair.length == 2)
                        .forEach(pair -> read.put(pair[0], Long.valueOf(pair[1])));
                values = read;
            }
        } catch (IOException _) {
            // The last settings stay.
        }
    }

    public static void noteIfSlow(String what, long startNs) {
        long tookNs = System.nanoTime() - startNs;
        if (tookNs > SLOW_NS && FILE != null) {
            System.out.println(new StringBuilder("SLOW ").append(what).append(' ').append(startNs).append(' ').append(tookNs / 1_000_000));
        }
    }
}
