package org.crosswalk.core.delivery;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes the same notices once in a turn. A frame's check, the stale rows and the judgement all ask for them. */
final class NoticeReader {
    /** Decoded, they are about ten times as large. */
    private static final int MOST_BYTES = 256 << 10;

    private final Map<ByteBuffer, List<Notice>> decoded = new HashMap<>();
    private int bytes;

    List<Notice> read(byte[] notices) {
        ByteBuffer key = ByteBuffer.wrap(notices);
        List<Notice> found = decoded.get(key);
        if (found == null) {
            found = Collections.unmodifiableList(Notice.read(notices));
            if (bytes + notices.length <= MOST_BYTES) {
                bytes += notices.length;
                decoded.put(key, found);
            }
        }
        return found;
    }

    void endTurn() {
        if (!decoded.isEmpty()) {
            decoded.clear();
            bytes = 0;
        }
    }
}
