package org.crosswalk.delivery;

import java.util.List;
import org.crosswalk.meaning.Plan;
import org.crosswalk.store.Batch;

/** A message as it has come, with what its sender knew of it at that moment. Without a body it is void. */
public record Incoming(long seq, int flags, byte[] body, Message message) {
    /** It was for an earlier life of this peer, and the timelines that are being sent again have its changes too. */
    public static final int AGAIN = 1;
    /** It has been stuck on this link. */
    static final int LATE = 2;
    /** All that it caused has arrived. */
    public static final int DONE = 4;
    public static final int SHOWN = 8;

    public static Incoming of(Plan plan, Link link, long seq, int flags, byte[] body) {
        Message message = body.length == 0 ? new Message(Message.BASE, 0, 0, List.of(), Batch.NOTHING, List.of()) : Message.decode(body);
        message.changes().forEach(change -> change.at(plan.landing(change.head), link.feed, change.edit));
        return new Incoming(seq, flags, body, (flags & LATE) == 0 ? message : message.lateOn(Notice.link(link.peer, plan.self)));
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }
}
