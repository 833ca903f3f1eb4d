package org.crosswalk.host.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A request's body as it arrives. Its memory is counted until the request has been answered. */
final class Upload {
    static final int MAX_BYTES = 64 << 20;

    /** The memory that all the bodies of one server may take. It belongs to the event loop. */
    static final class Budget {
        private long leftBytes = 2L * MAX_BYTES;
    }

    /** Large bodies that have used up the budget must not keep out the small ones. */
    private static final int UNCOUNTED_BYTES = 64 << 10;

    private final Budget budget;
    private byte[] bytes = {};
    private int length;
    private int countedBytes;
    private boolean mayBeCounted;

    Upload(Budget budget) {
        this.budget = budget;
    }

    /** Makes room for the next request's body, or says why there is none. One that needs no token takes nothing of the budget. */
    void begin(long size, boolean needsToken) {
        mayBeCounted = needsToken;
        expect(size);
    }

    private void expect(long size) {
        if (size > MAX_BYTES) {
            throw ApiError.tooLarge("a request may have up to " + (MAX_BYTES >> 20) + " MiB");
        }
        if (size > UNCOUNTED_BYTES) {
            if (!mayBeCounted) {
                throw ApiError.tooLarge("this address takes no body");
            }
            if (size - countedBytes > budget.leftBytes) {
                throw ApiError.overloaded();
            }
            budget.leftBytes -= size - countedBytes;
            countedBytes = (int) size;
        }
        bytes = Arrays.copyOf(bytes, (int) size);
    }

    void add(ByteBuf part) {
        int needed = length + part.readableBytes();
        if (needed > bytes.length) {
            expect(Math.max(needed, Math.min(MAX_BYTES, 2 * bytes.length)));
        }
        part.readBytes(bytes, length, part.readableBytes());
        length = needed;
    }

    byte[] take() {
        byte[] whole = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
        bytes = new byte[0];
        length = 0;
        return whole;
    }

    void release() {
        budget.leftBytes += countedBytes;
        countedBytes = 0;
        bytes = new byte[0];
        length = 0;
    }
}
