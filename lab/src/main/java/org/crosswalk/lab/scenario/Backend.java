package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.util.List;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A running network, as its clients and its operators meet it. */
interface Backend extends AutoCloseable {
    /** What can befall a peer, with the words that a scenario has for it. */
    enum Event {
        START("starts?"),
        KILL("(?:is|are) killed"),
        CUT_POWER("loses? power"),
        FREEZE("freezes?"),
        THAW("thaws?"),
        WIPE("loses? (?:its disk|their disks)"),
        BACK_UP("(?:is|are) backed up"),
        RESTORE("gets? the old copy back"),
        GO_OFFLINE("go(?:es)? offline"),
        GO_ONLINE("go(?:es)? online");

        final String words;

        Event(String words) {
            this.words = words;
        }
    }

    /** Holds are read in pages this small so that every scenario tests the paging. */
    int HOLDS_IN_A_PAGE = 2;

    void befall(List<String> peers, Event event) throws IOException;

    void setCut(String from, String to, boolean cut);

    default void skewClock(String peer, long aheadMs) {
        throw new UnsupportedOperationException("clocks can be set only in virtual time");
    }

    Outcome commit(String peer, @Nullable String id, List<Edit> edits) throws IOException;

    /** Lets up to this much time pass. */
    void pause(int mostMs);

    /** Waits until nothing moves any more, and then makes a check. */
    void onceSettled(Phrases.Deed check) throws IOException;

    Tables read(String peer) throws IOException;

    default List<List<Value>> query(String peer, String sql) throws IOException {
        throw new UnsupportedOperationException("SQL runs only on processes");
    }

    List<Hold> held(String peer) throws IOException;

    Status status(String peer) throws IOException;

    /** The explanation of a row, as text in any shape. */
    String why(String peer, Table table, List<Value> key) throws IOException;

    /** Whether this text can be read anywhere in what the peer has stored or, where that can be seen, was sent. */
    boolean hasSeen(String peer, String text) throws IOException;

    @Override
    void close() throws IOException;
}
