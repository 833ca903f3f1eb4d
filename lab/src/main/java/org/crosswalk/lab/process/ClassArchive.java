package org.crosswalk.lab.process;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tests start thousands of peers that live for seconds. The first lists the classes that it loads, and the later ones map those from an archive. */
final class ClassArchive {
    private static boolean hasBegun;
    private static volatile @Nullable Path archive;

    private ClassArchive() {}

    /** No folder may come before a jar whose classes are archived. */
    static String jarsFirst(String classPath) {
        return Splitter.on(File.pathSeparator)
                .splitToStream(classPath)
                .sorted(Comparator.comparing(entry -> !entry.endsWith(".jar")))
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** The builder's command is a JVM's, up to and with its class path, and then a main class with its arguments. */
    static Process start(ProcessBuilder builder) throws IOException {
        List<String> command = builder.command();
        int at = command.indexOf("-cp");
        List<String> jvm = List.copyOf(command.subList(0, at + 2));
        if (archive instanceof Path made) {
            command.add(at, "-XX:SharedArchiveFile=" + made);
        } else if (isFirst()) {
            Path list = temporary(".classes");
            command.add(at, "-XX:DumpLoadedClassList=" + list);
            Process process = builder.start();
            var _ = process.onExit().thenRunAsync(() -> make(jvm, list));
            return process;
        }
        return builder.start();
    }

    private static synchronized boolean isFirst() {
        boolean isFirst = !hasBegun;
        hasBegun = true;
        return isFirst;
    }

    /** The JVM refuses if the peer's classes are in no jar. Peers run as well without. */
    private static void make(List<String> jvm, Path list) {
        try {
            Path file = temporary(".jsa");
            List<String> command = new ArrayList<>(jvm);
            command.addAll(List.of("-Xshare:dump", "-XX:SharedClassListFile=" + list, "-XX:SharedArchiveFile=" + file));
            Process dump = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (dump.onExit().join().exitValue() == 0) {
                archive = file;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path temporary(String suffix) throws IOException {
        File file = Files.createTempFile("crosswalk-lab-", suffix).toFile();
        file.deleteOnExit();
        return file.toPath();
    }
}
