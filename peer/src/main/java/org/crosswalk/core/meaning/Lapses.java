package org.crosswalk.core.meaning;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.program.Target;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a correction at home when the match that took it there has ended, although its driver is still there. The speaker remembers when
 * that was, and goes on sending the corrections of that moment, as a ghost does. So they can still be undone.
 */
final class Lapses {
    /** A cell of a row at home. */
    private record Place(int table, Address row, int column) {}

    private final Speaker speaker;

    /** The cells that it had sent a correction to, and that no match has led to so far. */
    private final Set<Place> unreached = new HashSet<>(0);

    /** While it recalls a moment: those that were unreached before. */
    private @Nullable Set<Place> sought;

    private Stamps needed = Stamps.NONE;

    Lapses(Speaker speaker, List<Given> said) {
        this.speaker = speaker;
        for (Given given : said) {
            for (int c = 0; given.isReturn() && c < given.claim().cells().length; c++) {
                if (given.claim().cell(c) instanceof Cell cell && cell.isCorrection()) {
                    Address row = new Address(given.row(), given.claim().birth());
                    unreached.add(new Place(speaker.plan.wiring.tableOf(given.head()), row, c));
                }
            }
        }
    }

    /** Notes that a match leads to this cell, and says whether it may speak there. */
    boolean reach(Target target, Address row, int column) {
        if (!unreached.isEmpty()) {
            unreached.remove(new Place(target.table, row, column));
        }
        return sought == null || sought.contains(new Place(target.table, row, column));
    }

    boolean isRecalling() {
        return sought != null;
    }

    /** To be called once all present matches have spoken. {@code known} are the moments that it has needed until now. */
    void recall(Stamps known) {
        Stamps moments = unreached.isEmpty() ? Stamps.NONE : known.with(Stamps.of(speaker.txn));
        for (int i = moments.size() - 1; i >= 0 && !unreached.isEmpty(); i--) {
            int before = unreached.size();
            sought = Set.copyOf(unreached);
            new Ghosts(speaker).speakAsBefore(moments.get(i));
            sought = null;
            needed = unreached.size() < before ? needed.with(Stamps.of(moments.get(i))) : needed;
        }
    }

    /** The transactions that ended the matches which it has recalled. */
    Stamps needed() {
        return needed;
    }
}
