package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.crosswalk.host.client.ApiException;

/** Commits the outbox at the peer, in order. */
final class Sender {
    private final Outbox outbox;
    private final PeerWriter writer;
    private final RefusedTransactions holds;
    private final OldNews oldNews;
    private final Reattachment reattachment;
    private final Reporter reporter;
    private final Set<Consent> consents;

    /** The peer may have taken the next batches just before a crash. Their edits cannot be made again, since it has gone on from there. */
    private boolean mayHaveForgotten = true;

    /** The peer may have lost the end of some parts with its disk, or the database their beginning in a restore. */
    private boolean mayAwaitAPart = true;

    Sender(
            Outbox outbox,
            PeerWriter writer,
            RefusedTransactions holds,
            OldNews oldNews,
            Reporter reporter,
            Set<Consent> consents)
            throws IOException {
        this.consents = consents;
        reattachment = new Reattachment(outbox, writer.remote(), holds);
        this.outbox = outbox;
        this.writer = writer;
        this.holds = holds;
        this.oldNews = oldNews;
        this.reporter = reporter;
    }

    /** Afterwards each commit is sent or held. A hold may have got through just before a crash, so the holds come before new commits. */
    void send() throws SQLException, IOException, InterruptedException {
        List<Outbox.Batch> batches = outbox.unsent();
        long total = batches.stream().mapToLong(Outbox.Batch::weight).sum();
        if (outbox.isInParts()) {
            writer.beginParts();
        }
        sendInRuns(batches, done -> reporter.progress("Sending to the peer", done, total));
        boolean isInParts = outbox.isInParts();
        if (isInParts || holds.isDue()) {
            holds.retry(writer::sendWhole);
        }
        if (isInParts || mayAwaitAPart) {
            writer.endParts();
            mayAwaitAPart = false;
            outbox.setInParts(false);
            outbox.session().commit();
        }
    }

    private void sendInRuns(List<Outbox.Batch> batches, LongConsumer progress)
            throws SQLException, IOException, InterruptedException {
        long done = 0;
        for (Deque<Outbox.Batch> rest = new ArrayDeque<>(batches); !rest.isEmpty(); ) {
            Deque<Outbox.Batch> some = new ArrayDeque<>(List.of(rest.remove()));
            long weight = some.element().weight();
            while (!rest.isEmpty()
                    && some.size() < CommitRun.MOST_COMMITS
                    && weight + rest.element().weight() <= CommitRun.MOST_WEIGHT) {
                weight += rest.element().weight();
                some.add(rest.remove());
            }
            sendAll(some);
            done += weight;
            progress.accept(done);
        }
    }

    private void sendAll(Deque<Outbox.Batch> batches) throws SQLException, IOException, InterruptedException {
        var stored = outbox.commits(batches.stream().map(Outbox.Batch::id).toList());
        Function<Outbox.Batch, List<Changes>> commits = batch -> Objects.requireNonNull(stored.get(batch.id()));
        for (boolean isRefused = false; !batches.isEmpty(); ) {
            Outbox.Batch first = batches.element();
            if (!first.wasSent() && mayHaveForgotten && recall(first, commits.apply(first))) {
                batches.remove();
                continue;
            }
            if (!first.wasSent() && holds.isDue()) {
                holds.retry(writer::sendWhole);
            }
            CommitRun.Result run = writer.sendRun(plainOnes(isRefused ? List.of() : batches, commits));
            outbox.session().commit();
            mayHaveForgotten |= run.isNextRefused();
            isRefused = run.isNextRefused();
            if (!batches.removeIf(batch -> run.transactions().containsKey(batch.id())) && !isRefused) {
                send(batches.remove(), commits.apply(first));
            }
        }
    }

    /** Notes a batch as sent if the peer has it. */
    private boolean recall(Outbox.Batch batch, List<Changes> commits)
            throws SQLException, IOException, InterruptedException {
        UUID id = batch.id();
        Optional<String> transaction = PeerWriter.transactionOf(writer.remote(), id.toString());
        mayHaveForgotten = transaction.isPresent();
        boolean isSettled = mayHaveForgotten
                && holds.settle(id, commits, (_, changes) -> {
                    writer.noteSent(batch, changes, transaction.orElseThrow());
                    return Optional.empty();
                });
        if (isSettled) {
            outbox.dropUnlessSent(id);
            outbox.session().commit();
        }
        return isSettled;
    }

    private SequencedMap<Outbox.Batch, Changes> plainOnes(
            Collection<Outbox.Batch> batches, Function<Outbox.Batch, List<Changes>> commits) {
        SequencedMap<Outbox.Batch, Changes> plain = new LinkedHashMap<>();
        for (Outbox.Batch batch : batches) {
            Changes changes = Changes.inTurn(commits.apply(batch));
            if (batch.wasSent()
                    || batch.weight() > CommitRun.MOST_WEIGHT
                    || isToGoRowByRow(batch, commits.apply(batch))
                    || batch.source().mayHaveBeenSent()
                    || reattachment.concerns(batch)
                    || !holds.isClearOf(changes)) {
                break;
            }
            plain.put(batch, changes);
        }
        return plain;
    }

    /** A first copy is no commit of anybody's. A peer holds a transaction whole, so a row that clashes would take the others along. */
    private static boolean isToGoRowByRow(Outbox.Batch batch, List<Changes> pieces) {
        return batch.source() == Outbox.Source.FIRST_COPY && pieces.size() > 1;
    }

    private void send(Outbox.Batch batch, List<Changes> pieces) throws SQLException, IOException, InterruptedException {
        List<Outbox.Part> parts;
        if (batch.source() == Outbox.Source.LOST_LOG) {
            parts = oldNews.sort(pieces, batch.id());
        } else if (isToGoRowByRow(batch, pieces)) {
            Changes news = reattachment.concerns(batch)
                    ? reattachment.newsIn(Changes.inTurn(pieces), batch.id())
                    : Changes.inTurn(pieces);
            parts = pieces.stream()
                    .filter(news::touches)
                    .map(piece -> new Outbox.Part(List.of(piece), batch.source()))
                    .toList();
        } else if (reattachment.concerns(batch)) {
            parts = List.of(new Outbox.Part(
                    List.of(reattachment.newsIn(pieces.getFirst(), batch.id())), Outbox.Source.APPLICATIONS));
        } else {
            parts = sendOrHalve(batch, pieces);
        }
        List<Outbox.Batch> successors = outbox.split(batch, parts);
        outbox.dropUnlessSent(batch.id());
        outbox.session().commit();
        sendInRuns(successors, _ -> reporter.noteMove());
    }

    /** One that is sent again is older than the holds, and so replaces none of their values. */
    private List<Outbox.Part> sendOrHalve(Outbox.Batch batch, List<Changes> stored)
            throws SQLException, IOException, InterruptedException {
        UUID id = batch.id();
        List<Changes> commits = stored;
        boolean isSettled;
        try {
            isSettled = (batch.wasSent()
                            && writer.enter(id, Changes.inTurn(commits)).isEmpty())
                    || holds.settle(
                            id,
                            commits,
                            batch.source() == Outbox.Source.FORGOTTEN
                                    ? writer::noteForgotten
                                    : (_, changes) -> writer.send(id, changes, batch.time()));
        } catch (ApiException e) {
            if (e.status() != 413) {
                throw e;
            }
            commits = commits.size() == 1 ? commits.getFirst().pieces(outbox.installation()) : commits;
            if (batch.source() != Outbox.Source.FIRST_COPY) {
                if (commits.size() > 1 && !outbox.isInParts() && !consents.contains(Consent.IN_PARTS)) {
                    throw Consent.toPartsIsLacking(
                            "the peer cannot take a commit as one transaction (" + e.getMessage() + ")");
                }
                outbox.setInParts(true);
                writer.beginParts();
            }
            isSettled = commits.size() == 1 && holds.settle(id, commits, writer::sendWhole);
        }
        return isSettled
                ? List.of()
                : Lists.transform(
                        Lists.partition(commits, Math.ceilDiv(commits.size(), 2)),
                        half -> new Outbox.Part(half, batch.source()));
    }
}
