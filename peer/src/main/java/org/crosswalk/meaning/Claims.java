package org.crosswalk.meaning;

import java.util.Arrays;
import java.util.function.Predicate;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** A small immutable map from sources to their claims, in the order in which they began. */
record Claims(long[] sources, Claim[] all) {
    static final Claims NONE = new Claims(new long[0], new Claim[0]);

    int indexOf(long source) {
        int at = sources.length - 1;
        while (at >= 0 && sources[at] != source) {
            at--;
        }
        return at;
    }

    Claim get(int at) {
        return at < 0 ? null : all[at];
    }

    /** Replaces a claim, or at -1 adds one. */
    Claims put(int at, long source, Claim claim) {
        int size = at < 0 ? all.length + 1 : all.length;
        Claims next = new Claims(Arrays.copyOf(sources, size), new Claim[size]);
        System.arraycopy(all, 0, next.all, 0, all.length);
        next.sources[at < 0 ? size - 1 : at] = source;
        next.all[at < 0 ? size - 1 : at] = claim;
        return next;
    }

    Claims remove(int at) {
        if (at < 0) {
            return this;
        }
        Claims next = new Claims(new long[all.length - 1], new Claim[all.length - 1]);
        for (int i = 0; i < next.all.length; i++) {
            next.sources[i] = sources[i < at ? i : i + 1];
            next.all[i] = all[i < at ? i : i + 1];
        }
        return next;
    }

    Claims removeIf(Predicate<Claim> test) {
        Claims rest = this;
        for (int at = all.length - 1; at >= 0; at--) {
            rest = test.test(all[at]) ? rest.remove(at) : rest;
        }
        return rest;
    }

    Encoder write(Encoder out) {
        out.longs(sources);
        for (Claim claim : all) {
            claim.write(out, 0);
        }
        return out;
    }

    static Claims read(Decoder in) {
        long[] sources = in.longs();
        Claim[] all = new Claim[sources.length];
        Arrays.setAll(all, _ -> Claim.read(in, 0));
        return new Claims(sources, all);
    }
}
