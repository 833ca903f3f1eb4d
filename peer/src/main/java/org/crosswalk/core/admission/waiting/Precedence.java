package org.crosswalk.core.admission.waiting;

import com.google.common.collect.Collections2;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Which open waves must show no later than another. */
final class Precedence {
    /** A repair stands for all of its origin's transactions since {@code after}. They have no notices of their own. */
    private record Repair(Tau stamp, Tau after) {}

    private final WaveTable waves;
    private final Visibility visibility;
    private final Pages pages;
    /** By origin: its latest open repair. That completes what the origin had not sealed when it lost its disk. */
    private final Map<Integer, Repair> repairs = new HashMap<>();
    /** The open waves of the origins under {@code strict_order}. */
    private final TreeSet<Tau> strict =
            new TreeSet<>(Comparator.comparingInt(Tau::origin).thenComparing(Tau::compareTo));

    Precedence(WaveTable waves, Visibility visibility, Pages pages) {
        this.waves = waves;
        this.visibility = visibility;
        this.pages = pages;
    }

    void opened(OpenWave wave) {
        Tau stamp = wave.stamp;
        if (stamp.isRepair()) {
            Tau after = wave.hasShown
                    ? Tau.NEVER
                    : pages.isStuck(stamp) ? Notice.markOf(pages.notices(stamp)) : pages.mark(stamp.origin());
            repairs.merge(
                    stamp.origin(),
                    new Repair(stamp, after),
                    (one, other) -> new Repair(Tau.max(one.stamp, other.stamp), Tau.min(one.after, other.after)));
        }
        if (visibility.isStrict(stamp) && !wave.hasShown) {
            strict.add(stamp);
        }
    }

    void admitted(OpenWave wave) {
        if (wave.stamp.isRepair()) {
            repairs.computeIfPresent(
                    wave.stamp.origin(), (_, repair) -> repair.stamp.equals(wave.stamp) ? null : repair);
        }
        strict.remove(wave.stamp);
    }

    Collection<Tau> openRepairs() {
        return Collections2.transform(repairs.values(), Repair::stamp);
    }

    boolean isLeftToRepair(Tau stamp) {
        return !repairs.isEmpty()
                && repairs.get(stamp.origin()) instanceof Repair repair
                && repair.after.isBefore(stamp)
                && stamp.isBefore(repair.stamp);
    }

    @Nullable
    OpenWave repairOf(int origin) {
        return !repairs.isEmpty() && repairs.get(origin) instanceof Repair repair ? waves.get(repair.stamp) : null;
    }

    /** The first of the open waves that this one needs which passes the test, or null. */
    @Nullable
    OpenWave firstNeed(OpenWave wave, Predicate<OpenWave> test) {
        if (repairOf(wave.stamp.origin()) instanceof OpenWave repair
                && repair.stamp.isAfter(wave.stamp)
                && !wave.hadShown
                && test.test(repair)) {
            return repair;
        }
        if (strict.lower(wave.stamp) instanceof Tau before
                && before.origin() == wave.stamp.origin()
                && waves.get(before) instanceof OpenWave earlier
                && test.test(earlier)) {
            return earlier;
        }
        for (Tau insert : wave.stuckNeeds) {
            if (waves.get(insert) instanceof OpenWave other && !other.hasShown && test.test(other)) {
                return other;
            }
        }
        for (PendingWrite write : wave.writes) {
            for (Tau need : write.needs()) {
                if (waves.get(need) instanceof OpenWave other && test.test(other)) {
                    return other;
                }
            }
        }
        return null;
    }
}
