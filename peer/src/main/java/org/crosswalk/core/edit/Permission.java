package org.crosswalk.core.edit;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Holds a transaction to its author's rights, if she has any limits. What she may write has one rule, which knows {@link RowEffect}s and no
 * requests. An effect is judged before anything else can refuse it, and every refusal has the same words, so that none tells a hidden row
 * from an absent one.
 */
record Permission(@Nullable Rights rights) {
    void toCause(RowEffect effect) {
        if (rights != null) {
            Rel rel = effect.rel();
            for (Value[] row : effect.states()) {
                IntStream columns = IntStream.range(0, rel.width)
                        .filter(c -> !rel.table.columns().get(c).isDropped())
                        .filter(effect.writes());
                require(rel, rights.of(rel.table).writes(row, columns));
            }
        }
    }

    /** They are not even looked for unless she has limits. */
    void toCauseAll(Supplier<Stream<RowEffect>> effects) {
        if (rights != null) {
            effects.get().forEach(this::toCause);
        }
    }

    void toUndo(Edit.Undo undo, Batch batch) {
        long clock = TransactionId.parse(undo.transaction())
                .map(TransactionId::clock)
                .orElse(0L);
        if (rights != null && !rights.user().equals(Signatures.at(clock, batch).user())) {
            throw new ForbiddenException("undo a transaction of somebody else; enter the earlier value again");
        }
    }

    /** To be told that a key has this row, or none. */
    void toKnow(Rel rel, List<Value> key, @Nullable Draft row) {
        if (rights != null) {
            require(
                    rel,
                    row == null
                            ? rights.of(rel.table).writesAny()
                                    && rights.of(rel.table).seesByKey(key)
                            : rights.of(rel.table).sees(row.values));
        }
    }

    private static void require(Rel rel, boolean isAllowed) {
        if (!isAllowed) {
            throw new ForbiddenException("make this change in " + rel.table.title());
        }
    }
}
