package org.crosswalk.core.engine;

import java.util.LinkedHashMap;
import org.crosswalk.model.value.Tau;

/** Round a recursion, new supports follow ended ones after so long without another end. If one comes all the same, that was too short. */
final class Lulls {
    private static final long FIRST_MS = 250;
    private static final long LONGEST_MS = 4_000;
    private static final int WAVES = 256;

    private static final class Lull {
        long ms = FIRST_MS;
        boolean hasResumed;
    }

    private final LinkedHashMap<Tau, Lull> byWave = new LinkedHashMap<>();

    long lullMs(Tau wave, boolean resumes) {
        Lull lull = byWave.computeIfAbsent(wave, _ -> new Lull());
        if (byWave.size() > WAVES) {
            byWave.pollFirstEntry();
        }
        lull.ms = lull.hasResumed && !resumes ? Math.min(LONGEST_MS, 2 * lull.ms) : lull.ms;
        lull.hasResumed = resumes;
        return lull.ms;
    }
}
