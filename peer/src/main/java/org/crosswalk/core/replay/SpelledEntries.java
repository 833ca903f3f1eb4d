package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;

/**
 * An index has a code under its usual id, so that one scan gives the rows of all spellings. If an entry has codes, a byte follows its values
 * that says which they are. Else the row's key follows at once.
 */
public final class SpelledEntries {
    /** The spelling without codes: the first byte of a row's key. */
    static final int USUAL = Space.ROW.code;

    private static final int WITH_CODES = 0x80;
    private static final int MOST_COLUMNS = 7;

    private SpelledEntries() {}

    static int of(List<Value> values) {
        int codes = 0;
        for (int i = 0; i < Math.min(values.size(), MOST_COLUMNS); i++) {
            codes |= Unknown.CODE.is(values.get(i)) ? 1 << i : 0;
        }
        return codes == 0 ? USUAL : WITH_CODES | codes;
    }

    /** Writes the values as all their spellings have them. */
    static Encoder writeUsual(Encoder out, List<Value> values) {
        for (int i = 0; i < values.size(); i++) {
            out.value(i < MOST_COLUMNS ? Unknown.usual(values.get(i)) : values.get(i));
        }
        return out;
    }

    /** Follows the values with the spelling and a row's key. */
    static Encoder write(Encoder out, int spelling, byte[] row) {
        return (spelling == USUAL ? out : out.octet(spelling)).raw(row);
    }

    /** The key of the row in a record whose values end here. */
    static Key rowIn(byte[] record, int end) {
        return new Key(Arrays.copyOfRange(record, record[end] == USUAL ? end : end + 1, record.length));
    }

    /** Before format 19, an index had a code as it is. Its usual id sorts before it. */
    public static void moveToUsualId(Batch batch, byte[] key, byte[] value) {
        Decoder in = Decoder.ofKey(key);
        Encoder head = Space.INDEX.key().number(in.number()).number(in.number());
        List<Value> values = new ArrayList<>(2);
        for (int tag = in.octet(); tag != USUAL && tag < WITH_CODES; tag = in.octet()) {
            values.add(in.value(tag));
        }
        if (of(values) != USUAL) {
            writeUsual(head, values);
            batch.delete(key);
            batch.put(write(head, of(values), rowIn(key, head.size()).bytes()), value);
        }
    }
}
