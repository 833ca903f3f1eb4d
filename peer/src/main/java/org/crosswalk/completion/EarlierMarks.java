package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The stable marks as they were while a laptop's backlog grew. All that was stable then had made its messages, and relies on nothing
 * later. So a laptop that has been sent the messages up to then may show just that, and takes its backlog in many small steps.
 */
final class EarlierMarks {
    private final Batch batch;
    private final int laptop;
    private final int rowsBetween;

    /** How many rows the backlog has gained since the marks were last noted, and the board's count of marks then. */
    private long rows;

    private long markCount;

    /** The notes before this number are deleted, and a scan would have to step over them all. */
    private long firstNumber;

    EarlierMarks(Batch batch, int laptop, int rowsBetween) {
        this.batch = batch;
        this.laptop = laptop;
        this.rowsBetween = rowsBetween;
    }

    /** The backlog has gained this message. */
    void count(Message message) {
        rows += message.weight();
    }

    /** This peer's own mark is brought up to date first, since an import can make much in the time between two. */
    void noteIfDue(Board board, int self) {
        if (rows >= rowsBetween) {
            board.stabilise(List.of(requireNonNull(board.page(self))));
        }
        if (rows >= rowsBetween && board.markCount() > markCount) {
            Encoder out = new Encoder();
            List<Board.Page> marked =
                    board.pages().stream().filter(page -> page.markedAt > 0).toList();
            out.list(marked, page -> new Stamp(board.stable(page), page.origin).write(out));
            batch.put(key(batch.counter(Completion.LAST_NUMBER)), out);
            rows = 0;
            markCount = board.markCount();
        }
    }

    /** Takes out all that were noted before the next message after this number was made, and returns the latest. */
    List<Stamp> takeUpTo(long number) {
        List<Stamp> latest = new ArrayList<>();
        batch.scan(Space.EARLIER_MARKS.key().fixed32(laptop), key(firstNumber), (key, value) -> {
            long at = new Decoder(key, key.length - Long.BYTES).fixed64();
            if (at <= number) {
                Decoder in = new Decoder(value);
                latest.clear();
                latest.addAll(in.list(() -> Stamp.read(in)));
                batch.delete(key);
                firstNumber = at;
            }
            return at <= number;
        });
        return latest;
    }

    void dropAll() {
        var _ = takeUpTo(Long.MAX_VALUE);
    }

    private Encoder key(long number) {
        return Space.EARLIER_MARKS.key().fixed32(laptop).fixed64(number);
    }
}
