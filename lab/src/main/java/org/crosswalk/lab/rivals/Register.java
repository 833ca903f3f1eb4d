package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.crosswalk.lab.week.Parallel;

/** Numbers the exams that one peer enters, and in the end checks them wherever they should be. */
final class Register {
    private static final int PAGE = 50_000;
    private static final long IDS_FOR_EACH_ORIGIN = 1_000_000_000;

    final Chain chain;
    final int origin;
    private final long first;
    private final AtomicLong next;

    Register(Chain chain, int origin) {
        this.chain = chain;
        this.origin = origin;
        first = origin * IDS_FOR_EACH_ORIGIN;
        next = new AtomicLong(first);
    }

    /** Commits new exams as one transaction, and returns the last one's id. */
    long enter(int rows) throws IOException {
        long from = next.getAndAdd(rows);
        chain.commit(origin, exams(from, from + rows));
        return from + rows - 1;
    }

    /** Throws unless each peer has exactly the exams that were entered at it or before it in the chain. */
    static void check(int peers, List<Register> registers) throws IOException, InterruptedException {
        Parallel checks = new Parallel();
        for (int peer = 0; peer < peers; peer++) {
            int at = peer;
            checks.add(() -> {
                long expected = 0;
                for (Register register : registers) {
                    expected += register.origin <= at ? register.checkAt(at) : 0;
                }
                String count = registers
                        .getFirst()
                        .chain
                        .query(at, "SELECT count(*) FROM exam")
                        .getFirst()
                        .getFirst();
                if (Long.parseLong(count) != expected) {
                    throw new IOException("peer " + at + " has " + count + " rows, not " + expected);
                }
            });
        }
        checks.run(peers);
    }

    private long checkAt(int peer) throws IOException {
        for (long from = first; from < next.get(); from += PAGE) {
            long to = Math.min(from + PAGE, next.get());
            String sql = "SELECT * FROM exam WHERE id >= " + from + " AND id < " + to + " ORDER BY id";
            if (!chain.query(peer, sql)
                    .equals(exams(from, to).stream().map(Exam::cells).toList())) {
                throw new IOException("peer " + peer + " has a wrong or missing row in " + sql);
            }
        }
        return next.get() - first;
    }

    private static List<Exam> exams(long from, long to) {
        return LongStream.range(from, to).mapToObj(Exam::new).toList();
    }
}
