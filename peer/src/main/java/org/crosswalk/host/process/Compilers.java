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
 * Lets a JVM start on its first compiler's plain code, and have that optimised later, on request. No option does so: a JVM that will
 * optimise a method by itself counts its calls meanwhile, which costs a peer of a crowd a seventh of its time, and compiles when it is busiest.
 */
final class Compilers {
    static final List<String> OPTIONS = List.of(
            "-XX:+WhiteBoxAPI",
            // It is switched on in takeOver. The JVM would warn of each method that WhiteBox leaves out.
            "-XX:-DisplayVMOutput",
            // The JVM's own rule misses hundreds of the hottest methods, and queues the others faster than it can sort
            // them.
            "-XX:-AOTCompileEagerly",
            "-XX:-SegmentedCodeCache",
            // A method is found by reflection, which would keep all methods of its class in the heap for half an hour.
            "-XX:SoftRefLRUPolicyMSPerMB=0",
            // Code that bets on the rehearsal's cases would be thrown away at the next peak, by all peers at once.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:PerMethodSpecTrapLimit=0");

    /** The interface is no standard, so another version of Java goes without until it has been tried. */
    private static final int KNOWN_JAVA = 25;

    private static final String HIGHEST_LEVEL = "TieredStopAtLevel";
    private static final int PLAIN = 1;
    private static final int COUNTING = 2;
    static final int OPTIMISED = 4;
    private static final int WHOLE_METHOD = -1;
    private static final int LONGEST_PAUSE_MS = 10;

    private Compilers() {}

    static boolean canTakeRequests() {
        return Runtime.version().feature() == KNOWN_JAVA;
    }

    static boolean takeRequests() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().containsAll(OPTIONS);
    }

    /** Writes the jar that such a JVM needs on its boot class path. */
    static void writeJar(Path file) throws IOException {
        String name = "jdk/test/whitebox/WhiteBox.class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file));
                InputStream code = requireNonNull(ClassLoader.getSystemResourceAsStream(name))) {
            jar.putNextEntry(new JarEntry(name));
            code.transferTo(jar);
        }
    }

    /** From now on the JVM makes only plain code. It had to start at the highest level, to have an optimising compiler at all. */
    static void takeOver() {
        WhiteBox jvm = new WhiteBox();
        jvm.setIntxVMFlag(HIGHEST_LEVEL, PLAIN);
        jvm.setBooleanVMFlag("DisplayVMOutput", true);
    }

    /**
     * The JVM's usual rules hold again, which never touch plain code. This must come before any request: at a lower level the JVM
     * does not note where optimised code has guessed wrongly, and pays for that guess at every call.
     */
    static void handBack() {
        new WhiteBox().setIntxVMFlag(HIGHEST_LEVEL, OPTIMISED);
    }

    /**
     * Gives plain methods their profiles from the {@link ClassCache}, which the JVM does only when it makes code that counts. The
     * optimising compiler would fetch them itself, but too late to learn how often each method has run.
     */
    static void loadProfiles(List<Executable> methods) throws InterruptedException {
        List<Executable> plain = methods.stream().filter(Compilers::isPlain).toList();
        compile(plain, COUNTING);
        compile(plain, PLAIN);
    }

    /** For methods that have no code yet, or code from before {@link #takeOver} that would go on counting. */
    static void makePlain(List<Executable> methods) throws InterruptedException {
        compile(
                methods.stream()
                        .filter(method -> !isPlain(method) && levelOf(method) != OPTIMISED)
                        .toList(),
                PLAIN);
    }

    /** Returns when the compiler has finished, or has declined. A method that is not plain is left to the JVM's own rules. */
    static void optimise(List<Executable> methods) throws InterruptedException {
        compile(methods.stream().filter(Compilers::isPlain).toList(), OPTIMISED);
    }

    private static boolean isPlain(Executable method) {
        return levelOf(method) == PLAIN;
    }

    private static int levelOf(Executable method) {
        return new WhiteBox().getMethodCompilationLevel0(method, false);
    }

    private static void compile(List<Executable> methods, int level) throws InterruptedException {
        WhiteBox jvm = new WhiteBox();
        methods.forEach(method -> jvm.enqueueMethodForCompilation0(method, level, WHOLE_METHOD));
        for (Executable method : methods) {
            for (int pauseMs = 1; jvm.isMethodQueuedForCompilation0(method); pauseMs++) {
                Thread.sleep(Math.min(pauseMs, LONGEST_PAUSE_MS));
            }
        }
    }
}
