package org.crosswalk.definition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the problems of a folder. Each instance notes them for one file, and all share one list. */
final class Problems {
    /** A file of noise would otherwise fill the heap with complaints. */
    static final int MAX_PROBLEMS = 10_000;

    private final List<Problem> all;
    private final String file;

    Problems() {
        this(new ArrayList<>(), ".");
    }

    private Problems(List<Problem> all, String file) {
        this.all = all;
        this.file = file;
    }

    Problems in(String otherFile) {
        return new Problems(all, otherFile);
    }

    String place(int line) {
        return file + ":" + line;
    }

    int count() {
        return all.size();
    }

    void add(Mistake mistake) {
        all.add(mistake.in(file));
        if (all.size() == MAX_PROBLEMS) {
            all.add(new Mistake(1, "reading stopped in this file, at the limit of " + MAX_PROBLEMS + " errors")
                    .in(file));
            throwIfAny();
        }
    }

    /** Whether the step ran to its end. */
    boolean attempt(Runnable step) {
        try {
            step.run();
            return true;
        } catch (Mistake mistake) {
            add(mistake);
            return false;
        }
    }

    void throwIfAny() {
        if (!all.isEmpty()) {
            throw new DefinitionException(all.stream()
                    .distinct()
                    .sorted(Comparator.comparing(Problem::file).thenComparingInt(Problem::line))
                    .toList());
        }
    }
}
