package org.crosswalk.lab.simulation.check;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A promise is broken. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final String checker;

    /** The class of the object that has found it names the promise. */
    public Violation(Object checker, String message) {
        super(message);
        this.checker = checker.getClass().getSimpleName();
    }

    /** For a checker of several properties, so that failures are grouped and shrunk by each. */
    Violation(Object checker, String property, String message) {
        super(message);
        this.checker = checker.getClass().getSimpleName() + "." + property;
    }

    static void throwIf(Object checker, Optional<String> objection) {
        if (objection.isPresent()) {
            throw new Violation(checker, objection.get());
        }
    }

    /** The lines of this project in which any failure was thrown, the innermost first. A cluster wraps what an engine throws. */
    public static Stream<String> frames(Throwable failure) {
        return Arrays.stream(
                        Objects.requireNonNullElse(failure.getCause(), failure).getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("org.crosswalk."))
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber());
    }

    public String checker() {
        return checker;
    }
}
