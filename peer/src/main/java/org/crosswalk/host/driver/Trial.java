package org.crosswalk.host.driver;

import java.io.IOException;
import java.io.Reader;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Properties;

/** Settings of a trial, read once a second, and its counters. Not for the product. */
@SuppressWarnings({"all", "NullAway", "NonFinalStaticField", "EmptyCatch", "MutablePublicArray", "NonAtomicVolatileUpdate"})
public final class Trial {
    private static final String DIR = System.getenv("CROSSWALK_TRIAL");
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static volatile Properties settings = new Properties();
    public static final long[] COUNT = new long[40];
    public static final int RANK = Integer.getInteger("crosswalk.rank", 0);

    private Trial() {}

    public static boolean has(String what) {
        return String.valueOf(System.getenv("CROSSWALK_HAS")).contains(what);
    }

    public static double get(String name, double usual) {
        String value = settings.getProperty(name);
        return value == null ? usual : Double.parseDouble(value);
    }

    public static void refresh(String name) {
        if (DIR == null) {
            return;
        }
        try (Reader in = Files.newBufferedReader(Path.of(DIR, "settings"))) {
            Properties read = new Properties();
            read.load(in);
            settings = read;
            COUNT[39] = RANK;
            Files.writeString(Path.of(DIR, name + ".count"), Arrays.toString(COUNT));
        } catch (IOException e) {
        }
    }
}
