package org.crosswalk.engine;

import java.util.LinkedHashMap;
import org.crosswalk.value.Tau;

/**
 * How often a chain of a wave's rewrites has made this peer rewrite. A long path counts once, and a cycle each time round.
 * It only says when work is done, so it is not stored, and old waves are forgotten.
 */
final class Laps {
    private static final int WAVES = 1024;

    private final LinkedHashMap<Tau, Integer> byWave = new LinkedHashMap<>();

    int of(Tau wave) {
        return byWave.getOrDefault(wave, 0);
    }

    void note(Tau wave) {
        byWave.merge(wave, 1, Integer::sum);
        if (byWave.size() > WAVES) {
            byWave.pollFirstEntry();
        }
    }
}
