package org.crosswalk.lab.simulation.script;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The chance behind one case, and the features that the case may use. */
public final class Dice {
    private static final int LONG_CASE_EVERY = 16;
    private static final int CAMPUSES_EVERY = 8;
    private static final int FULL_DISK_EVERY = 8;

    private final SplittableRandom random;
    private final Set<Feature> features;

    public Dice(long seed, Set<Feature> features) {
        random = new SplittableRandom(seed);
        this.features = features;
    }

    /** Keeps a random share of the allowed features, since a bug is found sooner, and smaller, among few. */
    static Dice swarm(long seed, Menu menu) {
        Dice dice = new Dice(seed, EnumSet.noneOf(Feature.class));
        int percent = dice.among(15, 30, 50, 80);
        Arrays.stream(Feature.values())
                .filter(feature -> !Feature.STAGED.contains(feature))
                .filter(feature -> switch (feature) {
                    case HOT_ROWS -> seed % LONG_CASE_EVERY == 13;
                    case CAMPUSES -> seed % CAMPUSES_EVERY == 7;
                    case FULL_DISKS -> seed % FULL_DISK_EVERY == 1;
                    case UNDOS, REDEFINITIONS, EXPRESSIONS, FAILING_CONDITIONS, SEVERAL_DISKS -> false;
                    default -> dice.chance(percent);
                })
                .filter(menu.allowed()::contains)
                .forEach(dice.features::add);
        // Chance of their own leaves a case without them as it is, whether or not they are allowed.
        Dice apart = new Dice(new SplittableRandom(seed).split().nextLong(), Set.of());
        int stagedPercent = apart.among(0, 0, 20, 50);
        Feature.STAGED.stream()
                .filter(_ -> apart.chance(stagedPercent))
                .filter(menu.allowed()::contains)
                .forEach(dice.features::add);
        dice.features.addAll(menu.required());
        List.copyOf(dice.features).stream()
                .flatMap(feature -> feature.helpers().stream())
                .filter(menu.allowed()::contains)
                .forEach(dice.features::add);
        return dice;
    }

    Set<Feature> features() {
        return features;
    }

    boolean has(Feature feature) {
        return features.contains(feature);
    }

    boolean uses(Feature feature, int percent) {
        return has(feature) && chance(percent);
    }

    boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }

    /** Both ends are included. */
    int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    long seed() {
        return random.nextLong();
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @SafeVarargs
    final <T> T among(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
