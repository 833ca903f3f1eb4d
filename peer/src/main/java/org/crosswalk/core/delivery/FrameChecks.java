package org.crosswalk.core.delivery;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;

/** What must hold of a frame's parts beyond that they decode. Each check returns its argument, or throws some runtime exception. */
final class FrameChecks {
    private static final long MOST_WINDOWS = 16;

    private final Plan plan;
    private final HeadChecks heads;
    private final NoticeReader reader;

    /** Since the last turn. Many neighbours may tell the same before it is taken. */
    private final Set<ByteBuffer> soundNotices = new HashSet<>();

    FrameChecks(Plan plan, NoticeReader reader) {
        this.reader = reader;
        this.plan = plan;
        heads = new HeadChecks(plan);
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException("the frame has " + otherwise);
        }
    }

    Hello hello(Hello hello) {
        hello.pages().pages().forEach(page -> require(page.origin() >= 0, "a page of nobody"));
        hello.pages().awaited().forEach(this::stamp);
        return hello;
    }

    Tau stamp(Tau stamp) {
        require(stamp.clock() >= 0 && stamp.origin() >= 0, "a negative stamp");
        return stamp;
    }

    /** Several neighbours tell the same, and the entries that this peer has already are never read. */
    Pages.Telling telling(Pages.Telling telling, long knownVersion) {
        require(telling.origin() >= 0, "a page of nobody");
        if (telling.stretch() instanceof Page.Stretch stretch) {
            long version = 0;
            for (Page.Entry entry : stretch.entries()) {
                require(entry.version() > version && entry.wave().origin() == telling.origin(), "a stray notice");
                version = entry.version();
                if (version > knownVersion) {
                    notices(entry.notices());
                }
            }
            require(version <= stretch.reached() && stretch.floor() <= stretch.reached() + 1, "a page out of order");
        }
        return telling;
    }

    byte[] notices(byte[] notices) {
        ByteBuffer bytes = ByteBuffer.wrap(notices);
        if (!soundNotices.contains(bytes)) {
            reader.read(notices);
            soundNotices.add(bytes);
        }
        return notices;
    }

    /** A sender stops once a window of its messages is untaken. Only a recovery keeps those of several connections. */
    void inbox(Link link) {
        if (link.inbox.size() < 2) {
            return;
        }
        LongSummaryStatistics bytes =
                link.inbox.stream().mapToLong(message -> message.body().length).summaryStatistics();
        require(
                bytes.getSum() - bytes.getMax() <= MOST_WINDOWS * Limits.USUAL.untakenBytes(),
                "come after more messages than a window holds");
    }

    void forgetNotices() {
        soundNotices.clear();
    }

    /** An empty body is of a message for an earlier life. */
    byte[] message(Link link, byte[] body) {
        if (body.length > 0) {
            Message message = Message.decode(body);
            stamp(message.wave());
            require(
                    !message.is(Message.FIRST)
                            || (link.isLaptop && message.wave().origin() == link.peer),
                    "a commit that this peer does not seal");
            message.rests().forEach(this::stamp);
            message.changes().forEach(change -> change(link, change));
        }
        return body;
    }

    /** A neighbour writes only what its own mappings to this peer give. */
    private void change(Link link, Change change) {
        if (change.head != Plan.SCOUT) {
            Mapping mapping = plan.mappings.get(change.head / Plan.HEADS - 1);
            require(
                    mapping.source().equals(link.name) && plan.peer(mapping.target()) == plan.self,
                    "a change by another link's mapping");
        }
        // Placeholder parents, too, are made where they are needed, and leave only by a mapping.
        require(change.head != Plan.SCOUT || change.key.length < 2, "a row that no mapping gives");
        require(change.body.cells().length <= change.landing(plan).width, "a row that is wider than its table");
        require(change.head == Plan.SCOUT || heads.fits(change), "a value that its mapping does not write");
        if (change.head == Plan.SCOUT && change.key.length == 0) {
            binding(link, change);
        }
        origin(link, change.tau);
        if (change.body.exists()) {
            origin(link, change.body.root());
        }
        for (Cell first : change.body.cells()) {
            for (Cell cell = first; cell != null; cell = cell.next()) {
                origin(link, cell.author());
            }
        }
    }

    /** A neighbour only offers a value. Which id a code has, and which rows are one, this peer finds by itself. */
    private void binding(Link link, Change change) {
        require(heads.copiesFrom(link), "a value for a placeholder that its sender cannot have passed on");
        require(
                IntStream.range(0, Binding.WIDTH).allMatch(c -> c == Binding.OFFER || change.body.cell(c) == null),
                "more than an offer for a placeholder");
    }

    /** Ranks go by the author of a value, and accepted deletes by the origin of the transaction. */
    private void origin(Link link, Tau stamp) {
        require(
                stamp.isNone() || plan.atlas.numbers.mayRelay(link.peer, stamp.origin(), plan.self),
                "an edit of a peer that does not feed its sender");
    }
}
