package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Gives the systems their runs in turn, each on fresh servers, and prints the figures. */
final class Contest {
    record Figure(String name, double value) {}

    interface Entrant {
        List<Figure> run(Yard yard) throws IOException, InterruptedException;
    }

    private Contest() {}

    static void hold(Map<String, Entrant> entrants, int runs, PrintWriter out)
            throws IOException, InterruptedException {
        Map<String, List<Double>> results = new LinkedHashMap<>();
        for (int run = 1; run <= runs; run++) {
            for (Map.Entry<String, Entrant> entrant : entrants.entrySet()) {
                StringJoiner line = new StringJoiner("; ", entrant.getKey() + ", every row right: ", "");
                try (Yard yard = new Yard()) {
                    for (Figure figure : entrant.getValue().run(yard)) {
                        line.add(figure.name() + " " + number(figure.value()));
                        results.computeIfAbsent(entrant.getKey() + ": " + figure.name(), _ -> new ArrayList<>())
                                .add(figure.value());
                    }
                }
                out.println(line);
            }
        }
        if (runs > 1) {
            out.println("\nMedians, with ranges:");
            results.forEach((name, values) -> out.printf("  %-56s %s%n", name, summary(values)));
        }
    }

    private static String summary(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        double median = (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
        return "%s (%s to %s)".formatted(number(median), number(sorted.getFirst()), number(sorted.getLast()));
    }

    private static String number(double value) {
        return String.format(Locale.ROOT, value < 100 ? "%.1f" : "%,.0f", value);
    }
}
