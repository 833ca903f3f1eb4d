package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.value.Tau;

/** The rows of other peers that have yet to hear of a change which their mappings test. What later waves bring from those rows may be taken back. */
final class Doubts {
    private final Plan plan;
    private final Constants constants;
    /** By table and tag of the key: the stuck waves, each with its link. */
    private final Map<Long, TreeMap<Tau, Long>> byRow = new HashMap<>();

    private final Map<Tau, Set<Long>> rowsOfWave = new HashMap<>();
    private final Map<Tau, Set<Tau>> waiters = new HashMap<>();

    Doubts(Plan plan, Constants constants) {
        this.plan = plan;
        this.constants = constants;
    }

    private static long row(int table, int tag) {
        return (long) table << 32 | Integer.toUnsignedLong(tag);
    }

    /** Takes what is now stuck of a wave, and gives the waves that are to be judged again. */
    void noticed(Tau wave, List<Notice> notices, Consumer<Tau> again) {
        for (long row : Objects.requireNonNullElse(rowsOfWave.remove(wave), Set.<Long>of())) {
            byRow.computeIfPresent(row, (_, waves) -> waves.remove(wave) != null && waves.isEmpty() ? null : waves);
        }
        for (Notice notice : notices) {
            long row = row(constants.reach().tableOf(notice.head()), notice.tested());
            byRow.computeIfAbsent(row, _ -> new TreeMap<>()).put(wave, Notice.link(notice.from(), notice.to()));
            rowsOfWave.computeIfAbsent(wave, _ -> new HashSet<>()).add(row);
        }
        Objects.requireNonNullElse(waiters.remove(wave), Set.<Tau>of()).forEach(again::accept);
    }

    /** Adds the doubted rows that a change has come through. */
    void note(Change change, Set<Long> doubted) {
        if (byRow.isEmpty() || change.count < 0 || change.kind == State.END) {
            return;
        }
        int tag = NoticeWriter.tagOfKey(plan, change);
        List<Cell> cells = new ArrayList<>(Arrays.asList(change.body.cells()));
        cells.add(change.body.exists() ? change.body.support() : null);
        cells.stream()
                .filter(Objects::nonNull)
                .flatMapToInt(cell -> cell.route().tables())
                .mapToLong(table -> row(table, tag))
                .filter(byRow::containsKey)
                .forEach(doubted::add);
    }

    /** The link on which an earlier wave's change of this row is stuck, or -1. */
    long absent(Tau wave, long row) {
        if (!(byRow.get(row) instanceof TreeMap<Tau, Long> waves)
                || waves.firstKey().isAtLeast(wave)) {
            return -1;
        }
        waiters.computeIfAbsent(waves.firstKey(), _ -> new TreeSet<>()).add(wave);
        return waves.firstEntry().getValue();
    }
}
