package org.crosswalk.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.driver.Keeper;
import org.crosswalk.engine.Engine;
import org.crosswalk.engine.Inquiry;
import org.crosswalk.engine.SecondEngine;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Loss;
import org.crosswalk.protocol.Receipt;
import org.jspecify.annotations.Nullable;

/** The endpoints with which a client follows a transaction forwards, or a value backwards, from peer to peer. */
record InquiryEndpoints(Network network, String peer, Keeper keeper) {
    private static final int ROWS_PER_VISIT = 10;

    /** What a row costs depends on the joins behind it, so a turn is bounded by time. */
    private static final long TURN_NS = 10_000_000;

    /** {@code GET /v1/receipt}. */
    CompletableFuture<Reply> receipt(Request request) {
        request.allowParameters("transaction");
        String id = request.requiredParameter("transaction");
        Stamp transaction = RowReader.transaction(network, id);
        return Readiness.instance(keeper)
                .read(engine -> inquire(engine, transaction).receipt())
                .thenCompose(receipt -> {
                    if (receipt == null) {
                        throw new ApiError(404, "not_found", peer + " has committed no transaction " + id);
                    }
                    return byItsRows(transaction, receipt)
                            .thenCompose(whole -> loss(transaction, id, whole)
                                    .thenCompose(loss -> originsOfDeleted(transaction, id)
                                            .thenCompose(
                                                    origins -> withRecipients(transaction, id, whole, loss, origins))));
                });
    }

    /** {@code GET /v1/premises}. */
    CompletableFuture<Reply> premises(Request request) {
        request.allowParameters("transaction", "mapping", "witness");
        Stamp transaction = RowReader.transaction(network, request.requiredParameter("transaction"));
        String mapping = request.requiredParameter("mapping");
        Set<Long> witness = Witnesses.read(request.requiredParameter("witness"));
        if (network.mappings().stream()
                .noneMatch(
                        known -> known.name().equals(mapping) && known.source().equals(peer))) {
            throw ApiError.malformed("no mapping '" + mapping + "' reads " + peer);
        }
        List<Explanation> premises = new ArrayList<>();
        return search(transaction, (inquiry, rows) -> premises.addAll(inquiry.premises(mapping, witness, rows)))
                .thenApply(_ -> Reply.json(200, out -> Explanations.premises(out, premises)));
    }

    /** A row that needs two transactions is held with the later one, and the earlier one has then not arrived either. */
    private CompletableFuture<Receipt> byItsRows(Stamp transaction, Receipt receipt) {
        if (receipt.state() != Receipt.State.SHOWN) {
            return completedFuture(receipt);
        }
        AtomicReference<@Nullable Receipt> keptBack = new AtomicReference<>();
        AtomicBoolean isWithdrawn = new AtomicBoolean();
        AtomicBoolean hasBrought = new AtomicBoolean();
        return search(transaction, (inquiry, rows) -> {
                    keptBack.set(inquiry.keptBack(rows));
                    hasBrought.set(hasBrought.get() || inquiry.hasBrought(rows));
                    isWithdrawn.set(!hasBrought.get());
                    return keptBack.get() != null;
                })
                .thenApply(_ -> Objects.requireNonNullElse(
                        keptBack.get(), isWithdrawn.get() ? new Receipt(Receipt.State.UNAFFECTED, null) : receipt));
    }

    /** A value of its own that has lost, or else one that its insert has displaced. */
    private CompletableFuture<Optional<Loss>> loss(Stamp transaction, String id, Receipt receipt) {
        if (receipt.state() != Receipt.State.SHOWN) {
            return completedFuture(Optional.empty());
        }
        AtomicReference<@Nullable Loss> found = new AtomicReference<>();
        return search(transaction, (inquiry, rows) -> {
                    for (Loss loss : inquiry.losses(rows)) {
                        if (loss.isLossOf(id)) {
                            found.set(loss);
                            return true;
                        } else if (loss.isDisplacedBy(id)) {
                            found.compareAndSet(null, loss);
                        }
                    }
                    return false;
                })
                .thenApply(_ -> Optional.ofNullable(found.get()));
    }

    /** Whoever deletes a derived row may think that it has gone at its origin too. */
    private CompletableFuture<List<String>> originsOfDeleted(Stamp transaction, String id) {
        if (!id.startsWith(peer + ":")) {
            return completedFuture(List.of());
        }
        SortedSet<String> origins = new TreeSet<>();
        return search(transaction, (inquiry, rows) -> {
                    origins.addAll(inquiry.originsOfDeleted(rows));
                    return false;
                })
                .thenApply(_ ->
                        origins.stream().filter(origin -> !origin.equals(peer)).toList());
    }

    private CompletableFuture<Reply> withRecipients(
            Stamp transaction, String id, Receipt receipt, Optional<Loss> loss, List<String> origins) {
        // With this peer in the set from the start, the rules that stay within it are not run.
        SortedSet<String> peers = new TreeSet<>(Set.of(peer));
        List<String> targets = network.mappings().stream()
                .filter(mapping -> mapping.source().equals(peer))
                .map(mapping -> mapping.target())
                .toList();
        Function<Inquiry, List<RowId>> sources =
                inquiry -> Stream.concat(inquiry.aliases().stream(), inquiry.rows().stream())
                        .toList();
        return search(transaction, sources, (inquiry, rows) -> {
                    inquiry.addRecipients(rows, peers);
                    return peers.containsAll(targets);
                })
                .thenApply(_ -> {
                    peers.remove(peer);
                    return Reply.json(
                            200,
                            out -> Answers.receipt(out, id, receipt, loss.orElse(null), origins, List.copyOf(peers)));
                });
    }

    /** Visits a transaction's rows until the visitor is done, with a turn of the engine after every few. */
    private CompletableFuture<Void> search(Stamp transaction, BiPredicate<Inquiry, List<RowId>> isDone) {
        return search(transaction, Inquiry::rows, isDone);
    }

    private CompletableFuture<Void> search(
            Stamp transaction, Function<Inquiry, List<RowId>> which, BiPredicate<Inquiry, List<RowId>> isDone) {
        return Readiness.instance(keeper)
                .read(engine -> which.apply(inquire(engine, transaction)))
                .thenCompose(rows -> search(transaction, rows, 0, isDone));
    }

    private CompletableFuture<Void> search(
            Stamp transaction, List<RowId> rows, int from, BiPredicate<Inquiry, List<RowId>> isDone) {
        if (from >= rows.size()) {
            return completedFuture(null);
        }
        return Readiness.instance(keeper)
                .read(engine -> visit(inquire(engine, transaction), rows, from, isDone))
                .thenCompose(next -> search(transaction, rows, next, isDone));
    }

    /** Returns where to go on. */
    private static int visit(Inquiry inquiry, List<RowId> rows, int from, BiPredicate<Inquiry, List<RowId>> isDone) {
        long startNs = System.nanoTime();
        int next = from;
        do {
            int end = Math.min(rows.size(), next + ROWS_PER_VISIT);
            next = isDone.test(inquiry, rows.subList(next, end)) ? rows.size() : end;
        } while (next < rows.size() && System.nanoTime() - startNs < TURN_NS);
        return next;
    }

    private static Inquiry inquire(Engine engine, Stamp transaction) {
        if (engine instanceof SecondEngine second) {
            return second.inquire(transaction);
        }
        throw new UnsupportedOperationException("the third core gives no receipts yet");
    }
}
