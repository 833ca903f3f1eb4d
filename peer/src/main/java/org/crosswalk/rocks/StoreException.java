package org.crosswalk.rocks;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The store cannot go on. It has to be closed, and may then be opened again. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isDamage;

    StoreException(String message, Exception cause) {
        this(message, cause, false);
    }

    private StoreException(String message, Exception cause, boolean isDamage) {
        super(message, cause);
        this.isDamage = isDamage;
    }

    /** Opening the store again would succeed, and mend nothing. */
    public boolean isDamage() {
        return isDamage;
    }

    static StoreException of(RocksDBException cause) {
        Status status = cause.getStatus();
        return status != null && status.getCode() == Status.Code.Corruption
                ? damaged(cause)
                : new StoreException("the store failed: " + cause.getMessage(), cause);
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
