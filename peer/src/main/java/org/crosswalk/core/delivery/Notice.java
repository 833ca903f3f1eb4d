package org.crosswalk.core.delivery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One stuck change, without its values.
 *
 * @param insert of a {@linkplain Riders rider}: the transaction that entered its row. Else none
 * @param birth of its row, or none. Of a binding: the transaction that binds
 * @param key the tag of its row's key
 * @param isTested the addressee's mappings test what it changes
 * @param subject the tag of its subject, or 0
 * @param constants the tags of the constants of the sender's guard rows for the subject, unless all of those are settled
 * @param placeholder of a binding, or null
 * @param isPutOff its addressee has it, and only what follows from it may be stuck, in that peer's repair
 */
public record Notice(
        int from,
        int to,
        Tau insert,
        int head,
        int edit,
        Tau birth,
        int key,
        boolean isTested,
        int subject,
        Set<Integer> constants,
        List<Effect> effects,
        @Nullable Value placeholder,
        boolean isPutOff) {
    /**
     * As {@code reach.Effect} numbers them, with the route of the row or of the value.
     *
     * @param repeated if a child only repeats an earlier update of its parent, the age of that. Else none
     */
    public record Effect(int kind, Route route, Tau repeated) {
        public static final int ANYTHING = -3;

        public Effect(int kind, Route route) {
            this(kind, route, Tau.NONE);
        }
    }

    /** Whether both are changes of one row that are stuck on one link. */
    public boolean follows(Notice earlier) {
        return from == earlier.from && to == earlier.to && birth.isSome() && birth.equals(earlier.birth);
    }

    public record StuckMessage(int from, int to, boolean isPutOff) {}

    /** One group with no notice. */
    static final byte[] NONE = new Encoder()
            .fixed64(0)
            .bytes(new Encoder().number(0).number(0).tau(Tau.NONE).number(0).toBytes())
            .toBytes();

    /** The token of a message that has gone into its addressee's repair. A repair that waited for those would wait for itself. */
    static final long PUT_OFF = 1;
    /** The token of riders, which no answer replaces. */
    static final long RIDER = 2;

    private static final long UNSEALED = 3;

    /** Begins a repair's notices. It brings, or takes back, all of its origin's transactions after this mark. */
    static byte[] after(Tau mark, byte[] notices) {
        return new Encoder()
                .fixed64(UNSEALED)
                .bytes(new Encoder().number(0).number(0).tau(mark).number(0).toBytes())
                .raw(notices)
                .toBytes();
    }

    /** The mark with which a repair's notices begin. */
    public static Tau markOf(byte[] notices) {
        Decoder in = new Decoder(notices, Long.BYTES);
        in.count();
        in.number();
        in.number();
        return in.tau();
    }

    /** Where each of a repair's messages is stuck, also if it has no notice. */
    static List<StuckMessage> messagesOf(byte[] bytes) {
        List<StuckMessage> messages = new ArrayList<>();
        for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
            long token = in.fixed64();
            Decoder group = new Decoder(in.bytes());
            if (token != UNSEALED) {
                messages.add(new StuckMessage(group.integer(), group.integer(), token == PUT_OFF));
            }
        }
        return messages;
    }

    public static long link(int from, int to) {
        return (long) from << 32 | to;
    }

    /** A link in the 22 bits that a message's flags have for it. If two get the same, a wave only waits longer. */
    public static int via(int from, int to) {
        return Math.max(1, (int) ((link(from, to) * 0x9E3779B97F4A7C15L) >>> 42));
    }

    /** Names a message in the whole network. */
    static long token(int from, int to, long life, long seq) {
        return Rel.hash(
                new Encoder().number(link(from, to)).number(life).number(seq).toBytes());
    }

    static List<Long> tokensOf(byte[] bytes) {
        List<Long> tokens = new ArrayList<>();
        for (Decoder in = new Decoder(bytes); in.hasMore(); in.bytes()) {
            tokens.add(in.fixed64());
        }
        return tokens;
    }

    /** With the notices of some messages replaced, also within what replaces them. Each is replaced once. */
    static byte[] replace(byte[] bytes, Map<Long, byte[]> byToken) {
        Set<Long> used = new HashSet<>();
        Encoder out = new Encoder(bytes.length);
        Deque<Decoder> rest = new ArrayDeque<>(List.of(new Decoder(bytes)));
        while (rest.peek() instanceof Decoder in) {
            if (!in.hasMore()) {
                rest.pop();
                continue;
            }

            long token = in.fixed64();
            byte[] group = in.bytes();
            if (!(byToken.get(token) instanceof byte[] by)) {
                out.fixed64(token).bytes(group);
            } else if (used.add(token)) {
                rest.push(new Decoder(by));
            }
        }
        return out.toBytes();
    }

    static void write(
            Pages.Listener describer, int from, int to, long token, Tau insert, Message message, Encoder all) {
        Collection<Notice> notices = describer.describe(to, insert, message);
        if (!notices.isEmpty() || message.is(Message.REPAIR)) {
            all.fixed64(token).bytes(NoticeGroup.write(from, to, insert, notices));
        }
    }

    /** Says that any change of this peer's mappings to a neighbour may be stuck. */
    static void writeAnything(Plan plan, int to, long token, Encoder all) {
        List<Effect> anything = List.of(new Effect(Effect.ANYTHING, Route.EMPTY));
        List<Notice> notices = plan.atlas
                .numbers
                .mappingsOf(plan.self)
                .filter(number -> plan.peer(plan.mappings.get(number).source()) == plan.self
                        && plan.peer(plan.mappings.get(number).target()) == to)
                .mapToObj(plan::heads)
                .flatMap(Arrays::stream)
                .map(head -> new Notice(
                        plan.self, to, Tau.NONE, head.id, 0, Tau.NONE, 0, false, 0, Set.of(), anything, null, false))
                .toList();
        all.fixed64(token).bytes(NoticeGroup.write(plan.self, to, Tau.NONE, notices));
    }

    public static List<Notice> read(byte[] bytes) {
        List<Notice> notices = new ArrayList<>();
        for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
            notices.addAll(readGroup(in));
        }
        return notices;
    }

    /** The same, but each message's are read only when they are asked for. */
    public static Stream<Notice> stream(byte[] bytes) {
        return Stream.iterate(new Decoder(bytes), Decoder::hasMore, in -> in).flatMap(in -> readGroup(in).stream());
    }

    private static List<Notice> readGroup(Decoder in) {
        boolean isPutOff = in.fixed64() == PUT_OFF;
        return NoticeGroup.read(new Decoder(in.bytes()), isPutOff);
    }
}
