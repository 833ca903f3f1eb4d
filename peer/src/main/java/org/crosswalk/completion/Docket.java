package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The {@link Pending} transactions, by origin and in their order. */
final class Docket {
    /** The waiting and late ones to look at again. */
    final Set<Pending> reopened = new LinkedHashSet<>();

    final LateParts late;

    private final Board board;
    private final Batch batch;
    private final int self;
    private final List<NavigableMap<Long, Pending>> pending = new ArrayList<>();
    private final List<Pending> unsaved = new ArrayList<>();

    Docket(Exchange.Parts parts, Board board, Waiting waiting) {
        this.board = board;
        batch = parts.batch();
        self = parts.policy().self();
        late = new LateParts(parts);
        board.pages().forEach(_ -> pending.add(new TreeMap<>()));
        waiting.forEach(stamp -> {
            Pending found = get(stamp);
            found.state = Pending.State.WAITING;
            late.remove(stamp);
            reopened.add(found);
        });
        List<RowId> ofRetired = new ArrayList<>();
        batch.forEach(Space.PENDING.key(), (key, value) -> {
            Stamp stamp = Stamp.readByOrigin(Decoder.ofKey(key));
            if (board.page(stamp.origin()) == null) {
                ofRetired.addAll(Pending.rowsIn(value));
                batch.delete(key);
            } else {
                get(stamp).load(value);
            }
        });
        add(Stamp.sealedRepair(self), ofRetired, List.of());
        save();
    }

    /** Notes the rows in which a transaction has hidden items. */
    void add(Stamp carrier, Collection<RowId> rows, Collection<Stamp> earlier) {
        if (!rows.isEmpty()) {
            Pending found = get(carrier);
            if (found.add(rows, earlier)) {
                unsaved.add(found);
            }
            if (found.state != Pending.State.IN_FLIGHT) {
                reopened.add(found);
            }
        }
    }

    /** Has it judged again. */
    void reopen(Pending found) {
        found.isJudged = false;
        if (found.state != Pending.State.IN_FLIGHT) {
            reopened.add(found);
        }
    }

    void noteWaiting(Pending next) {
        if (next.state != Pending.State.WAITING) {
            next.harmless.clear();
        }
        next.state = Pending.State.WAITING;
        unsaved.add(next);
    }

    void remove(Pending done) {
        of(done.stamp.origin()).remove(done.stamp.clock());
        done.delete(batch);
        late.remove(done.stamp);
    }

    void save() {
        unsaved.forEach(each -> each.save(batch));
        unsaved.clear();
    }

    /** By their clocks. */
    NavigableMap<Long, Pending> of(int origin) {
        return pending.get(board.marks.indexOf(origin));
    }

    NavigableMap<Long, Pending> of(Board.Page page) {
        return pending.get(page.index);
    }

    Stream<Pending> all() {
        return pending.stream().flatMap(each -> each.values().stream());
    }

    @Nullable
    Pending find(Stamp transaction) {
        int index = board.marks.indexOf(transaction.origin());
        return index < 0 || pending.get(index).isEmpty()
                ? null
                : pending.get(index).get(transaction.clock());
    }

    /** Adds it if it is not there. What comes under a retired origin's transaction is as late as can be. */
    Pending get(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        if (page == null) {
            return get(Stamp.sealedRepair(self));
        }
        Pending found = pending.get(page.index).get(transaction.clock());
        if (found == null) {
            found = new Pending(
                    transaction, transaction.clock() <= page.decided ? Pending.State.LATE : Pending.State.IN_FLIGHT);
            pending.get(page.index).put(transaction.clock(), found);
            if (found.state == Pending.State.LATE) {
                late.add(transaction);
                found.isUnannounced = true;
                reopened.add(found);
            }
        }
        return found;
    }
}
