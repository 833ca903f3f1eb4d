package org.crosswalk.lab.week;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Sums up the long turns that the peers on this machine have logged during a run. */
final class LongTurns {
    private static final Pattern LINE =
            Pattern.compile("(\\S+) .*: a long turn of (\\d+) ms: (.*?)(?:; seen in (.*))?");
    private static final Pattern FIGURE = Pattern.compile("(\\w[^,;]*) (\\d+)");
    private static final int LISTED = 4;

    private record Turn(String peer, long second, int ms, String causes) {}

    private final Instant start = Instant.now();
    private final List<Turn> turns = new ArrayList<>();
    private final Map<String, Long> causesMs = new LinkedHashMap<>();
    private final Multiset<String> places = HashMultiset.create();
    private final Multiset<String> peersMs = HashMultiset.create();

    void report(Site site, Consortium consortium, Report report) throws IOException {
        for (Campus campus : consortium.campuses()) {
            try (Stream<String> lines = site.log(campus)) {
                lines.map(LINE::matcher).filter(Matcher::matches).forEach(line -> add(campus.name(), line));
            }
        }
        report.figure(
                "long turns",
                "%s at %d peers, %s of them over a second"
                        .formatted(
                                Report.count(turns.size()),
                                peersMs.elementSet().size(),
                                Report.count(turns.stream()
                                        .filter(turn -> turn.ms() > 1000)
                                        .count())));
        if (turns.isEmpty()) {
            return;
        }
        report.figure(
                "  their seconds",
                causesMs.entrySet().stream()
                        .map(cause -> cause.getKey() + " " + Math.round(cause.getValue() / 1000.0))
                        .collect(joining(", ")));
        report.figure("  most at", shares(peersMs));
        report.figure("  most seen in", shares(places));
        turns.stream()
                .sorted(Comparator.comparingInt(Turn::ms).reversed())
                .limit(LISTED - 1)
                .forEach(turn -> report.figure(
                        "  %s, second %d, %d ms".formatted(turn.peer(), turn.second(), turn.ms()), turn.causes()));
    }

    private void add(String peer, Matcher line) {
        Instant end = Instant.parse(line.group(1));
        if (end.isBefore(start)) {
            return;
        }
        int ms = Integer.parseInt(line.group(2));
        String seen = line.group(4) == null ? "" : line.group(4);
        String causes =
                line.group(3) + "; " + Splitter.on(", ").splitToList(seen).getFirst();
        turns.add(new Turn(peer, Duration.between(start, end).toSeconds(), ms, causes));
        peersMs.add(peer, ms);
        FIGURE.matcher(line.group(3))
                .results()
                .forEach(cause -> causesMs.merge(cause.group(1), Long.parseLong(cause.group(2)), Long::sum));
        FIGURE.matcher(seen).results().forEach(place -> places.add(place.group(1), Integer.parseInt(place.group(2))));
    }

    private static String shares(Multiset<String> all) {
        return Multisets.copyHighestCountFirst(all).entrySet().stream()
                .limit(LISTED)
                .map(entry -> entry.getElement() + " " + 100L * entry.getCount() / all.size() + "%")
                .collect(joining(", "));
    }
}
