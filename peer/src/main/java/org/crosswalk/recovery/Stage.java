package org.crosswalk.recovery;

/** How far a peer's recovery has come. Stored and sent by position. */
enum Stage {
    READY,
    /** It takes in its log and all that its neighbours give it, and sends nothing. */
    GATHERING,
    /** It gives each neighbour an inventory of all that follows from them. */
    SENDING,
    /** Its neighbours end what it has not given again, and it shows its rows. */
    SWEEPING;

    @SuppressWarnings("EnumOrdinal")
    int code() {
        return ordinal();
    }

    static Stage of(long position) {
        return values()[Math.toIntExact(position)];
    }
}
