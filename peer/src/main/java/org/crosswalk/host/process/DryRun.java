package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.archive.ArchiveReader;
import org.crosswalk.host.archive.ArchiveWriter;
import org.crosswalk.host.http.Bodies;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * Plays a few transactions on throw-away engines, with no disk and no socket. The JVM links each call of compiled code when it is first
 * made, and a crowd that does all that under its first load falls many seconds behind. See journal/the-first-seconds.md.
 */
final class DryRun {
    /** A peer's name, a space and the body of a commit are one line. */
    record Script(Compiled definition, List<String> lines) {
        static Script of(Network network) throws IOException {
            return new Script(Compiled.of("", network), RehearsedRegistrar.briefScript());
        }
    }

    record Result(int committed, int refused, long changesShown) {}

    private static final long CONNECTION = 1;
    private static final long TURN_MS = 5;
    private static final int KEY_BYTES = 32;

    /** A start must end even if the engines never come to rest. */
    private static final int MOST_TURNS_TO_REST = 200;

    private final Network network;
    private final Map<String, Engine> engines = new LinkedHashMap<>();
    private final Set<String> due = new HashSet<>();
    private final long startMs = System.currentTimeMillis();
    private long nowMs;
    private int committed;
    private int refused;
    private long changesShown;

    private DryRun(Network network) {
        this.network = network;
        for (String name : network.peers().keySet()) {
            Identity identity = new Identity(name, new byte[KEY_BYTES], new byte[KEY_BYTES], false, engines.size());
            Engine engine = new PeerEngine(network, identity, new HeapStore(), Limits.USUAL);
            network.neighbours(name).forEach(neighbour -> engine.connected(neighbour, CONNECTION));
            engines.put(name, engine);
        }
        due.addAll(engines.keySet());
    }

    static Path scriptOf(Path cache) {
        return Path.of(cache + ".script");
    }

    /** For the network of a {@link Rehearsal}. Reading its definition from the text would take each peer longer than the run. */
    static void write(Network network, Path script) throws IOException {
        Files.write(script, ArchiveWriter.write(Script.of(network)));
    }

    static Result play(Path file) throws IOException {
        Script script = new ArchiveReader(ByteBuffer.wrap(Files.readAllBytes(file))).root(Script.class);
        DryRun run = new DryRun(script.definition().network().stored());
        run.comeToRest();
        for (String line : script.lines()) {
            run.submit(line);
            run.takeTurns();
        }
        run.comeToRest();
        run.engines.values().forEach(engine -> {
            engine.held(null, 1);
            engine.close();
        });
        return new Result(run.committed, run.refused, run.changesShown);
    }

    private void submit(String line) throws IOException {
        String[] words = line.split(" ", 2);
        requireNonNull(engines.get(words[0]))
                .submit(nowMs, "at " + nowMs, Bodies.editsOf(words[1].getBytes(UTF_8), network.peer(words[0])));
        due.add(words[0]);
    }

    private void comeToRest() {
        for (int turns = 0; !due.isEmpty() && turns < MOST_TURNS_TO_REST; turns++) {
            takeTurns();
        }
    }

    private void takeTurns() {
        nowMs += TURN_MS;
        engines.forEach((name, engine) -> {
            if (due.remove(name)) {
                Ready ready = engine.turn(nowMs, startMs + nowMs);
                var _ = engine.status();
                carryOut(name, ready);
            }
        });
    }

    private void carryOut(String name, Ready ready) {
        ready.steps().forEach(step -> {
            changesShown += step.size();
            var _ = Bodies.eventOf(step);
        });
        for (Ready.Answer answer : ready.answers()) {
            committed += answer.outcome() instanceof Outcome.Committed ? 1 : 0;
            refused += answer.outcome() instanceof Outcome.Committed ? 0 : 1;
        }
        for (Ready.Frame frame : ready.frames()) {
            requireNonNull(engines.get(frame.neighbour())).receive(name, CONNECTION, frame.bytes());
            due.add(frame.neighbour());
        }
        if (ready.wakeAtMs() <= nowMs) {
            due.add(name);
        }
    }

    private static final class HeapStore implements Store {
        private final NavigableMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);

        @Override
        public byte @Nullable [] get(byte[] key) {
            return contents.get(key) instanceof byte[] value ? value.clone() : null;
        }

        @Override
        public void scan(byte[] from, byte[] to, Visitor visitor) {
            Map.Entry<byte[], byte[]> entry = contents.ceilingEntry(from);
            while (entry != null
                    && Arrays.compareUnsigned(entry.getKey(), to) < 0
                    && visitor.visit(entry.getKey().clone(), entry.getValue().clone())) {
                entry = contents.higherEntry(entry.getKey());
            }
        }

        @Override
        public void write(List<Write> writes) {
            for (Write write : writes) {
                byte[] value = write.value();
                contents.compute(write.key().clone(), (_, _) -> value == null ? null : value.clone());
            }
        }

        @Override
        public void sync() {}
    }
}
