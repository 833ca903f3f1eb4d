package org.crosswalk.host.rocks;

import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The store has failed. Unless that was in making a copy, it has to be closed, and may then be opened again. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isDamage;

    private StoreException(String message, Exception cause, boolean isDamage) {
        super(message, cause);
        this.isDamage = isDamage;
    }

    /** Opening the store again would succeed, and mend nothing. */
    public boolean isDamage() {
        return isDamage;
    }

    static StoreException of(Exception cause) {
        if (cause instanceof StoreException known) {
            return known;
        }
        Status status = cause instanceof RocksDBException ofRocks ? ofRocks.getStatus() : null;
        return status != null && status.getCode() == Status.Code.Corruption
                ? damaged(cause)
                : new StoreException("the store failed: " + cause.getMessage(), cause, false);
    }

    static StoreException lostWrites() {
        return damaged(new IOException("its log has lost writes that were synced"));
    }

    /** The open store is still whole, and may have the only copy of some edits, so it is not to be closed for this. */
    static StoreException ofCopy(Exception cause) {
        return new StoreException(
                "no backup was made, since a copy of the store does not open whole (" + cause.getMessage()
                        + "). If this repeats, the store is damaged. Keep the peer running until its status has"
                        + " nothing on one disk. Then stop it, move its data folder away and start it again;"
                        + " it recovers from its neighbours. If it has none, export its tables first",
                cause,
                false);
    }

    static StoreException damaged(Exception cause) {
        return new StoreException(
                "the store is damaged (" + cause.getMessage()
                        + "). Stop the peer, move its data folder away and start it again,"
                        + " on a backup if there is one; it then recovers from its neighbours",
                cause,
                true);
    }
}
