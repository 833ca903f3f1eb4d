package org.crosswalk.core.tracing;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.edit.Undoing;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Finds out how far a transaction has come here: whether it has had its turn, what has become of it in each row, and who was sent it. */
public final class ReceiptSearch implements Search<Optional<Receipt>> {
    private final Traced traced;
    private final Tau txn;
    private final boolean isOwn;
    private final boolean isPassing;
    private final ValueSources sources;
    private final Touched touched;
    private final Recipients recipients;
    private final Iterator<Key> items;
    private final Iterator<Key> speakers;
    private final Set<String> originsOfDeleted = new TreeSet<>();
    private final Set<String> originsOfCleared = new TreeSet<>();
    private final Set<Tau> births = new HashSet<>();

    private Receipt.State state = Receipt.State.SHOWN;
    private @Nullable Hold hold;
    private @Nullable Loss loss;
    private int rows;
    private int removedRows;
    private final Set<Boolean> areEditsUndone = new HashSet<>();
    private boolean acceptsDelete;
    private boolean acceptsNull;

    /** @param with the transactions with which neighbours have sent it here. Mostly that is itself alone */
    public ReceiptSearch(Traced traced, TransactionId transaction, List<TransactionId> with) {
        this.traced = traced;
        txn = traced.stampOf(transaction);
        List<Tau> carriers = with.stream().map(traced::stampOf).toList();
        isOwn = txn.origin() == traced.plan().self;
        // Until its seal, what comes back of earlier transactions can give it more to say. An origin that is cut off
        // gets none.
        isPassing =
                (traced.hasJobs().getAsBoolean() && traced.rows().isUnsettled.test(txn))
                        || (isOwn
                                && !traced.delivery().pages.isSealed(txn)
                                && traced.delivery().status().stream().anyMatch(this::maySeal));
        sources = new ValueSources(traced);
        touched = new Touched(traced, txn, carriers);
        recipients = new Recipients(traced, txn);
        items = touched.items();
        speakers = touched.speakers();
        if (traced.holdOf(txn) != null) {
            keptBackBy(txn);
        } else if (!isOwn) {
            carriers.stream().filter(traced.gate()::isOpen).findFirst().ifPresent(this::keptBackBy);
        }
    }

    /** A laptop's transactions are sealed by its campus, which hears of one only with a message. */
    private boolean maySeal(Status.Link link) {
        return link.connected()
                && (link.backlog() > 0 || !traced.plan().atlas.numbers.laptops().get(traced.plan().self));
    }

    private void keptBackBy(Tau other) {
        hold = traced.holdOf(other);
        state = hold == null ? Receipt.State.NOT_YET : Receipt.State.HELD;
    }

    @Override
    public boolean advance() {
        if (state == Receipt.State.SHOWN && items.hasNext()) {
            visit(traced.rows().get(items.next()));
        } else if (speakers.hasNext()) {
            recipients.visit(traced.rows().get(speakers.next()));
        } else {
            return false;
        }
        return true;
    }

    private void visit(Row item) {
        List<Event> events = touched.eventsIn(item);
        if (events.isEmpty()) {
            return;
        }
        RowReceipt row = new RowReceipt(traced, sources, txn, item, events);
        rows++;
        if (events.stream().anyMatch(event -> event.source == State.OWN && event.tau.isOfSameTxn(txn))) {
            areEditsUndone.add(Undoing.isUndone(item, txn));
        }
        removedRows += row.isRemoved() ? 1 : 0;
        acceptsDelete |= row.isAcceptedDelete();
        acceptsNull |= row.isAcceptedNull();
        row.originsOfDeleted().forEach(originsOfDeleted::add);
        row.originsOfCleared().forEach(originsOfCleared::add);
        // While a later change of key is held, the row shows under the key that it came with.
        if (!events.stream()
                .allMatch(event ->
                        event.body.is(Claim.MOVED) && !event.txn.equals(txn) && births.contains(event.body.birth()))) {
            row.keptBackBy().ifPresent(this::keptBackBy);
            events.forEach(event -> births.add(event.body.birth()));
        }
        if (loss == null || !loss.isLossOf(traced.plan().name(txn))) {
            row.losses().stream().findFirst().ifPresent(found -> loss = found);
        }
    }

    /** Nothing if this peer would be its origin, and has committed no such transaction. */
    @Override
    public Optional<Receipt> result() {
        if (isOwn && traced.rows().batch.get(Space.LOG.key().tau(txn)) == null) {
            return Optional.empty();
        }
        boolean shows = state == Receipt.State.SHOWN;
        return Optional.of(new Receipt(
                shows && !isOwn && rows == 0 && !touched.hasCounts() ? Receipt.State.UNAFFECTED : state,
                hold == null
                        ? null
                        : new PresentReasons(traced).of(Tau.parse(hold.cursor()).txn(), hold),
                shows ? loss : null,
                shows && !isOwn && rows > 0 && removedRows == rows,
                isOwn && areEditsUndone.equals(Set.of(true)),
                new Receipt.Removals(List.copyOf(originsOfDeleted), acceptsDelete && !isOwn),
                new Receipt.Removals(List.copyOf(originsOfCleared), acceptsNull && !isOwn),
                recipients.byName(),
                isPassing));
    }
}
