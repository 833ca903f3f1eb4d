package org.crosswalk.lab.register;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A network, and what its peers do in turn. Its text is that of the files in {@code lab/histories}. */
record History(Consortium consortium, List<Turn> turns) {
    private static final int HEADING = 3;

    static History parse(String text) {
        List<List<String>> lines = text.lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> Splitter.on(':').trimResults().limit(2).splitToList(line))
                .toList();
        return new History(
                Consortium.parse(
                        lines.get(0).getLast(),
                        lines.get(1).getLast(),
                        lines.get(2).getLast()),
                lines.stream()
                        .skip(HEADING)
                        .map(line -> Turn.parse(line.getFirst(), line.getLast()))
                        .toList());
    }

    /** Itself without one turn, or without one edit of a turn, the last first; then on a simpler network. */
    List<History> shorter() {
        List<History> all = new ArrayList<>();
        for (int i = turns.size() - 1; i >= 0; i--) {
            all.add(new History(consortium, without(turns, i)));
            Turn turn = turns.get(i);
            for (int act = 0; turn.acts().size() > 1 && act < turn.acts().size(); act++) {
                List<Turn> others = new ArrayList<>(turns);
                others.set(i, new Turn(turn.peer(), turn.deed(), without(turn.acts(), act)));
                all.add(new History(consortium, others));
            }
        }
        for (Consortium simpler : consortium.simpler()) {
            if (turns.stream().allMatch(turn -> simpler.shapes().containsKey(turn.peer()))) {
                all.add(new History(simpler, turns));
            }
        }
        return all;
    }

    private static <T> List<T> without(List<T> some, int place) {
        List<T> rest = new ArrayList<>(some);
        rest.remove(place);
        return rest;
    }

    @Override
    public String toString() {
        return consortium + "\n\n" + turns.stream().map(turn -> turn + "\n").collect(Collectors.joining());
    }
}
