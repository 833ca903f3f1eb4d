package org.crosswalk.core.deposits;

import java.util.BitSet;
import java.util.List;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.model.value.Tau;

/**
 * Finds a neighbour that has gone back to an old state together with this peer, as on one machine's snapshot. Only a peer beyond them
 * knows better. So a recovery shows each neighbour the last seal of its own that the others have had, before it takes anything back.
 */
public final class SealChecks {
    private final Meta meta;
    private final OwnLog log;
    private final List<? extends Neighbour> neighbours;

    // By neighbour, and of one connection.
    private final BitSet asked = new BitSet();
    private final BitSet owed = new BitSet();

    /** One that finds itself to be old hangs up, and answers on its next connection. */
    private final BitSet awaited = new BitSet();

    private boolean isOldCopy;

    SealChecks(Meta meta, OwnLog log, List<? extends Neighbour> neighbours) {
        this.meta = meta;
        this.log = log;
        this.neighbours = neighbours;
    }

    /** Returns whether the neighbour has answered, or has left before it could be asked. One that lacks the seal first asks for its log. */
    public boolean check(Neighbour neighbour, Tau seal) {
        if (neighbour.isGreeted() && neighbour.isAwaited() && seal.isSome() && !asked.get(neighbour.index())) {
            asked.set(neighbour.index());
            awaited.set(neighbour.index());
            DepositSection.CHECK_SEAL.sayTo(neighbour).tau(seal);
        }
        return !awaits(neighbour);
    }

    public boolean awaits(Neighbour neighbour) {
        return awaited.get(neighbour.index());
    }

    void readCheck(Neighbour asker, Tau seal) {
        isOldCopy |= !meta.isRecovering && log.lacks(seal);
        owed.set(asker.index());
    }

    void readAnswer(Neighbour neighbour) {
        awaited.clear(neighbour.index());
    }

    void send() {
        for (int i = owed.nextSetBit(0); i >= 0; i = owed.nextSetBit(i + 1)) {
            DepositSection.SEAL_CHECKED.sayTo(neighbours.get(i));
        }
        owed.clear();
    }

    boolean isOldCopy() {
        return isOldCopy;
    }

    void disconnected(Neighbour neighbour) {
        asked.clear(neighbour.index());
        owed.clear(neighbour.index());
    }
}
