package org.crosswalk.core.request;

import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Signature;
import org.crosswalk.model.rights.Rights;
import org.jspecify.annotations.Nullable;

/** What becomes of a request that is not a repeat. Nothing may change the rows between this and the run of its edits. */
public sealed interface Intake {
    record Refused(Outcome.Refused refusal) implements Intake {}

    /** It may run, once. */
    final class Accepted implements Intake {
        private final @Nullable String id;
        private final List<Edit> edits;
        private final IdFiller filler;
        private @Nullable Memo memo;

        private Accepted(@Nullable String id, List<Edit> edits, IdFiller filler) {
            this.id = id;
            this.edits = edits;
            this.filler = filler;
        }

        /** Its edits without the expectations, and without the ids that they lack. */
        public List<Edit> changes() {
            return edits.stream().filter(Accepted::isChange).toList();
        }

        private static boolean isChange(Edit edit) {
            return edit instanceof Edit.OfRow || edit instanceof Edit.Undo;
        }

        public List<Edit.Expect> expects() {
            return edits.stream()
                    .filter(Edit.Expect.class::isInstance)
                    .map(Edit.Expect.class::cast)
                    .toList();
        }

        /** Hands over each change with its ids, which depend on the rows as the ones before it have left them. */
        public void forEachChange(VisibleRows rows, Consumer<Edit> run) {
            for (int place = 0; place < edits.size(); place++) {
                if (isChange(edits.get(place))) {
                    run.accept(filler.fill(place, edits.get(place), rows));
                }
            }
        }

        /** Known once it has run. */
        public List<Outcome.Generated> generated() {
            return filler.generated();
        }

        public Edit.Terms terms() {
            return Edit.Terms.in(edits);
        }

        public Signature signature() {
            return Signatures.in(edits);
        }

        /** To be logged with the transaction once that has run, if the request has an id. */
        public @Nullable Memo memo() {
            if (memo == null && id != null) {
                memo = new Memo(id, RequestFingerprint.of(edits), generated());
            }
            return memo;
        }
    }

    /** Null unless the request is a person's. */
    static @Nullable Rights rightsIn(List<Edit> edits) {
        for (Edit edit : edits.reversed()) {
            if (edit instanceof Edit.Author(Rights rights)) {
                return rights;
            }
        }
        return null;
    }

    static Intake of(
            @Nullable String id, List<Edit> edits, VisibleRows rows, VisibleRows heirs, IdMaker ids, Batch batch) {
        List<String> after = Edit.Terms.in(edits).after();
        if (!after.isEmpty() && batch.get(Space.REQUEST.key().text(after.getLast())) == null) {
            return new Refused(new Outcome.Refused(
                    Outcome.Refused.OUT_OF_TURN, "the transaction that it follows has not been committed"));
        }
        Outcome.Refused stale = Expectations.check(edits, rows, heirs);
        LocalDateTime now = !edits.isEmpty() && edits.getLast() instanceof Edit.Arrival(var time) ? time : null;
        return stale != null ? new Refused(stale) : new Accepted(id, edits, new IdFiller(ids, now, batch));
    }
}
