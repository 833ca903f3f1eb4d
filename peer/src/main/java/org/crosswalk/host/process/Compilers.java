package org.crosswalk.host.process;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Executable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import jdk.test.whitebox.WhiteBox;

/**
 * Leaves a JVM's own choices to its first compiler, and has methods optimised only on request. No option does that: a JVM that may
 * optimise by itself counts every call meanwhile, which costs a peer of a crowd a seventh of its time, and compiles when it is busiest.
 */
final class Compilers {
    /** The JVM would print a warning for each method of its interface that {@link WhiteBox} leaves out. */
    static final List<String> OPTIONS = List.of("-XX:+WhiteBoxAPI", "-XX:-DisplayVMOutput", "-XX:-AOTCompileEagerly", "-XX:-SegmentedCodeCache");

    private static final String HIGHEST_LEVEL = "TieredStopAtLevel";
    private static final int FIRST_LEVEL = 1;
    private static final int OPTIMISED = 4;
    private static final int WHOLE_METHOD = -1;

    /** The interface is no standard, so another version of Java goes without until it has been tried. */
    private static final int KNOWN_JAVA = 25;

    private Compilers() {}

    static boolean canTakeRequests() {
        return Runtime.version().feature() == KNOWN_JAVA;
    }

    static boolean takeRequests() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().containsAll(OPTIONS);
    }

    /** For a JVM that has the {@link #OPTIONS}. It had to start at the highest level to have an optimising compiler at all. */
    static void takeOver() {
        WhiteBox jvm = new WhiteBox();
        jvm.setIntxVMFlag(HIGHEST_LEVEL, FIRST_LEVEL);
        jvm.setBooleanVMFlag("DisplayVMOutput", true);
        jvm.setBooleanVMFlag("AOTCompileEagerly", true);
    }

    /** Writes the jar for the boot class path. */
    static void writeJar(Path file) throws IOException {
        String name = "jdk/test/whitebox/WhiteBox.class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file));
                InputStream code = requireNonNull(ClassLoader.getSystemResourceAsStream(name))) {
            jar.putNextEntry(new JarEntry(name));
            code.transferTo(jar);
        }
    }

    /** Returns when the compiler has finished, or has declined. */
    static void optimise(Executable method) throws InterruptedException {
        WhiteBox jvm = new WhiteBox();
        if (jvm.getMethodCompilationLevel0(method, false) == OPTIMISED) {
            return;
        }
        jvm.setIntxVMFlag(HIGHEST_LEVEL, OPTIMISED);
        try {
            jvm.enqueueMethodForCompilation0(method, OPTIMISED, WHOLE_METHOD);
        } finally {
            jvm.setIntxVMFlag(HIGHEST_LEVEL, FIRST_LEVEL);
        }
        for (int pauseMs = 1; jvm.isMethodQueuedForCompilation0(method); pauseMs = Math.min(pauseMs + 1, 10)) {
            Thread.sleep(pauseMs);
        }
    }
}
