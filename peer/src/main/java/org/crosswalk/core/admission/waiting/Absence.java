package org.crosswalk.core.admission.waiting;

import java.util.List;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * What a wave waits for: that one peer hears from another. With the same peer twice, it is that peer's seal.
 *
 * @param isInRepair the addressee has the change, and what follows from it is part of that peer's repair
 * @param isOfRow the wave waits only with the insert of a row that it updates
 */
record Absence(int from, int to, boolean isInRepair, boolean isOfRow) {
    static Absence ofSeal(Tau wave) {
        return new Absence(wave.origin(), wave.origin(), false, false);
    }

    static Absence of(Notice notice) {
        return new Absence(notice.from(), notice.to(), notice.isPutOff(), false);
    }

    /** A campus that has lost its disk cannot say where its laptop's transaction is stuck. That waits for what the campus's repair does. */
    static Absence of(Notice notice, Tau wave) {
        return !wave.isRepair() && !notice.isPutOff() && isVague(notice)
                ? new Absence(notice.from(), notice.from(), true, false)
                : of(notice);
    }

    private static boolean isVague(Notice notice) {
        return notice.birth().isNone()
                && notice.key() == 0
                && notice.effects().equals(List.of(new Notice.Effect(Notice.Effect.ANYTHING, Route.EMPTY)));
    }

    /** For a wave that needs the one which has this absence. */
    Absence inherited(boolean isOfRow) {
        return new Absence(from, to, isInRepair, isOfRow);
    }

    String describe(Plan plan) {
        String addressee = to == plan.self || to == from ? "" : plan.peerName(to) + " to hear from ";
        return "it waits for " + addressee + plan.peerName(from);
    }

    Encoder write(Encoder out) {
        return out.number(from).number(to).flag(isInRepair).flag(isOfRow);
    }

    static Absence read(Decoder in) {
        return new Absence(in.integer(), in.integer(), in.flag(), in.flag());
    }
}
