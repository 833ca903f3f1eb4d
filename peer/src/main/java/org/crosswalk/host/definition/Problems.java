package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the problems of a folder. Each instance notes them for one file, and all share one list. */
final class Problems {
    /** A file of noise would otherwise fill the heap with complaints. */
    static final int MAX_PROBLEMS = 10_000;

    /** A part of a dump that is left out if it has a mistake. */
    private record Dispensable(int line, String what) {}

    private final List<Problem> all;
    private final List<Problem> omissions;
    private final String file;
    private final @Nullable Dispensable part;

    Problems() {
        this(new ArrayList<>(), new ArrayList<>(), ".", null);
    }

    private Problems(List<Problem> all, List<Problem> omissions, String file, @Nullable Dispensable part) {
        this.all = all;
        this.omissions = omissions;
        this.file = file;
        this.part = part;
    }

    Problems in(String otherFile) {
        return new Problems(all, omissions, otherFile, null);
    }

    /** These take a mistake for the reason why something is left out, and not for an error. */
    Problems leavingOut(int line, String what) {
        return new Problems(all, omissions, file, new Dispensable(line, what));
    }

    /** Notes something that the file says, and a peer does not keep. */
    void omit(int line, String what) {
        omissions.add(new Problem(file, line, what, null));
    }

    List<Problem> omissions() {
        return sorted(omissions);
    }

    String place(int line) {
        return file + ":" + line;
    }

    int count() {
        return all.size();
    }

    void add(Mistake mistake) {
        if (part != null) {
            // A syntax error is in the spelling that was made of the part, which its author has never seen.
            String reason = mistake.in(file).cause().replaceFirst("(?s)^syntax error.*", "a peer cannot compute it");
            omit(part.line(), part.what() + ": " + reason);
            return;
        }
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
            throw new DefinitionException(sorted(all));
        }
    }

    private static List<Problem> sorted(List<Problem> problems) {
        return problems.stream()
                .distinct()
                .sorted(Comparator.comparing(Problem::file).thenComparingInt(Problem::line))
                .toList();
    }
}
