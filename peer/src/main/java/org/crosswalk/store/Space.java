package org.crosswalk.store;

/** The key spaces of a peer's store. A key's first byte is its space's code, which never changes. */
public enum Space {
    /** name: a single number. */
    COUNTER('c'),
    /** clock: an own transaction. */
    LOG('l'),
    /** a client's id for a transaction: its stamp, and the rest of its memo. */
    REQUEST('q'),
    /** number: this peer has made ids in that block of its range. */
    ID_BLOCK('B'),
    /** row id: its adverts, news, passes and visible values. */
    ROW('r'),
    /** row id, number: a finished part of that row's history. */
    ARCHIVE('z'),
    /** row id, token: the transaction in which it was closed, by news that has gone to the archive. */
    ARCHIVED_NEWS('Z'),
    /** table, column, value, key: the row has passed this value at some time. */
    JOIN_INDEX('i'),
    /** row id, staged row id: the staged row was resolved by reading that row. */
    READER('d'),
    /** mapping: the chase was stopped there. */
    STOPPED('x'),
    /** kind, tag: a subject that a scout has come for, or the origin of the rows that name a shared parent. */
    SIGHTING('G'),
    /** table, key without its subject: what own rows have said about that shared parent. */
    STATEMENT('T'),
    /** clock: the messages of an own transaction that has not been launched. */
    LAUNCH('a'),
    /** neighbour, sequence number: a message that is not yet acknowledged. */
    OUTBOX('o'),
    /** origin: the latest of its sealed transactions that has been judged here. */
    SEAL('e'),
    /** origin: how far its page of the board is written, and how many of its claims are open. */
    PAGE('P'),
    /** neighbour, origin: that origin's transactions have used the link. */
    FOLLOWED('F'),
    /** origin, position: a claim or a closing, in the order in which they became known here. */
    BOARD('b'),
    /** origin, sender, addressee, sequence number: where an open claim is on the board. */
    CLAIM('m'),
    /** origin, sender, addressee: the latest closing on that link, and where it is on the board. */
    CLOSING('g'),
    /** transaction, sender, addressee, sequence number: an open claim that may keep it from showing here. */
    OBSTACLE('k'),
    /** transaction, serial number: rows and edits that have arrived under it and are not yet shown. */
    PENDING('p'),
    /** serial number: a transaction that may be shown, and its rows, until admission has got to it. */
    DOCKET('E'),
    /** transaction: it is on the docket and has not been shown before; whether it has waited. */
    CLEARED('C'),
    /** transaction: whom it waits for. */
    WAITING('w'),
    /** transaction, a later one: that edits its rows, and waits with it. */
    SEQUEL('Q'),
    /** transaction: the rows on which it is parked. */
    PARKED('K'),
    /** row id, transaction: that transaction is parked until the row changes. */
    PARKED_ON('N'),
    /** repair, row id: the repair has yet to be opened in the row, where it changes nothing. */
    FORMALITY('U'),
    /** transaction, their hash: rows whose history names it. */
    TOUCHED('t'),
    /** table, rule, values: the key of the visible row that has them. */
    UNIQUE('u'),
    /** table, foreign key, values, key: a visible row that refers to them. */
    CHILD('f'),
    /** table, column, value, key: the row has had this value in a column that a foreign key refers to. */
    FORMER('y'),
    /** dispute: its transactions and what it was judged on. */
    DISPUTE('j'),
    /** fact, dispute: the dispute was judged on this fact. */
    WATCH('v'),
    /** transaction: why it is held. */
    HOLD('h'),
    /** table, key: two origins have inserted different rows under it; the row in words. */
    COLLISION('L'),
    /** number: a step of the visible tables. */
    STEP('s'),
    /** neighbour, position: a piece of its encrypted log. */
    DEPOSIT('n'),
    /** recovering peer: the last row that has been sent again for it. */
    RESENT('R'),
    /** number: this peer has drawn the tokens after it since it started over. */
    SERIES('S'),
    /** The definition that the store was built with. */
    DEFINITION('D'),
    /** peer, table: its rules have changed, so it is to be given everything again. */
    OWED('O'),
    /** supplier, table: an inventory that is not yet closed. */
    INVENTORY('I'),
    /** inventory, row id, advert: it has been given again. */
    TICK('H'),
    /** sender, table, origin: such adverts have been dropped, since the definition did not let them in. */
    DROPPED('X'),
    /** order, transaction, row id: the row is to be fired again, or has something to be withdrawn. */
    AGENDA('A'),
    /** row id: a row that is out of sight until it is admitted again. */
    SHELF('V'),
    /** step, row id: what it showed before that. */
    SHOWN_BEFORE('W');

    private final char code;

    Space(char code) {
        this.code = code;
    }

    public Encoder key() {
        return new Encoder().octet(code);
    }
}
