package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a dump may have hundreds of, and is left out for one reason, told in a line for each sort. */
final class LeftOutCounts {
    private static final int MAX_NAMED = 5;

    private record Sort(int firstLine, List<String> names) {}

    private final Map<String, Sort> sorts = new LinkedHashMap<>();

    /** The name may be empty. */
    void add(String sort, int line, String name) {
        sorts.computeIfAbsent(sort, _ -> new Sort(line, new ArrayList<>()))
                .names()
                .add(name);
    }

    void report(Problems problems) {
        sorts.forEach((sort, found) -> {
            List<String> names = found.names().stream()
                    .filter(name -> !name.isEmpty())
                    .distinct()
                    .toList();
            String some = String.join(", ", names.subList(0, Math.min(MAX_NAMED, names.size())));
            String more = names.size() > MAX_NAMED ? ", ..." : "";
            problems.omit(
                    found.firstLine(),
                    sort + " (" + found.names().size() + ")" + (some.isEmpty() ? "" : ": " + some + more));
        });
    }
}
