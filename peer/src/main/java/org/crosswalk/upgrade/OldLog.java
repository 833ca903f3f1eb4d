package org.crosswalk.upgrade;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.crosswalk.core.deposits.OldDeposits;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.value.Tau;
import org.crosswalk.upgrade.picture.LogWriter;

/** The pages of this peer's old log that a store has: from the conversion, or from the neighbours that kept them. */
record OldLog(Plan plan, Batch batch) {
    /** Of the page that has the defaults which columns came with. */
    private static final long CLOCK_OF_DEFAULTS = 1;

    /** Of the page that says since when each mapping has run, which no earlier release logged. */
    private static final long CLOCK_OF_STARTS = 2;

    /** A page takes many times its size until it is written. */
    private static final int PAGE_BYTES_PER_WRITE = 256 << 10;

    /** A mapping that was added to the running network has sent nothing that had ended before, and the repair must not either. */
    void keepStarts(IntToLongFunction byOldId) {
        List<Integer> added = ownMappings()
                .map(version -> OldIds.ofMapping(version.mapping()))
                .filter(id -> byOldId.applyAsLong(id) > CLOCK_OF_STARTS)
                .toList();
        if (!added.isEmpty()) {
            Encoder out = new Encoder().fixed64(CLOCK_OF_STARTS);
            out.list(added, id -> out.fixed32(id).number(byOldId.applyAsLong(id)));
            new OldDeposits.Page(false, out.toBytes()).keep(batch);
        }
    }

    private void logStarts(byte[] page) {
        Decoder in = new Decoder(page, Long.BYTES);
        Map<Integer, Long> clocks = ImmutableMap.copyOf(in.list(() -> Map.entry(in.fixed32(), in.number())));
        List<Change> starts = new ArrayList<>();
        ownMappings().forEach(version -> {
            if (clocks.get(OldIds.ofMapping(version.mapping())) instanceof Long clock) {
                starts.add(Change.lateStart(plan, Plan.oldEditionOf(version.number()), Edition.stampAfter(clock - 1)));
            }
        });
        LogWriter.putIfAbsent(batch, Tau.stamp(CLOCK_OF_STARTS, plan.self), starts, null);
    }

    private Stream<Version> ownMappings() {
        return Atlas.of(plan.network.editions().getFirst()).numbers.versions().stream()
                .filter(version -> plan.peer(version.mapping().source()) == plan.self);
    }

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
        long[] unwrittenBytes = {0};
        Chunks.forEach(batch, Space.OLD_PAGE.key(), (_, record) -> {
            OldDeposits.Page stored = OldDeposits.Page.read(record);
            if (stored.clock() == CLOCK_OF_DEFAULTS) {
                translator.takeDefaults(stored.bytes());
            } else if (stored.clock() == CLOCK_OF_STARTS) {
                logStarts(stored.bytes());
            } else {
                OldPage page =
                        stored.isOfFormatFour() ? FormatFour.read(stored.bytes()) : FormatSix.read(stored.bytes());
                Translator.Translated translated = translator.next(page);
                LogWriter.putIfAbsent(batch, translated.stamp(), translated.changes(), page.memo());
            }
            unwrittenBytes[0] += record.length;
            if (unwrittenBytes[0] >= PAGE_BYTES_PER_WRITE) {
                batch.commit();
                unwrittenBytes[0] = 0;
            }
        });
        Chunks.clear(batch, Space.OLD_EVENT.key());
    }
}
