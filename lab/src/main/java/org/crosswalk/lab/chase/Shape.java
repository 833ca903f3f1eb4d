package org.crosswalk.lab.chase;

import picocli.CommandLine.Option;

/** What kind of case is drawn. */
final class Shape {
    @Option(
            names = "--targets",
            paramLabel = "N",
            description = "The number of target peers (default: ${DEFAULT-VALUE}).")
    int targets = 1;

    @Option(names = "--invent", description = "Heads may invent values, as long as the rules are weakly acyclic.")
    boolean invents;

    @Option(names = "--keys", description = "Primary keys may be egds.")
    boolean hasKeys;

    @Option(names = "--uniques", description = "UNIQUE rules may be egds.")
    boolean hasUniques;
}
