package org.crosswalk.recovery;

import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.upgrade.Upgrade;

/** Turns deposits that have come back into pages of the log. */
record Pages(Recovery.Parts parts, Vault vault) {
    @SuppressWarnings("ArrayRecordComponent")
    record Opened(long clock, byte[] bytes, boolean isConverted) {}

    /** @throws IllegalArgumentException if it is no deposit of this peer's */
    Opened open(byte[] sealed) {
        boolean isOfFormat4 = Vault.isOfFormat4(sealed);
        byte[] page = isOfFormat4
                ? Upgrade.convertAlone(
                        vault.open(sealed), parts.plan(), parts.shared().batch())
                : vault.open(sealed);
        return new Opened(Stamp.read(new Decoder(page)).clock(), page, isOfFormat4);
    }

    /** Whether it is a transaction that the log lacks. */
    boolean isMissing(Opened page) {
        return page.clock() != GivenDefaults.CLOCK && parts.log().find(page.clock()) == null;
    }

    /** Returns whether the log lacked it. A page that was converted with the rest of its log is better than one that is converted alone. */
    boolean adopt(Opened page) {
        if (page.clock() == GivenDefaults.CLOCK) {
            Batch batch = parts.shared().batch();
            // Later, the rows have been made with those that it has.
            if (Rebuild.stage(batch) == Stage.GATHERING) {
                GivenDefaults.adopt(batch, parts.shared().catalogue(), page.bytes());
            }
            return false;
        }
        if (!page.isConverted()) {
            parts.log().replace(page.bytes());
        }
        return parts.log().adopt(page.bytes()) != null;
    }
}
