package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;

/**
 * One stuck claim, without its values.
 *
 * @param subject the tag of the subject of its mapping's guard, or 0
 * @param beside the tag of the other column of its key, by which it may open a guard itself
 */
public record Notice(int from, int to, int head, int effect, int edit, Route route, int subject, int beside) {
    /** One group with no notice. */
    static final byte[] NONE = new Encoder().fixed64(0).bytes(new byte[3]).toBytes();

    /** The token of a message that has gone into its addressee's repair. A repair that waited for those would wait for itself. */
    static final long PUT_OFF = 1;

    static boolean isAllPutOff(byte[] bytes) {
        for (Decoder in = new Decoder(bytes); in.hasMore(); in.bytes()) {
            if (in.fixed64() != PUT_OFF) {
                return false;
            }
        }
        return true;
    }

    public static int link(int from, int to) {
        return from << 10 | to;
    }

    /** Names a message in the whole network. */
    static long token(int from, int to, long life, long seq) {
        return Rel.hash(new Encoder().number(link(from, to)).number(life).number(seq).toBytes());
    }

    /** With the notices of one message replaced, or null if it has none of that. */
    static byte[] replace(byte[] bytes, long token, byte[] by) {
        Encoder out = new Encoder();
        boolean isFound = false;
        for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
            long each = in.fixed64();
            byte[] group = in.bytes();
            isFound |= each == token;
            out = each == token ? out.raw(by) : out.fixed64(each).bytes(group);
        }
        return isFound ? out.toBytes() : null;
    }

    static void write(Plan plan, int to, long token, Message message, Encoder all) {
        Set<Notice> notices = new LinkedHashSet<>();
        for (Change change : message.changes()) {
            if (change.head == Plan.SCOUT) {
                continue;
            }
            int place = Reach.subjectPlace(plan, change.head);
            int subject = place < 0 ? 0 : plan.tag(change.key[place]);
            boolean repeats = change.kind == Change.COUNT && Reach.isBeside(plan, change.head);
            if (change.body.exists() && !repeats || change.kind == State.END) {
                boolean appears = change.kind != State.END && change.count > 0;
                int beside = appears && place >= 0 && change.key.length == 2 ? plan.tag(change.key[1 - place]) : 0;
                Route route = change.body.exists() ? change.body.route() : Route.EMPTY;
                notices.add(new Notice(plan.self, to, change.head, appears ? Reach.APPEARS : Reach.ANYTHING, change.edit, route, subject, beside));
                continue;
            }
            for (int c = 0; c < change.body.cells().length; c++) {
                Cell cell = change.body.cells()[c];
                if (cell != null && (!repeats || cell.author() == message.wave() && cell.author() != change.body.root())) {
                    notices.add(new Notice(plan.self, to, change.head, c, change.edit, cell.route(), subject, 0));
                }
            }
        }
        if (!notices.isEmpty() || message.is(Message.REPAIR)) {
            Encoder out = new Encoder().number(plan.self).number(to).number(notices.size());
            for (Notice notice : notices) {
                notice.route.write(out.number(notice.head).signed(notice.effect).number(notice.edit));
                out.fixed32(notice.subject).fixed32(notice.beside);
            }
            all.fixed64(token).bytes(out.toBytes());
        }
    }

    public static List<Notice> read(byte[] bytes) {
        List<Notice> notices = new ArrayList<>();
        for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
            in.fixed64();
            in.count();
            int from = in.integer();
            int to = in.integer();
            for (int left = in.count(); left > 0; left--) {
                notices.add(new Notice(from, to, in.integer(), (int) in.signed(), in.integer(), Route.read(in), in.fixed32(), in.fixed32()));
            }
        }
        return notices;
    }
}
