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

    /** The token of a repair's group that has no notices, but the gaps in its origin's log in which transactions may have been lost. */
    static final long GAPS = 1;
    /** A measured option: wait also for what a newly entered student's enrolments might let through. */
    private static final boolean DOUBTS_NEW = Boolean.getBoolean("crosswalk.doubtsNewSubjects");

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

    /** The end of a repair may take back anything, and orphans that have not been heard of may bring anything. No edit excuses either. */
    static void write(Plan plan, int to, long token, Message message, Encoder all) {
        Set<Notice> notices = of(plan, to, message.changes());
        if (message.is(Message.END | Message.ADOPT)) {
            Reach.headsTo(plan, to).forEach(head -> notices.add(new Notice(plan.self, to, head, Reach.ANYTHING, Integer.MAX_VALUE, Route.EMPTY, 0, 0)));
        }
        write(token, notices, all);
    }

    public static Set<Notice> of(Plan plan, int to, List<Change> changes) {
        Set<Notice> notices = new LinkedHashSet<>();
        Map<List<Object>, Change> counts = new HashMap<>();
        changes.stream().filter(change -> change.kind == Change.COUNT).forEach(change -> counts.put(place(change, change.count > 0), change));
        Set<Integer> fresh = new HashSet<>();
        for (Change parent : DOUBTS_NEW ? List.<Change>of() : counts.values()) {
            if (parent.count > 0 && parent.body.root() == Tau.txn(parent.tau) && parent.key.length == 1 && Reach.subjectPlace(plan, parent.head) == 0) {
                fresh.add(plan.tag(parent.key[0]));
            }
        }
        for (Change change : changes) {
            if (change.head == Plan.SCOUT) {
                continue;
            }
            int place = Reach.subjectPlace(plan, change.head);
            int subject = place < 0 ? 0 : plan.tag(change.key[place]);
            // A gathered claim changes its values by one count down and one up.
            Change other = change.kind == Change.COUNT ? counts.get(place(change, change.count < 0)) : null;
            boolean isWhole = other == null && (change.body.exists() || change.kind == State.END);
            if (isWhole) {
                boolean appears = change.kind != State.END == change.count > 0;
                boolean repeats = change.kind == Change.COUNT && Reach.isBeside(plan, change.head);
                int beside = appears && place >= 0 && change.key.length == 2 ? plan.tag(change.key[1 - place]) : 0;
                Route route = change.body.exists() ? change.body.route() : Route.EMPTY;
                notices.add(new Notice(plan.self, to, change.head, repeats ? Reach.REPEATS : !appears ? Reach.ENDS : fresh.contains(subject) ? Reach.FRESH : Reach.APPEARS,
                        change.edit, route, subject, beside));
            }
            for (int c = 0; c < change.body.cells().length; c++) {
                Cell cell = change.body.cells()[c];
                if (cell != null && (other != null ? isNewer(cell, other.body.cells()[c], change.count > 0)
                        : !isWhole || cell.author() == Tau.txn(change.tau) && cell.author() != change.body.root())) {
                    notices.add(new Notice(plan.self, to, change.head, Reach.written(c), change.edit, cell.route(), subject, 0));
                }
            }
        }
        return notices;
    }

    private static boolean isNewer(Cell cell, Cell other, boolean comes) {
        return other == null || comes && !cell.equals(other);
    }

    private static List<Object> place(Change change, boolean comes) {
        return List.of(change.head, List.of(change.key), change.tau, comes);
    }

    /** All are of one link. */
    public static void write(long token, Set<Notice> notices, Encoder all) {
        if (!notices.isEmpty()) {
            Notice any = notices.iterator().next();
            Encoder out = new Encoder().number(any.from).number(any.to).number(notices.size());
            for (Notice notice : notices) {
                notice.route.write(out.number(notice.head).signed(notice.effect).number(notice.edit));
                out.fixed32(notice.subject).fixed32(notice.beside);
            }
            all.fixed64(token).bytes(out.toBytes());
        }
    }

    /** By token. */
    public static Map<Long, List<Notice>> groups(byte[] bytes) {
        Map<Long, List<Notice>> groups = bytes.length == 0 ? Map.of() : new LinkedHashMap<>();
        for (Decoder all = new Decoder(bytes); all.hasMore(); ) {
            long token = all.fixed64();
            Decoder in = new Decoder(all.bytes());
            if (token != GAPS) {
                int from = in.integer();
                int to = in.integer();
                groups.computeIfAbsent(token, _ -> new ArrayList<>())
                        .addAll(in.list(() -> new Notice(from, to, in.integer(), (int) in.signed(), in.integer(), Route.read(in), in.fixed32(), in.fixed32())));
            }
        }
        return groups;
    }

    /** Pairs of stamps, between which a transaction is lost. */
    public static long[] gaps(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return in.fixed64() == GAPS ? new Decoder(in.bytes()).longs() : new long[0];
    }
}
