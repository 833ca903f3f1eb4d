package org.crosswalk.host.process;

import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/** The list of the methods that a {@link Rehearsal} has had optimised, those first that gain most for their time in the compiler. */
final class HotMethods {
    /** The flight recorder's classes, which only the rehearsal runs. */
    static final String RECORDER = "jdk.jfr.";

    private static final String SAMPLE = "jdk.ExecutionSample";
    private static final String COMPILATION = "jdk.Compilation";
    private static final String CONSTRUCTOR = "<init>";

    /** What a request costs besides the compiler's time. */
    private static final Duration OVERHEAD = Duration.ofMillis(1);

    /** The samples that count for a method besides those that it has, so that the cheapest of the unseen come first. */
    private static final double UNSEEN = 0.1;

    private HotMethods() {}

    static Path listOf(Path cache) {
        return Path.of(cache + ".methods");
    }

    /** The same methods, and after them all others that were called often enough to be compiled at all. */
    static Path longListOf(Path cache) {
        return Path.of(cache + ".compiled");
    }

    /** For the rehearsal's JVM, which writes the file as it ends. */
    static void startRecording(Path file) throws IOException {
        Recording recording = new Recording();
        recording.enable(SAMPLE).withPeriod(Duration.ofMillis(1));
        recording.enable(COMPILATION).withoutThreshold();
        recording.setDestination(file);
        recording.setDumpOnExit(true);
        recording.start();
    }

    static void list(Path recording, Path cache) throws IOException {
        Map<String, Duration> costs = new LinkedHashMap<>();
        Map<String, Integer> samples = new HashMap<>();
        Set<String> compiled = new LinkedHashSet<>();
        try (RecordingFile events = new RecordingFile(recording)) {
            while (events.hasMoreEvents()) {
                RecordedEvent event = events.readEvent();
                if (event.getEventType().getName().equals(COMPILATION)) {
                    compiled.add(lineOf(event.getValue("method")));
                    if (event.getInt("compileLevel") == Compilers.OPTIMISED && !event.getBoolean("isOsr")) {
                        costs.put(
                                lineOf(event.getValue("method")),
                                event.getDuration().plus(OVERHEAD));
                    }
                } else if (event.getStackTrace() != null) {
                    event.getStackTrace().getFrames().stream()
                            .filter(frame -> !frame.getType().equals("Inlined"))
                            .findFirst()
                            .ifPresent(frame -> samples.merge(lineOf(frame.getMethod()), 1, Integer::sum));
                }
            }
        }
        List<String> hot = costs.entrySet().stream()
                .sorted(Comparator.comparingDouble(
                        cost -> cost.getValue().toNanos() / (samples.getOrDefault(cost.getKey(), 0) + UNSEEN)))
                .map(Map.Entry::getKey)
                .toList();
        write(listOf(cache), hot.stream());
        write(longListOf(cache), Stream.concat(hot.stream(), compiled.stream()).distinct());
    }

    private static void write(Path file, Stream<String> lines) throws IOException {
        Files.write(file, lines.filter(line -> !line.startsWith(RECORDER)).toList());
    }

    private static String lineOf(RecordedMethod method) {
        return method.getType().getName() + " " + method.getName() + " " + method.getDescriptor();
    }

    static List<Executable> find(List<String> lines) {
        return lines.stream().flatMap(line -> find(line).stream()).toList();
    }

    /** Empty for a method of a class that the rehearsal made at run time. */
    static Optional<Executable> find(String line) {
        String[] words = line.split(" ", -1);
        ClassLoader loader = ClassLoader.getSystemClassLoader();
        try {
            Class<?> owner = Class.forName(words[0], false, loader);
            Class<?>[] parameters =
                    MethodType.fromMethodDescriptorString(words[2], loader).parameterArray();
            return Optional.of(
                    words[1].equals(CONSTRUCTOR)
                            ? owner.getDeclaredConstructor(parameters)
                            : owner.getDeclaredMethod(words[1], parameters));
        } catch (ReflectiveOperationException | TypeNotPresentException | LinkageError _) {
            return Optional.empty();
        }
    }
}
