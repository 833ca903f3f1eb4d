package org.crosswalk.lab.shapes;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.shapes.Finding.Kind;
import org.crosswalk.lab.shapes.Move.Commit;
import org.crosswalk.lab.shapes.Move.Turn;
import org.crosswalk.lab.simulation.WorkLimit;

/** A history that goes wrong on a network, with the scenario that shows it. */
record Failure(Consortium consortium, List<Turn> turns, Finding finding, String scenario) {
    static Optional<Failure> of(Consortium consortium, List<Turn> turns, WorkLimit limit) {
        Play play;
        try {
            play = new Play(consortium, consortium.opening());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Finding finding;
        try {
            if (limit.allows(() -> play.play(turns))) {
                return Optional.empty();
            }
            finding = new Finding(Kind.NO_REST, "the engines ran into the limit of work");
        } catch (IllegalStateException e) {
            Throwable cause = Throwables.getRootCause(e);
            finding = cause instanceof Finding found
                    ? found
                    : new Finding(
                            Kind.CRASH,
                            cause + " at "
                                    + Stream.of(cause.getStackTrace()).limit(3).toList());
        }
        String heading = "# Seed %d, %s: %s%n".formatted(consortium.seed, finding.kind, finding.getMessage());
        return Optional.of(new Failure(consortium, play.played(), finding, heading + play.transcript));
    }

    /** Drops turns, moves, roads, features and ids while it fails in the same way. */
    Failure shrunk(WorkLimit limit) {
        Failure least = this;
        for (Failure before = null; !least.equals(before); ) {
            before = least;
            for (int turn = least.turns.size() - 1; turn >= 0; turn--) {
                Failure now = least;
                least = now.first(now.shorterAt(turn).map(shorter -> of(now.consortium, shorter, limit)));
            }
            for (int choice = 0; choice < least.consortium.smaller().count(); ) {
                Failure now = least;
                least = now.first(
                        now.consortium.smaller().skip(choice).limit(1).map(smaller -> of(smaller, now.turns, limit)));
                choice += least.equals(now) ? 1 : 0;
            }
        }
        return least;
    }

    /** The kind of finding, and the last turn's moves. */
    String sign() {
        List<String> moves = turns.stream()
                .skip(Math.max(0, turns.size() - 1))
                .flatMap(turn -> turn.commits().stream())
                .flatMap(commit -> commit.moves().stream())
                .map(move -> move.getClass().getSimpleName())
                .toList();
        return finding.kind + " after " + String.join(", ", moves);
    }

    private Failure first(Stream<Optional<Failure>> trials) {
        return trials.flatMap(Optional::stream)
                .filter(other -> other.finding.kind == finding.kind)
                .findFirst()
                .orElse(this);
    }

    /** The histories without a turn, with its two commits in turn, or without one of its moves. */
    private Stream<List<Turn>> shorterAt(int place) {
        if (place >= turns.size()) {
            return Stream.of();
        }
        List<Commit> commits = turns.get(place).commits();
        List<List<Turn>> replacements = new ArrayList<>(List.of(List.of()));
        if (commits.size() > 1) {
            replacements.add(
                    commits.stream().map(each -> new Turn(List.of(each))).toList());
        }
        for (Commit commit : commits) {
            IntStream.range(0, commit.moves().size() > 1 ? commit.moves().size() : 0)
                    .mapToObj(move ->
                            new Commit(commit.number(), commit.site(), replaced(commit.moves(), move, List.of())))
                    .map(less -> new Turn(replaced(commits, commits.indexOf(commit), List.of(less))))
                    .forEach(less -> replacements.add(List.of(less)));
        }
        return replacements.stream().map(replacement -> replaced(turns, place, replacement));
    }

    private static <T> List<T> replaced(List<T> all, int place, List<T> replacement) {
        List<T> changed = new ArrayList<>(all);
        changed.remove(place);
        changed.addAll(place, replacement);
        return changed;
    }
}
