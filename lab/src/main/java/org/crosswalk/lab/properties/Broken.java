package org.crosswalk.lab.properties;

/** A property does not hold. */
final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String property;

    Broken(String property, String finding) {
        super(property + ": " + finding);
        this.property = property;
    }
}
