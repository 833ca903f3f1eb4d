package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the news of a row that ends an advert or a pass. It holds while news is only added, and looks at each item once. */
final class Endings {
    static final int[] NONE = {};

    /** The positions of the news that ends something, in order, as far as the first {@code heard} of the row go. */
    static final class Found {
        private final Endings by;
        private int heard;
        private int[] positions = NONE;

        private Found(Endings by) {
            this.by = by;
        }
    }

    /** So many items are compared one by one. */
    private static final int FEW = 6;

    private final List<News> news;
    private @Nullable TokenMap latest;
    /** For each item, the one before it that has the same token. */
    private int[] earlier = NONE;

    private int indexed;

    Endings(List<News> news) {
        this.news = news;
    }

    int[] of(Advert advert) {
        Found found = advert.ends != null && advert.ends.by == this ? advert.ends : new Found(this);
        advert.ends = found;
        if (found.heard < news.size()) {
            found.positions = add(found.positions, advert.witness, found.heard);
            found.heard = news.size();
        }
        return found.positions;
    }

    int[] of(Pass pass) {
        Found found = pass.ends != null && pass.ends.by == this ? pass.ends : new Found(this);
        pass.ends = found;
        if (found.heard < news.size()) {
            found.positions =
                    add(add(found.positions, pass.witness(), found.heard), new long[] {pass.token}, found.heard);
            found.heard = news.size();
        }
        return found.positions;
    }

    /** The positions of the news about one token. */
    int[] of(long token) {
        return add(NONE, new long[] {token}, 0);
    }

    /** Adds the news from a position on that closes one of these sorted tokens. */
    private int[] add(int[] known, long[] tokens, int from) {
        int[] all = known;
        if (news.size() - from <= FEW) {
            for (int i = from; i < news.size(); i++) {
                all = Arrays.binarySearch(tokens, news.get(i).token()) >= 0 ? with(all, i) : all;
            }
            return all;
        }
        TokenMap index = index();
        for (long token : tokens) {
            for (int i = index.get(token); i >= from; i = earlier[i]) {
                all = with(all, i);
            }
        }
        return all;
    }

    private TokenMap index() {
        TokenMap index = latest == null ? new TokenMap(news.size()) : latest;
        latest = index;
        earlier = earlier.length < news.size() ? Arrays.copyOf(earlier, 2 * news.size()) : earlier;
        for (; indexed < news.size(); indexed++) {
            earlier[indexed] = index.put(news.get(indexed).token(), indexed);
        }
        return index;
    }

    private static int[] with(int[] positions, int position) {
        int[] more = Arrays.copyOf(positions, positions.length + 1);
        int at = positions.length;
        for (; at > 0 && more[at - 1] > position; at--) {
            more[at] = more[at - 1];
        }
        more[at] = position;
        return more;
    }
}
