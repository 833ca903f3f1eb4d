package org.crosswalk.core.admission.waiting;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * The rows of other peers that have yet to hear of a change which their mappings test. What later waves bring from those
 * rows may be taken back, so such waves wait too. A row is known by its table and the tag of its key.
 */
final class StaleRows {
    private final Plan plan;
    private final Constants constants;
    /** By row: the stuck waves that change it. */
    private final Map<Long, TreeMap<Tau, Absence>> byRow = new HashMap<>();

    private final Map<Tau, Set<Long>> rowsOfWave = new HashMap<>();
    private final Map<Tau, Set<Tau>> waiters = new HashMap<>();

    StaleRows(Plan plan, Constants constants) {
        this.plan = plan;
        this.constants = constants;
    }

    private static long row(int table, int tag) {
        return (long) table << 32 | Integer.toUnsignedLong(tag);
    }

    /** Takes what is now stuck of a wave, and returns the waves that are to be judged again. */
    Set<Tau> noticed(Tau wave, List<Notice> notices) {
        for (long row : Objects.requireNonNullElse(rowsOfWave.remove(wave), Set.<Long>of())) {
            byRow.computeIfPresent(row, (_, waves) -> waves.remove(wave) != null && waves.isEmpty() ? null : waves);
        }
        for (Notice notice : notices) {
            if (notice.isTested() && notice.to() != plan.self) {
                long row = row(constants.reach().tableOf(notice.head()), notice.key());
                byRow.computeIfAbsent(row, _ -> new TreeMap<>()).put(wave, Absence.of(notice));
                rowsOfWave.computeIfAbsent(wave, _ -> new HashSet<>()).add(row);
            }
        }
        return Objects.requireNonNullElse(waiters.remove(wave), Set.of());
    }

    /** Adds the stale rows that a change has come through. */
    void addPassed(Change change, Set<Long> passed) {
        if (byRow.isEmpty() || change.count < 0 || change.kind == State.END) {
            return;
        }
        int tag = NoticeWriter.tagOfKey(plan, change);
        Stream.concat(
                        Arrays.stream(change.body.cells()),
                        Stream.of(change.body.exists() ? change.body.support() : null))
                .filter(Objects::nonNull)
                .flatMapToInt(cell -> cell.route().tables())
                .mapToLong(table -> row(table, tag))
                .filter(byRow::containsKey)
                .forEach(passed::add);
    }

    /** Where an earlier wave's change of a row that this one came through is stuck, or null. */
    @Nullable
    Absence absence(OpenWave wave) {
        for (PendingWrite write : wave.writes) {
            for (long row : write.staleRows()) {
                if (byRow.get(row) instanceof TreeMap<Tau, Absence> stuck
                        && stuck.firstKey().isBefore(wave.stamp)) {
                    waiters.computeIfAbsent(stuck.firstKey(), _ -> new TreeSet<>())
                            .add(wave.stamp);
                    return stuck.firstEntry().getValue();
                }
            }
        }
        return null;
    }
}
