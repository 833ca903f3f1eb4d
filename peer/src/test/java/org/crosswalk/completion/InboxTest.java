package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final int NORTH = 1;
    private static final int SOUTH = 2;
    private static final int WEST = 3;

    private final Inbox inbox = new Inbox();

    @Test
    void anExpressMessageOvertakesOnlyOtherOrigins() {
        add(1, NORTH, false);
        add(2, SOUTH, false);
        add(4, SOUTH, true);
        add(5, WEST, true);

        assertThat(drain()).containsExactly(5L, 1L, 2L, 4L);
    }

    @Test
    void onlyOtherOriginsGoOnWhileAMessageTakesSeveralTurns() {
        Inbox.Inbound large = add(1, NORTH, false);
        add(2, NORTH, false);
        add(3, SOUTH, false);
        inbox.begin(large);

        assertThat(drain()).containsExactly(3L);

        inbox.end(large);

        assertThat(drain()).containsExactly(2L);
    }

    private Inbox.Inbound add(long sequence, int origin, boolean isExpress) {
        Delivery delivery = new Delivery(new RowId(RowId.Kind.TABLE, 1, List.of()), List.of(), List.of());
        Message message = new Message(new Message.Wave(new Stamp(sequence, origin), 1), List.of(delivery));
        Inbox.Inbound inbound = new Inbox.Inbound(sequence, isExpress, message, null);
        inbox.add(inbound);
        return inbound;
    }

    /** The numbers of the messages that exchange gets, in that order. */
    private List<Long> drain() {
        List<Long> given = new ArrayList<>();
        for (Inbox.Inbound next = inbox.next(); next != null; next = inbox.next()) {
            if (inbox.begin(next)) {
                given.add(next.sequence());
                inbox.end(next);
            }
            inbox.pass(next);
        }
        return given;
    }
}
