package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.process.Ports;
import org.crosswalk.model.network.Network;

/** One scenario file. A failure is an {@link AssertionError} that names the line, what it expected and what there was. */
public final class Scenario {
    private final Path file;
    private final Setting setting = new Setting();
    private final List<Sentence> plot = new ArrayList<>();

    public Scenario(Path file) throws IOException {
        this(file, Files.readAllLines(file));
    }

    Scenario(Path file, List<String> lines) throws IOException {
        this.file = file;
        Phrases opening = setting.phrases();
        for (Sentence sentence : Sentence.readAll(lines)) {
            Optional<Phrases.Deed> deed = plot.isEmpty() ? opening.understand(sentence) : Optional.empty();
            if (deed.isPresent()) {
                deed.get().run();
            } else {
                plot.add(sentence);
            }
        }
    }

    /** The network that these opening sentences describe. */
    public static Network networkOf(List<String> lines) throws IOException {
        return new Scenario(Path.of(""), lines).virtualNetwork();
    }

    Network virtualNetwork() {
        return NetworkReader.read(virtualFiles());
    }

    Map<String, String> virtualFiles() {
        return setting.files(new AtomicInteger(7000)::incrementAndGet);
    }

    /** The file itself, or the scenarios in a folder. */
    public static List<Path> filesIn(Path path) throws IOException {
        try (Stream<Path> files = Files.walk(path)) {
            return files.filter(file -> file.toString().endsWith(".scenario"))
                    .sorted()
                    .toList();
        }
    }

    /** How the product falls short of this scenario, if it is known to. */
    public Optional<String> knownGap() {
        return setting.knownGap();
    }

    public boolean runsOn(Mode mode) {
        return setting.runsOn(mode);
    }

    public void playInVirtualTime(long firstSeed, int seeds) throws IOException {
        Network network = virtualNetwork();
        for (long seed = firstSeed; seed < firstSeed + seeds; seed++) {
            History history = new History();
            play(new Story(network), new EngineBackend(network, seed, history), history, "seed " + seed, _ -> true);
        }
    }

    List<Sentence> plot() {
        return List.copyOf(plot);
    }

    List<String> peersThatStart() {
        return setting.peersThatStart();
    }

    public void playOnProcesses() throws IOException {
        History history = new History();
        try (ProcessBackend backend = new ProcessBackend(setting.files(Ports::free), history)) {
            play(new Story(backend.network()), backend, history, "on processes", _ -> true);
        }
    }

    /** @param isPlayed is asked for each sentence by its position, just before its turn */
    void play(Story story, Backend backend, History history, String where, IntPredicate isPlayed) throws IOException {
        Phrases phrases = new Phrases();
        Actions.teach(phrases, backend, story);
        new StateExpectations(phrases, backend, story).teach();
        new HistoryExpectations(phrases, backend, story, history).teach();
        List<Phrases.Deed> deeds = plot.stream()
                .map(sentence -> phrases.understand(sentence)
                        .orElseThrow(() -> new IllegalArgumentException(
                                "%s:%d: no such sentence: %s".formatted(file, sentence.line(), sentence.head()))))
                .toList();
        Sentence current = new Sentence(1, "the peers start", "");
        try {
            backend.befall(setting.peersThatStart(), Backend.Event.START);
            backend.onceSettled(() -> {});
            for (int i = 0; i < plot.size(); i++) {
                current = plot.get(i);
                if (isPlayed.test(i)) {
                    deeds.get(i).run();
                }
                history.requireNoFault();
            }
        } catch (AssertionError | RuntimeException | IOException e) {
            throw new AssertionError(
                    "%s:%d (%s): %s\n%s"
                            .formatted(
                                    file,
                                    current.line(),
                                    where,
                                    current.head(),
                                    e instanceof AssertionError ? e.getMessage() : e),
                    e);
        }
    }
}
