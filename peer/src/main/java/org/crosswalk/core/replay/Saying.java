package org.crosswalk.core.replay;

import java.util.function.BiConsumer;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.LongTexts;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * What a speaker says from a tau on.
 *
 * @param dead the births whose ends then said that they were deleted at their origin
 * @param seam mostly null. If a rewrite has stopped just before this saying: what its events were sent as a difference from
 * @param isOfFormat11 it was stored by that format or an earlier one, and must be taken back or repeated just as it was sent then
 */
record Saying(Tau tau, Said said, Stamps dead, @Nullable Said seam, boolean isOfFormat11) {
    /** Added to the stored number of dead births. */
    private static final int AFTER_FORMAT_11 = 64;

    static final Saying NONE = new Saying(Tau.NONE, Said.NOTHING, Stamps.NONE, null, false);

    /** Gives each peer the events that lead here from an earlier one, or with -1 their retractions. They happen one round later. */
    void emit(Saying earlier, int sign, BiConsumer<Integer, Change> sink) {
        base(earlier).changeTo(said, dead, isOfFormat11, (given, kind, body) -> {
            boolean ends = kind == State.END;
            if (tau.isEdition()
                    && (kind == State.START || kind == State.CHANGE)
                    && !given.isCounted()
                    && given.claim().exists()) {
                Tau root = given.claim().root();
                body.byWriter(root)
                        .forEach((writer, part) -> sink.accept(
                                given.peer(),
                                new Change(given, tau.next(), writer.equals(root) ? kind : State.CHANGE, part, sign)
                                        .heldWith(writer.isDated() ? writer : tau.txn())));
                return;
            }
            Change change = given.isCounted()
                    ? new Change(given, tau.next(), Change.COUNT, given.claim(), ends ? -sign : sign)
                    : new Change(given, tau.next(), kind, body, sign);
            change.start = given.isCounted() && ends ? body.birth() : Tau.NONE;
            sink.accept(given.peer(), change.heldWith(given.claim().heldWith(tau, ends)));
        });
    }

    private Said base(Saying earlier) {
        return seam != null ? seam : earlier.at(tau);
    }

    /** With the events that it has after this one, whatever comes to lie before it. */
    Saying cutFrom(Saying earlier) {
        return new Saying(tau, said, dead, base(earlier), isOfFormat11);
    }

    /** What is left of it at a later tau. */
    Said at(Tau later) {
        return later.isOfSameTxn(tau) ? said : said.settled();
    }

    boolean hasLongText() {
        for (Given given : said.claims()) {
            for (Cell cell : given.claim().cells()) {
                if (cell != null && LongTexts.isLong(cell.content())) {
                    return true;
                }
            }
        }
        return false;
    }

    Encoder write(Encoder out, LongTexts texts) {
        out.number(dead.size() + (isOfFormat11 ? 0 : AFTER_FORMAT_11));
        out.texts = texts;
        for (int i = 0; i < dead.size(); i++) {
            out.tau(dead.get(i));
        }
        said.write(out, tau.txn());
        return seam == null ? out : seam.write(out, tau.txn());
    }

    static Saying read(Tau tau, Decoder in) {
        Stamps dead = Stamps.NONE;
        int head = in.integer();
        boolean isOfFormat11 = head < AFTER_FORMAT_11;
        for (int left = in.within(isOfFormat11 ? head : head - AFTER_FORMAT_11); left > 0; left--) {
            dead = dead.with(Stamps.of(in.tau()));
        }
        return new Saying(
                tau, Said.read(in, tau.txn()), dead, in.hasMore() ? Said.read(in, tau.txn()) : null, isOfFormat11);
    }
}
