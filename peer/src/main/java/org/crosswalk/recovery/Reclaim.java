package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Gets the deposits back from {@link FormerNeighbours}, once in each life, and gives them theirs. Nothing else passes between them.
 * The owner asks for those after a clock, and again after each answer, until one is empty. It does not matter whether the two
 * have the same definition, so the keeper may still take the owner for its neighbour.
 */
final class Reclaim {
    private static final int QUESTION = 5;
    private static final int ANSWER = 6;

    /** One connection. */
    private static final class Line {
        final long connection;
        final List<byte[]> unsent = new ArrayList<>();
        long askedAfter;

        Line(long connection) {
            this.connection = connection;
        }
    }

    private final FormerNeighbours formers;
    private final Batch batch;
    private final Depositor depositor;
    private final Pages pages;
    private final Map<String, Line> lines = new HashMap<>();

    Reclaim(Recovery.Parts parts, FormerNeighbours formers, Depositor depositor, Pages pages) {
        this.formers = formers;
        this.depositor = depositor;
        this.pages = pages;
        batch = parts.shared().batch();
    }

    static boolean isItsFrame(byte[] frame) {
        return frame[0] == QUESTION || frame[0] == ANSWER;
    }

    /** Those that the recovery has yet to hear all of. */
    List<String> awaited() {
        return formers.all().stream().filter(this::isAwaited).sorted().toList();
    }

    void connected(String peer, long connection) {
        Line line = new Line(connection);
        lines.put(peer, line);
        if (formers.all().contains(peer) && Rebuild.hasBegun(batch) && batch.counter(done(peer)) == 0) {
            ask(line, 0);
        }
    }

    void disconnected(String peer) {
        lines.remove(peer);
    }

    /** Throws if the frame is malformed. The result takes it in, and returns false if the peer must start over. */
    Predicate<Reclaim> read(String peer, byte[] frame) {
        Decoder in = new Decoder(frame, 1);
        long after = in.number();
        if (frame[0] == QUESTION) {
            return current -> current.answer(peer, after);
        }
        checkArgument(formers.all().contains(peer));
        List<Pages.Opened> opened = in.list(() -> pages.open(in.bytes()));
        return current -> current.take(peer, after, opened);
    }

    void flush(Recovery.Wire wire) {
        lines.forEach((peer, line) -> {
            line.unsent.forEach(frame -> Fragments.cut(frame, piece -> wire.send(peer, line.connection, piece)));
            line.unsent.clear();
        });
    }

    private boolean answer(String owner, long after) {
        Encoder out = new Encoder().octet(ANSWER).number(after);
        out.list(depositor.keptFor(Ids.of(owner), after), deposit -> out.bytes(deposit.sealed()));
        return requireNonNull(lines.get(owner)).unsent.add(out.toBytes());
    }

    private boolean take(String keeper, long after, List<Pages.Opened> opened) {
        Line line = requireNonNull(lines.get(keeper));
        if (after != line.askedAfter) {
            // It answers a question from before this peer started over.
            return true;
        }
        for (Pages.Opened page : opened) {
            if (pages.isMissing(page) && !isAwaited(keeper)) {
                // The rows may have been made without it.
                batch.setCounter(provenNeeded(keeper), 1);
                return false;
            }
            if (pages.adopt(page)) {
                Depositor.distrustAll(batch);
            }
        }
        if (opened.isEmpty()) {
            batch.setCounter(done(keeper), 1);
            batch.setCounter(provenNeeded(keeper), 0);
        } else {
            ask(line, opened.getLast().clock());
        }
        return true;
    }

    private static void ask(Line line, long after) {
        line.askedAfter = after;
        line.unsent.add(new Encoder().octet(QUESTION).number(after).toBytes());
    }

    private boolean isAwaited(String keeper) {
        return Rebuild.stage(batch) == Stage.GATHERING
                && batch.counter(done(keeper)) == 0
                && (formers.needed().contains(keeper) || batch.counter(provenNeeded(keeper)) != 0);
    }

    private static String done(String keeper) {
        return "has all deposits back from " + keeper;
    }

    private static String provenNeeded(String keeper) {
        return Reset.KEPT + "lacks deposits of " + keeper;
    }
}
