package org.crosswalk.lab.term;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What was done in a term, and when. Unlike a seed, it tells the same story whatever the peers' timing is. */
record Script(Registries registries, List<Line> lines) {
    /** {@code deed} is a {@link Work} with what its clerk has chosen, or a fault with its length and the other end of a cut. */
    record Line(long atMs, String peer, String deed, List<String> words) {
        boolean isFault() {
            return Stream.of(Mishaps.Fault.values())
                    .anyMatch(fault -> fault.name().equals(deed));
        }

        Line with(List<String> others) {
            return new Line(atMs, peer, deed, others);
        }

        @Override
        public String toString() {
            return "%d %s %s %s"
                    .formatted(atMs, peer, deed, String.join(" ", words))
                    .strip();
        }
    }

    static Script parse(List<String> text) {
        Map<String, Keys> campuses = new TreeMap<>();
        List<String> roads = new ArrayList<>();
        List<String> laptops = new ArrayList<>();
        List<Line> lines = new ArrayList<>();
        int commonCourses = 0;
        for (String line : text) {
            if (line.isBlank() || line.startsWith("#")) {
                continue;
            }
            List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(line);
            List<String> rest = words.subList(1, words.size());
            switch (words.getFirst()) {
                case "campuses" ->
                    rest.forEach(word -> campuses.put(word.substring(0, 1), Keys.valueOf(word.substring(2))));
                case "roads" -> roads.addAll(rest);
                case "laptops" -> laptops.addAll(rest);
                case "common-courses" -> commonCourses = Integer.parseInt(rest.getFirst());
                default ->
                    lines.add(new Line(
                            Long.parseLong(words.getFirst()), rest.get(0), rest.get(1), rest.subList(2, rest.size())));
            }
        }
        return new Script(new Registries(campuses, roads, laptops, commonCourses), lines);
    }

    Script with(List<Line> others) {
        return new Script(registries, others);
    }

    @Override
    public String toString() {
        return Stream.concat(
                        Stream.of(
                                registries.campuses().entrySet().stream()
                                        .map(String::valueOf)
                                        .collect(Collectors.joining(" ", "campuses ", "")),
                                "roads " + String.join(" ", registries.roads()),
                                "laptops " + String.join(" ", registries.laptops()),
                                "common-courses " + registries.commonCourses()),
                        lines.stream().map(Line::toString))
                .filter(line -> !line.equals("laptops ") && !line.equals("common-courses 0"))
                .collect(Collectors.joining("\n"));
    }
}
