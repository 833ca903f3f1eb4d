package org.crosswalk.lab.simulation.script;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** The features that a seed may draw, and those that every case has. */
public record Menu(Set<Feature> allowed, Set<Feature> required) {
    public static Menu without(Feature... features) {
        Set<Feature> allowed = EnumSet.allOf(Feature.class);
        Arrays.stream(features).forEach(allowed::remove);
        return new Menu(allowed, Set.of());
    }

    /** The same without the {@linkplain Feature#STAGED staged} features. */
    public Menu unstaged() {
        return new Menu(Sets.difference(allowed, Feature.STAGED), required);
    }
}
