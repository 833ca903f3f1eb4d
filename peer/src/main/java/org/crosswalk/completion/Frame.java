package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * What one peer tells a neighbour in one turn. It is taken in field by field, so that no peer learns of an acknowledgement
 * or a seal before the claims and meetings that it rests on.
 *
 * @param received the last of the neighbour's messages that has come in its turn on this connection
 * @param taken the last of those that has been taken in
 * @param unsent how many messages and transactions the sender has yet to send after these, for status alone
 * @param wills claims that the neighbour is to make if the sender vanishes before it has sealed its own transactions
 */
record Frame(
        long clock,
        long received,
        long taken,
        long unsent,
        List<Claim> claims,
        List<Closing> closings,
        List<Meeting> meetings,
        List<Stamp> seals,
        List<Long> acknowledged,
        List<Claim> wills,
        List<Numbered> messages) {

    /** An express message is sent ahead of its turn, and comes again in it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Numbered(long sequence, boolean isExpress, byte[] message) {}

    /** A frame to be filled. */
    Frame(long clock, long received, long taken, long unsent) {
        this(
                clock,
                received,
                taken,
                unsent,
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    static Frame read(Decoder in) {
        return new Frame(
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.list(() -> Claim.read(in)),
                in.list(() -> Closing.read(in)),
                in.list(() -> Meeting.read(in)),
                in.list(() -> Stamp.read(in)),
                in.list(in::number),
                in.list(() -> Claim.read(in)),
                in.list(() -> new Numbered(in.number(), in.flag(), in.bytes())));
    }

    Encoder write(Encoder out) {
        return out.number(clock)
                .number(received)
                .number(taken)
                .number(unsent)
                .list(claims, claim -> claim.write(out))
                .list(closings, closing -> closing.write(out))
                .list(meetings, meeting -> meeting.write(out))
                .list(seals, seal -> seal.write(out))
                .list(acknowledged, out::number)
                .list(wills, will -> will.write(out))
                .list(
                        messages,
                        numbered -> out.number(numbered.sequence())
                                .flag(numbered.isExpress())
                                .bytes(numbered.message()));
    }
}
