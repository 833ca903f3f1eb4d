package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The tokens that the derivations of some rows rest on. On a cycle those include what this peer has chosen to send before. An
 * inventory gives them again even where it would now choose others, or they would be withdrawn with all that has come of them.
 */
final class Supports {
    static final Supports NONE = new Supports(Tokens.NONE);

    private final long[] tokens;

    private Supports(long[] tokens) {
        this.tokens = tokens;
    }

    static Supports of(List<Row> rows) {
        LongStream.Builder all = LongStream.builder();
        for (Row row : rows) {
            long[] shared = Tokens.NONE;
            for (Derivation next : row.derivations) {
                Arrays.stream(next.own).forEach(all);
                if (!Arrays.equals(next.shared, shared)) {
                    shared = next.shared;
                    Arrays.stream(shared).forEach(all);
                }
            }
        }
        long[] tokens = all.build().toArray();
        Arrays.sort(tokens);
        return new Supports(tokens);
    }

    boolean isEmpty() {
        return tokens.length == 0;
    }

    boolean has(long token) {
        return Arrays.binarySearch(tokens, token) >= 0;
    }

    boolean has(Premise premise) {
        return has(premise.derivation.token) && (premise.pass == null || has(premise.pass.token));
    }
}
