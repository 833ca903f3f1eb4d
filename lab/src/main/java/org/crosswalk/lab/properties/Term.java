package org.crosswalk.lab.properties;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.crosswalk.lab.scenario.Scenario;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** What one seed plays on one network: in a third of the seeds, each peer accepts the deletes of those that send to it. */
public final class Term {
    /** {@code scenario} shows the fault with as few moves as were found to do so. */
    public record Failure(String property, int moves, String scenario) {}

    public record Result(
            int moves, int judgedInFull, @Nullable Failure failure) {}

    private static final int MOVES = 16;

    private final List<String> setting;
    private final Network network;
    private final long seed;
    private final SplittableRandom random;

    /** The file has the opening sentences of a scenario. */
    public Term(Path file, long seed) throws IOException {
        this.seed = seed;
        random = new SplittableRandom(seed);
        setting = new ArrayList<>(Files.readAllLines(file));
        if (random.nextInt(3) == 0) {
            Network plain = Scenario.networkOf(setting);
            for (String peer : plain.peers().keySet()) {
                setting.add(plain.mappings().stream()
                        .filter(mapping -> mapping.target().equals(peer))
                        .map(mapping -> '"' + mapping.source() + '"')
                        .distinct()
                        .collect(joining(", ", "trust at " + peer + ": accept_deletes = [", "]")));
            }
        }
        network = Scenario.networkOf(setting);
    }

    public Result play() {
        Play play = new Play(network, seed);
        Registrar registrar = new Registrar(network, random);
        List<Move> moves = new ArrayList<>();
        try {
            while (moves.size() < (Tracers.areIn(network) ? 2 * MOVES : MOVES)) {
                moves.add(registrar.next(play.reading()));
                play.make(moves.getLast());
            }
            return new Result(
                    play.made(),
                    play.judgedInFull(),
                    joinedFailure(play) instanceof Failure failure ? shrink(moves, failure) : null);
        } catch (Broken broken) {
            return new Result(play.made(), play.judgedInFull(), shrink(moves, failure(play, broken)));
        }
    }

    private Failure shrink(List<Move> moves, Failure failure) {
        for (int i = moves.size() - 2; i >= 0; i--) {
            List<Move> fewer = new ArrayList<>(moves);
            fewer.remove(i);
            if (failure(fewer) instanceof Failure shorter && shorter.property().equals(failure.property())) {
                return shrink(fewer, shorter);
            }
        }
        return failure;
    }

    private @Nullable Failure failure(List<Move> moves) {
        Play play = new Play(network, seed);
        try {
            moves.forEach(play::make);
        } catch (Broken broken) {
            return failure(play, broken);
        }
        return joinedFailure(play);
    }

    /** With tracers, the same moves are made once more, several in a transaction. */
    private @Nullable Failure joinedFailure(Play apart) {
        if (!Tracers.areIn(network)) {
            return null;
        }
        Play joined = new Play(network, seed);
        try {
            apart.joinedRuns().forEach(joined::repeat);
            return null;
        } catch (Broken broken) {
            return failure(joined, broken);
        }
    }

    private Failure failure(Play play, Broken broken) {
        return new Failure(broken.property, play.made(), String.join("\n", setting) + "\n\n" + play.story(broken));
    }
}
