package org.crosswalk.recovery;

/** How far a peer's recovery has come. Stored and sent by position. */
enum Stage {
    READY,
    /** It replays its log and takes in what its neighbours send again. It sends nothing, except to others that gather. */
    GATHERING,
    /** It has all its inputs, and takes back those that are echoes of what it had sent. */
    SIFTING,
    /** It sends its neighbours all that follows from them. */
    RESENDING,
    /** Its neighbours take back what it had sent before it started over. */
    RETRACTING;

    @SuppressWarnings("EnumOrdinal")
    int code() {
        return ordinal();
    }

    static Stage of(long position) {
        return values()[Math.toIntExact(position)];
    }
}
