package org.crosswalk.core.admission.waiting;

/**
 * Where a wave stands at this peer, from the first word of it until it has had its turn. It begins as {@link #UNDECIDED}.
 *
 * <pre>
 * UNDECIDED  -> OVERDUE     its seal has not come in time
 *            -> INCOMPLETE  it is sealed, but a part that may come here is stuck
 *            -> COMPLETE    it is sealed, and nothing of it is missed here
 * OVERDUE    -> UNDECIDED   its seal, or more of it, has come
 * INCOMPLETE -> UNDECIDED   its notices have changed, or more of it has come
 * COMPLETE   -> UNDECIDED   its notices have changed, or it has met a removal
 *            -> BEHIND      it needs a wave that is parked
 *            -> ADMITTED    all that it needs is admitted with it, or was before
 * BEHIND     -> COMPLETE    that wave is no longer parked, or more of this one has come
 * </pre>
 *
 * A wave is listed as held from when it is first parked until it is admitted. After that, only a constraint can hold it.
 */
enum WaveState {
    UNDECIDED,
    OVERDUE,
    INCOMPLETE,
    COMPLETE,
    BEHIND,
    ADMITTED;

    boolean mayBecome(WaveState next) {
        return switch (this) {
            case UNDECIDED -> next == OVERDUE || next == INCOMPLETE || next == COMPLETE;
            case OVERDUE, INCOMPLETE -> next == UNDECIDED;
            case COMPLETE -> next == UNDECIDED || next == BEHIND || next == ADMITTED;
            case BEHIND -> next == COMPLETE;
            case ADMITTED -> false;
        };
    }

    boolean isParked() {
        return this == OVERDUE || this == INCOMPLETE || this == BEHIND;
    }
}
