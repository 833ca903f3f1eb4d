package org.crosswalk.core.upgrade;

import org.crosswalk.core.deposits.OldDeposits;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.picture.LogWriter;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Tau;

/** The pages of this peer's old log that a store has: from the conversion, or from the neighbours that kept them. */
record OldLog(Plan plan, Batch batch) {
    /** Of the page that has the defaults which columns came with. */
    private static final long CLOCK_OF_DEFAULTS = 1;

    /** Logs those that the log lacks. A page is understood only after all before it, so all are read. It commits the batch. */
    void translateMissing() {
        boolean[] isAnyMissing = {false};
        batch.scan(Space.OLD_PAGE.key(), OldDeposits.key(CLOCK_OF_DEFAULTS + 1), (key, _) -> {
            isAnyMissing[0] = !LogWriter.has(batch, Tau.stamp(Decoder.ofKey(key).fixed64(), plan.self));
            return !isAnyMissing[0];
        });
        if (!isAnyMissing[0]) {
            return;
        }
        Chunks.clear(batch, Space.OLD_EVENT.key());
        Translator translator = new Translator(plan, batch);
        Chunks.forEach(batch, Space.OLD_PAGE.key(), (_, record) -> {
            OldDeposits.Page stored = OldDeposits.Page.read(record);
            if (stored.clock() == CLOCK_OF_DEFAULTS) {
                translator.takeDefaults(stored.bytes());
            } else {
                OldPage page =
                        stored.isOfFormatFour() ? FormatFour.read(stored.bytes()) : FormatSix.read(stored.bytes());
                Translator.Translated translated = translator.next(page);
                LogWriter.putIfAbsent(batch, translated.stamp(), translated.changes(), page.memo());
            }
        });
        Chunks.clear(batch, Space.OLD_EVENT.key());
    }
}
