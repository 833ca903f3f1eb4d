package org.crosswalk.core.history;

import com.google.common.base.Strings;
import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.Iterators;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Signature;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Answers one question. Each element takes about one row's work, and may have no entry. The engine may take turns in between. */
public final class Chronicle {
    private final HistorySources sources;
    private final HistoryQuery question;
    private final Moves moves;

    /** The transaction of the client's cursor. */
    private final Tau first;

    private Chronicle(HistorySources sources, HistoryQuery question) {
        this.sources = sources;
        this.question = question;
        moves = new Moves(sources);
        first = question.after() == null ? Tau.NONE : Tau.parse(question.after().split("\\.", 2)[0]);
    }

    /** Oldest first. Throws {@link IllegalArgumentException} for a cursor that no entry can have had. */
    public static Iterator<List<HistoryQuery.Entry>> of(HistorySources sources, HistoryQuery question) {
        Chronicle chronicle = new Chronicle(sources, question);
        Rel rel = question.table() == null
                ? null
                : sources.plan().rel(question.table().name());
        Iterator<List<Difference>> found =
                rel != null && question.key() != null ? chronicle.ofRow(rel, question.key()) : chronicle.byTime(rel);
        String after = Strings.nullToEmpty(question.after());
        Iterator<List<HistoryQuery.Entry>> entries = Iterators.concat(Iterators.transform(
                found,
                some -> chronicle.entries(some.stream()
                        .filter(one -> cursor(one).compareTo(after) > 0)
                        .filter(one -> one.change().isChange() || chronicle.isReplacement(one))
                        .toList())));
        return Iterators.transform(entries, some -> {
            sources.rows().trim();
            return some;
        });
    }

    private boolean isReplacement(Difference difference) {
        return question.tellsReplacements() && moves.isReplacement(difference);
    }

    private static String cursor(Difference difference) {
        return difference.change().at().sortable() + "." + difference.place();
    }

    /** At least one element. */
    private Iterator<List<HistoryQuery.Entry>> entries(List<Difference> differences) {
        return differences.isEmpty()
                ? Iterators.singletonIterator(List.of())
                : Iterators.concat(Iterators.transform(differences.iterator(), this::afterItsSearch));
    }

    private Iterator<List<HistoryQuery.Entry>> afterItsSearch(Difference difference) {
        Search<Optional<Step.Change>> earlier = moves.before(difference);
        return new AbstractSequentialIterator<List<HistoryQuery.Entry>>(List.of()) {
            @Override
            protected @Nullable List<HistoryQuery.Entry> computeNext(List<HistoryQuery.Entry> last) {
                if (!last.isEmpty()) {
                    return null;
                }
                return earlier.advance()
                        ? List.of()
                        : List.of(entry(difference, earlier.result().orElse(null)));
            }
        };
    }

    private Iterator<List<Difference>> ofRow(Rel rel, List<Value> key) {
        RowName row = new RowName(rel.index, key);
        return Iterators.transform(
                new ListedChanges(sources, row, first),
                change -> isAskedFor(change.at()) ? List.of(new Difference("", row, change)) : List.of());
    }

    private Iterator<List<Difference>> byTime(@Nullable Rel only) {
        Iterator<Tau> transactions = Stream.iterate(
                        firstFrom(first), txn -> !txn.equals(Tau.NEVER), txn -> firstFrom(txn.next()))
                .iterator();
        return Iterators.concat(Iterators.transform(transactions, txn -> {
            String place = txn.equals(first) && question.after() instanceof String after
                    ? after.substring(after.indexOf('.') + 1)
                    : "";
            return isAskedFor(txn)
                    ? new Effects(sources, txn, only).from(place)
                    : Iterators.singletonIterator(List.<Difference>of());
        }));
    }

    /** The first transaction that may be asked for. The stamps of earlier releases all come first, whatever their times. */
    private Tau firstFrom(Tau from) {
        for (long era : new long[] {0, Tau.FIRST_NEW_CLOCK}) {
            Tau start = Tau.max(from, stampAt(era, question.since()));
            Tau end = stampAt(era + 1000, question.until());
            if (start.isBefore(end) && firstStored(start) instanceof Tau found && found.isBefore(end)) {
                return found;
            }
        }
        return sources.kept().dates.firstFrom(Tau.max(from, stampAt(Tau.FIRST_NEW_CLOCK, question.since())));
    }

    private static Tau stampAt(long era, Instant time) {
        return Tau.stamp(Tau.clockAt(time.toEpochMilli()) - Tau.FIRST_NEW_CLOCK + era, 0);
    }

    private Tau firstStored(Tau from) {
        Batch batch = sources.rows().batch;
        if (question.user() == null) {
            return Tau.min(
                    Tau.min(firstIn(Space.PART, from), firstIn(Space.EDITION_ROW, from)),
                    sources.kept().firstFrom(from));
        }
        int self = sources.plan().self;
        long clock = from.clock() + (Tau.stamp(from.clock(), self).isBefore(from) ? 1 : 0);
        OptionalLong signed = Signatures.firstFrom(clock, batch);
        return signed.isPresent() ? Tau.stamp(signed.getAsLong(), self) : Tau.NEVER;
    }

    private Tau firstIn(Space space, Tau from) {
        Tau[] found = {Tau.NEVER};
        sources.rows().batch.scan(space.key(), space.key().tau(from), (key, _) -> {
            found[0] = Decoder.ofKey(key).tau();
            return false;
        });
        return found[0];
    }

    private boolean isAskedFor(Tau txn) {
        Instant time = sources.kept().dates.of(txn);
        return !time.isBefore(question.since())
                && time.isBefore(question.until())
                && (question.user() == null
                        || question.user().equals(signature(txn).user()));
    }

    private Signature signature(Tau txn) {
        return txn.origin() == sources.plan().self ? Signatures.at(txn.clock(), sources.rows().batch) : Signature.NONE;
    }

    private HistoryQuery.Entry entry(Difference difference, Step.@Nullable Change movedFrom) {
        ListedChange change = difference.change();
        Table table = sources.plan().rels.get(difference.row().table()).table;
        return new HistoryQuery.Entry(
                sources.plan().name(change.transaction()),
                sources.kept().dates.of(change.at()),
                signature(change.at()),
                new Step.Change(table, difference.row().key(), read(change.before())),
                new Step.Change(table, difference.row().key(), read(change.after())),
                movedFrom,
                isReplacement(difference),
                cursor(difference));
    }

    /** Other threads cannot read its stored texts. */
    private static @Nullable List<Value> read(@Nullable List<Value> row) {
        return row == null ? null : List.copyOf(row);
    }
}
