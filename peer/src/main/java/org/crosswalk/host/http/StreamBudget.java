package org.crosswalk.host.http;

import com.google.common.util.concurrent.AtomicLongMap;

/** Bounds what people's streams of changes keep in memory. One person may have half of it. */
final class StreamBudget {
    private static final int BYTES_OF_A_KEY = 64;
    /** What waits for a client that does not read is outside the heap, and counts a quarter. */
    private static final int BYTES_OF_A_STREAM = 256 << 10;

    private final long mostBytes;
    private final AtomicLongMap<String> byPerson = AtomicLongMap.create();
    private long bytes;

    StreamBudget(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** One stream's part. */
    final class Share {
        private final String person;
        private long taken;
        private boolean isClosed;

        Share(String person) {
            this.person = person;
        }

        /** Returns false, and stays as it is, if there is no room for so many keys. */
        boolean resize(long keys) {
            synchronized (StreamBudget.this) {
                long more = BYTES_OF_A_STREAM + keys * BYTES_OF_A_KEY - taken;
                boolean fits = !isClosed && bytes + more <= mostBytes && byPerson.get(person) + more <= mostBytes / 2;
                take(fits ? more : 0);
                return fits;
            }
        }

        void close() {
            synchronized (StreamBudget.this) {
                isClosed = true;
                take(-taken);
            }
        }

        private void take(long more) {
            taken += more;
            bytes += more;
            byPerson.addAndGet(person, more);
        }
    }
}
