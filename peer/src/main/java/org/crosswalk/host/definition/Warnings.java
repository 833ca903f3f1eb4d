package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Expression;

/** What is valid in a network, but probably not meant. */
public final class Warnings {
    /** Shorter variables are all near misses of each other. */
    private static final int MIN_SUSPECT_LENGTH = 4;

    private Warnings() {}

    public static List<String> of(Network network) {
        List<String> warnings = new ArrayList<>();
        for (Mapping mapping : network.mappings()) {
            if (!mapping.source().equals(mapping.target())
                    && network.peer(mapping.source()).link() == null
                    && network.peer(mapping.target()).link() == null) {
                warnings.add("mapping " + mapping.name() + " can carry nothing: neither " + mapping.source() + " nor "
                        + mapping.target() + " has a link address, so neither can dial the other");
            }
            misspeltVariables(mapping, warnings);
        }
        return warnings;
    }

    /** A slip in a head's variable is no error: it quietly makes a placeholder. */
    private static void misspeltVariables(Mapping mapping, List<String> warnings) {
        List<String> body = names(mapping, values(mapping.body()));
        List<String> head = names(mapping, values(mapping.head()));
        List<String> tested = names(mapping, mapping.conditions().stream());
        List<String> unused = body.stream()
                .filter(name -> Collections.frequency(body, name) == 1)
                .filter(name -> !head.contains(name) && !tested.contains(name))
                .toList();
        head.stream()
                .distinct()
                .filter(name -> name.length() >= MIN_SUSPECT_LENGTH && !body.contains(name))
                .forEach(name -> {
                    String meant = Mistake.nearest(name, unused);
                    if (meant != null) {
                        warnings.add("mapping " + mapping.name() + " invents a placeholder for " + name
                                + ", and never uses " + meant + "; did you mean " + meant + "?");
                    }
                });
    }

    private static Stream<Expression> values(List<Mapping.Atom> atoms) {
        return atoms.stream().flatMap(atom -> atom.terms().stream()).map(Mapping.Term::value);
    }

    private static List<String> names(Mapping mapping, Stream<Expression> expressions) {
        return expressions
                .flatMap(expression -> expression.slots().stream())
                .map(mapping.variables()::get)
                .toList();
    }
}
