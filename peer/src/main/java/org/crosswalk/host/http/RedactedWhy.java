package org.crosswalk.host.http;

import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;

/** Explains a row to a person. The values that compete today do not tell what the row has been, so it goes through its history. */
final class RedactedWhy implements Search<RedactedWhy.Result> {
    record Result(Explanation whole, Explanation hers) {}

    private final TableRights rights;
    private final List<Value> key;
    private final Explanation whole;
    private final Iterator<List<HistoryQuery.Entry>> history;
    /** The columns that were hers in each state so far. */
    private final Set<Integer> always = new HashSet<>();
    /** The clock at which a row first showed under this key. */
    private OptionalLong first = OptionalLong.empty();

    RedactedWhy(Engine engine, TableRights rights, List<Value> key) {
        this.rights = rights;
        this.key = key;
        whole = engine.why(rights.table(), key);
        Optional<Iterator<List<HistoryQuery.Entry>>> needed =
                rights.readable().stream().allMatch(column -> rights.readsByKey(whole.key(), column))
                        ? Optional.empty()
                        : engine.history(HistoryEndpoint.allOf(rights.table(), whole.key()));
        needed.ifPresent(_ -> always.addAll(rights.readable()));
        history = needed.orElse(Collections.emptyIterator());
    }

    @Override
    public boolean advance() {
        if (always.isEmpty() || !history.hasNext()) {
            return false;
        }
        for (HistoryQuery.Entry entry : history.next()) {
            first = LongStream.concat(first.stream(), LongStream.of(clock(entry.transaction())))
                    .min();
            Stream.of(entry.before(), entry.after())
                    .flatMap(state -> Stream.ofNullable(state.row()))
                    .forEach(row -> always.removeIf(column -> !rights.reads(row.toArray(Value[]::new), column)));
        }
        return true;
    }

    @Override
    public Result result() {
        boolean hasOlderValues = whole.cells().stream()
                .flatMap(cell -> cell.sources().stream())
                .anyMatch(source -> clock(source.transaction()) < first.orElse(0));
        // Those are of a time at another peer or under another key, of which this history says nothing.
        return new Result(whole, Redaction.why(whole, key, rights, hasOlderValues ? Set.of() : always));
    }

    private static long clock(String transaction) {
        return TransactionId.parse(transaction).map(TransactionId::clock).orElse(0L);
    }
}
