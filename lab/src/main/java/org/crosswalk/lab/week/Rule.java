package org.crosswalk.lab.week;

import java.util.List;
import java.util.function.Predicate;

/** One mapping, and what the workload counts about it. */
record Rule(String name, List<String> body, List<String> head, boolean converts, Invents invents) {
    /** Counts only placeholders that a reader will see, not ids that are bound the moment they arrive. */
    enum Invents {
        NOTHING,
        VALUES,
        KEYS
    }

    String text() {
        return "mapping %s:\n     %s\n  -> %s.\n"
                .formatted(name, String.join(",\n     ", body), String.join(",\n     ", head));
    }

    static double share(List<Rule> rules, Predicate<Rule> test) {
        return rules.stream().filter(test).count() / (double) rules.size();
    }
}
