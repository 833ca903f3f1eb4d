package org.crosswalk.core.store;

/** The key spaces of a peer's store. A key's first byte is its space's code, which never changes. */
public enum Space {
    /** name: a single number. */
    COUNTER('c'),
    /** clock: an own transaction. */
    LOG('l'),
    /** a client's id for a transaction: its stamp, and the rest of its memo. */
    REQUEST('q'),
    /** clock: an own transaction repeats an earlier one's request; both in words. */
    REPEAT('Q'),
    /** number: this peer has made ids in that block of its range. */
    ID_BLOCK('B'),
    /** row id: its derivations, ends, passes and visible values. */
    ROW('r'),
    /** row id, number: a finished part of that row's history. */
    ARCHIVE('z'),
    /** mapping: the chase was stopped there. */
    STOPPED('x'),
    /** kind, tag: a subject that a scout has come for. */
    SIGHTING('G'),
    /** kind, then a tag, or an origin and a number: which origins have made entries about which subjects. */
    AUTHOR('A'),
    /** clock: the messages of an own transaction that has not been launched. */
    LAUNCH('a'),
    /** transaction, their hash: rows whose history names it. */
    TOUCHED('t'),
    /** table, rule, values: the key of the visible row that has them. */
    UNIQUE('u'),
    /** dispute: its transactions and what it was judged on. */
    DISPUTE('j'),
    /** fact, dispute: the dispute was judged on this fact. */
    WATCH('v'),
    /** transaction: why it is held. */
    HOLD('h'),
    /** table, key: two origins have inserted different rows under it; the row in words. */
    COLLISION('L'),
    /** table, key: an own edit has stayed there while its row got another key; the row in words. */
    ORPHAN('O'),
    /** number: a step of the visible tables. */
    STEP('s'),
    /** step, kind, a transaction or a place: some of a step that is too large for one record. */
    STEP_PART('P'),
    /** origin, position: a piece of its encrypted log. */
    DEPOSIT('n'),
    /** transaction, keeper: through which peers a deposit came to this peer, or to a neighbour; none while it is owed. */
    ROUTE('U'),
    /** neighbour, number: a transaction whose deposit is owed to it. */
    OWED_DEPOSIT('V'),
    /** origin: how its log ended at its latest recovery. */
    LOG_END('N'),
    /** transaction: a neighbour has sent a cut of it. */
    CUT('K'),
    /** transaction, peer: that one had shown it in spite of the board. */
    SHOWING('S'),
    /** The definition that the store was built with. */
    DEFINITION('D'),
    /** value, table, column, row id: the row has had this value. */
    INDEX('i'),
    /** table, column, group: since when this peer has stated a value for that group. */
    RUN('T'),
    /** neighbour, origin, number: a message that is not yet acknowledged. */
    OUTBOX('o'),
    /** laptop, number: the stable marks when that was the last message. */
    EARLIER_MARKS('M'),
    /** transaction, the notice's identity: a claim or a reliance. */
    BOARD('b'),
    /** neighbour, clock: the claims to publish for a transaction of that neighbour, should it vanish. */
    WILL('W'),
    /** number: the seals and marks that a turn has changed. */
    PROGRESS('e'),
    /** transaction, number: rows that have hidden items which need it. */
    PENDING('p'),
    /** number: a changed row whose matches are not all fired. */
    FAN_OUT('f'),
    /** transaction: it waits for a peer. */
    WAITING('w'),
    /** kind, an earlier key: what an upgrade has set aside. */
    UPGRADE('Y'),
    /** job, transaction, table, row id: a row that a long job has yet to deal with. */
    CURSOR('R');

    private final char code;

    Space(char code) {
        this.code = code;
    }

    public Encoder key() {
        return new Encoder().octet(code);
    }
}
