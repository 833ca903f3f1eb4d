package org.crosswalk.admission;

import java.util.*;
import java.util.function.Function;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;

/** Finds who last changed what readers see of a row, by looking at it as of earlier and earlier transactions. It serves one question. */
final class Blame {
    private record Moment(long tau, long writer, State state) {}

    private final Rows rows;
    private final Curtain curtain;
    private final View view;
    private final Map<Row, TreeMap<Long, Moment>> histories = new LinkedHashMap<>();

    Blame(Rows rows, Curtain curtain, View view) {
        this.rows = rows;
        this.curtain = curtain;
        this.view = view;
    }

    /** {@code gist} is what matters of the row's image, which may be null. Returns 0 if that has never been otherwise. */
    long lastChanger(Row row, Function<Claim, Object> gist) {
        long tau = Long.MAX_VALUE;
        Object now = gist.apply(view.image(row));
        imageAt(row, tau);
        while (true) {
            Moment last = lastMoment(tau);
            if (rows.reach(row, last == null ? 0 : Tau.txn(last.tau))) {
                imageAt(row, tau);
            } else if (last == null) {
                return 0;
            } else {
                tau = Math.min(last.tau, last.writer == Tau.txn(last.tau) ? last.writer : Tau.txn(last.tau) + 2 * Tau.ROUNDS_PER_HOP) - 1;
                if (!Objects.equals(now, gist.apply(imageAt(row, tau))) && !curtain.isHeld(last.writer)) {
                    return last.writer;
                }
            }
        }
    }

    private Claim imageAt(Row row, long tau) {
        return view.merge(row, entry -> view.place(entry, item -> at(item, tau) instanceof Moment moment ? moment.state.image(item.rel) : null));
    }

    private Moment lastMoment(long tau) {
        return List.copyOf(histories.keySet()).stream().map(item -> at(item, tau)).filter(Objects::nonNull)
                .max(Comparator.comparingLong(Moment::writer).thenComparingLong(Moment::tau)).orElse(null);
    }

    private Moment at(Row item, long tau) {
        Map.Entry<Long, Moment> found = histories.computeIfAbsent(item, this::history).floorEntry(tau);
        if (found == null && rows.reach(item, 0)) {
            histories.put(item, history(item));
            return at(item, tau);
        }
        return found == null ? null : found.getValue();
    }

    private TreeMap<Long, Moment> history(Row item) {
        rows.reach(item, curtain.hasHiddenMatches(item) ? 0 : Long.MAX_VALUE);
        TreeMap<Long, Moment> history = new TreeMap<>();
        State state = item.shownBase;
        for (Event event : curtain.history(item)) {
            history.put(event.tau, new Moment(event.tau, curtain.writerOf(item, event), state = curtain.shownAfter(state, item, event)));
        }
        return history;
    }
}
