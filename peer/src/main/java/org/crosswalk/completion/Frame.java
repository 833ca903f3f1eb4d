package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** All that one turn has for one neighbour. */
final class Frame {
    record Acknowledgement(int origin, long number) {}

    /** The claim on a message that a neighbour is to publish, should the origin vanish before it seals. */
    record Will(Stamp carrier, int addressee, long number) {
        static Will read(Decoder in) {
            return new Will(Stamp.read(in), in.fixed32(), in.number());
        }

        Encoder write(Encoder out) {
            return carrier.write(out).fixed32(addressee).number(number);
        }
    }

    /** A row that takes more has long witnesses, most of which the link has carried before. */
    private static final int WORDY_ROW_BYTES = 256;

    /** The sender's clock, which the receiver's stamps must follow. */
    long clock;

    /** How many messages the sender has taken on this connection. */
    long taken;

    /** How many it has for the receiver, these included. */
    long backlog;

    boolean hasUnsent;

    /** How far it asks to be told each of some origins' pages. */
    List<Stamp> interests = new ArrayList<>(0);

    List<Authors.Extent> extents = new ArrayList<>(0);
    List<Authors.Instalment> instalments = new ArrayList<>(0);
    List<Stamp> marks = new ArrayList<>(0);
    List<Notice> notices = new ArrayList<>(0);
    List<Stamp> seals = new ArrayList<>(0);
    List<Will> wills = new ArrayList<>(0);
    List<Acknowledgement> acknowledgements = new ArrayList<>(0);
    List<Message> messages = new ArrayList<>(0);

    static Frame read(Decoder whole, Unpacker unpacker) {
        Decoder in = new Decoder(unpacker.read(whole));
        Frame frame = new Frame();
        frame.clock = in.number();
        frame.taken = in.number();
        frame.backlog = in.number();
        frame.hasUnsent = in.flag();
        frame.interests = in.list(() -> Stamp.read(in));
        frame.extents = in.list(() -> Authors.Extent.read(in));
        frame.instalments = in.list(() -> Authors.Instalment.read(in));
        frame.marks = in.list(() -> Stamp.read(in));
        frame.notices = in.list(() -> Notice.read(in));
        frame.seals = in.list(() -> Stamp.read(in));
        frame.wills = in.list(() -> Will.read(in));
        frame.acknowledgements = in.list(() -> new Acknowledgement(in.fixed32(), in.number()));
        frame.messages = in.list(() -> Message.read(in, whole));
        return frame;
    }

    /** The messages' data comes last, and is never packed. */
    byte[] toBytes(Packer packer) {
        int bytes = 256;
        int dataBytes = 0;
        boolean isWordy = notices.size() > 1;
        for (Message message : messages) {
            bytes += message.outline().length + 32;
            dataBytes += message.data().length + 4;
            isWordy |= message.outline().length > WORDY_ROW_BYTES * message.rows();
        }
        Encoder out =
                new Encoder(bytes).number(clock).number(taken).number(backlog).flag(hasUnsent);
        out.list(interests, interest -> interest.write(out)).list(extents, each -> each.write(out));
        out.list(instalments, each -> each.write(out)).list(marks, mark -> mark.write(out));
        out.list(notices, notice -> notice.write(out)).list(seals, seal -> seal.write(out));
        out.list(wills, will -> will.write(out));
        out.list(acknowledgements, each -> out.fixed32(each.origin()).number(each.number()));
        Encoder data = new Encoder(dataBytes);
        out.list(messages, message -> message.write(out, data));
        return packer.write(out.toBytes(), isWordy, new Encoder(out.size() + data.size() + 16))
                .raw(data.toBytes())
                .toBytes();
    }
}
