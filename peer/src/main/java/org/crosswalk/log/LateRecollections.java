package org.crosswalk.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a list of the rows that may have {@link MissingRecollections}, and makes the writes of the transactions in which this peer
 * logs those by itself. A row is listed when it changes, and all are gone through when the rules that recall have changed.
 */
public final class LateRecollections {
    private static final int ROWS_IN_A_TRANSACTION = 200;

    /** The digest of the rules for which all rows have been gone through. */
    private static final String WALKED = "recalled for";

    private final Exchange.Parts parts;
    private final Batch batch;
    private final Admission admission;
    private final MissingRecollections missing;
    private final StrayPatches strays;
    private final UnflaggedRows unflagged;
    private final long digest;
    private @Nullable RowWalk walk;

    /** The keys before this are deleted, and a scan would have to step over them all. Null if no row is listed. */
    private byte @Nullable [] first = listed().toBytes();

    public LateRecollections(Plan plan, Exchange.Parts parts, Tables tables, Admission admission) {
        this.parts = parts;
        this.admission = admission;
        batch = parts.batch();
        missing = new MissingRecollections(plan, parts, tables, admission);
        strays = new StrayPatches(plan, parts);
        unflagged = new UnflaggedRows(plan, parts.rows(), tables, admission);
        digest = Stream.concat(
                                RecallingCell.in(plan.rules(), _ -> true).values().stream(),
                                plan.rules().stream().filter(Rule::recallsOwnRow))
                        .mapToLong(way -> Hashing.sha256()
                                .hashString(way.toString(), UTF_8)
                                .asLong())
                        .sum()
                + strays.tables.stream().mapToLong(table -> table).sum();
        first = digest == 0 ? null : first;
    }

    /** Is told of each row that admission has looked at. */
    public void note(RowId row) {
        if (missing.mayLack(row) || strays.hasAny(row)) {
            list(row);
        }
    }

    /** Is told of each row that a neighbour has sent something for. A stray patch then has its key before its transaction shows. */
    public void noteArrival(RowId row) {
        if (row.isOfTable() && strays.hasAny(row)) {
            list(row);
        }
    }

    /** Takes note of what another has listed, on a branch that is merged. */
    public void adopt(LateRecollections other) {
        if (other.first != null) {
            reachBack(other.first);
        }
    }

    public boolean isOwed() {
        return first != null || batch.counter(WALKED) != digest;
    }

    /**
     * Does one slice, and returns the writes of each transaction that is to be logged in this turn. The stray patches of one source get
     * their own, since a peer further on holds it with them. A restart begins the walk again.
     */
    public List<List<Transaction.Write>> work() {
        SetMultimap<Stamp, Transaction.Write> ofStrays =
                MultimapBuilder.treeKeys().linkedHashSetValues().build();
        List<Transaction.Write> writes = new ArrayList<>();
        if (batch.counter(WALKED) != digest) {
            walkOn(writes);
        }
        for (RowId row : take()) {
            strays.addWrites(row, ofStrays);
            missing.look(row);
            listChildrenOnce(row);
        }
        writes.addAll(missing.take());
        return Stream.concat(ofStrays.asMap().values().stream(), Stream.of(writes))
                .filter(each -> !each.isEmpty())
                .map(List::copyOf)
                .toList();
    }

    private void walkOn(List<Transaction.Write> writes) {
        RowWalk rows = walk == null
                ? new RowWalk(
                        parts,
                        table -> missing.concerns(table)
                                || unflagged.concerns(table)
                                || strays.tables.contains(table.id()))
                : walk;
        walk = rows;
        List<RowId> next = digest == 0
                ? List.of()
                : rows.next().stream().map(Row::id).filter(RowId::isOfTable).toList();
        next.stream().filter(missing::mayLack).map(admission::resolve).forEach(this::list);
        next.stream().filter(strays::hasAny).forEach(this::list);
        next.forEach(missing::lookAtParents);
        next.forEach(row -> unflagged.write(row).ifPresent(writes::add));
        if (digest == 0 || rows.isDone()) {
            batch.setCounter(WALKED, digest);
        }
    }

    private List<RowId> take() {
        List<byte[]> keys = new ArrayList<>();
        if (first != null) {
            batch.scan(
                    listed(),
                    new Encoder().raw(first),
                    (key, _) -> keys.add(key) && keys.size() < ROWS_IN_A_TRANSACTION);
        }
        keys.forEach(batch::delete);
        first = keys.size() < ROWS_IN_A_TRANSACTION ? null : keys.getLast();
        return keys.stream()
                .map(key -> RowId.read(new Decoder(key, listed().size())))
                .filter(row -> parts.catalogue().hasRelation(row.owner()))
                .toList();
    }

    /** A parent changes with each new child, which is listed by itself. */
    private void listChildrenOnce(RowId parent) {
        List<Encoder> done = new ArrayList<>();
        missing.childrenByPatch(parent).forEach(patch -> {
            Encoder key = patch.getKey().write(parent.write(Space.CURSOR.key().text("recalled with children")));
            byte[] known = batch.get(key);
            if (known == null || new Decoder(known).fixed64() != digest) {
                patch.getValue().forEach(this::list);
                done.add(key);
            }
        });
        done.forEach(key -> batch.put(key, new Encoder().fixed64(digest)));
    }

    private void list(RowId row) {
        Encoder key = row.write(listed());
        batch.put(key, Batch.NOTHING);
        reachBack(key.toBytes());
    }

    private void reachBack(byte[] key) {
        first = first == null || Arrays.compareUnsigned(key, first) < 0 ? key : first;
    }

    private static Encoder listed() {
        return Space.CURSOR.key().text("to recall");
    }
}
