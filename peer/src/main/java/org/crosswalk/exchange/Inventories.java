package org.crosswalk.exchange;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a changed rule no longer gives. Its peer, the <em>supplier</em>, opens an <em>inventory</em> of the table that it writes, gives
 * everything again, and ends the inventory. What has not come since the opening is then {@linkplain Withdrawal withdrawn}. What has
 * come is no news, so rows that the change leaves alone cost nothing further on.
 */
public final class Inventories {
    /** In place of a peer: the log, as the supplier of the defaults in own rows. */
    public static final int LOG = 0;

    /** {@code end} is the repair that brings the last of it, or {@link Stamp#LAST} until that is known. */
    record Inventory(int supplier, int table, long number, Stamp end) {
        static Inventory read(byte[] value) {
            Decoder in = new Decoder(value);
            return new Inventory(in.fixed32(), in.fixed32(), in.number(), Stamp.read(in));
        }

        Encoder write(Encoder out) {
            return end.write(out.fixed32(supplier).fixed32(table).number(number));
        }
    }

    private static final String OPEN = "open inventories";
    private static final String HAS_TICKS = "inventories have ticks";
    private static final int KEYS_AT_A_TIME = 5_000;

    private final Batch batch;
    private final int self;
    private final Embargo embargo;

    Inventories(Exchange.Parts parts, Embargo embargo) {
        this.embargo = embargo;
        batch = parts.batch();
        self = parts.policy().self();
    }

    /** It replaces an earlier one of the same table. */
    public void open(int supplier, Collection<Integer> tables) {
        long number = batch.count("inventories", 1);
        for (int table : tables) {
            batch.count(OPEN, find(supplier, table) == null ? 1 : 0);
            put(new Inventory(supplier, table, number, Stamp.LAST));
        }
        batch.setCounter(HAS_TICKS, 1);
    }

    public void end(int supplier, Stamp last) {
        of(supplier).forEach(open -> put(new Inventory(supplier, open.table(), open.number(), last)));
    }

    /** For a supplier that has started over, and takes back all that it had sent. */
    public void abandon(int supplier) {
        of(supplier).forEach(this::close);
    }

    /** Ticks off an advert that has been given, be it new or not. */
    void tick(RowId row, Advert advert) {
        Inventory open = batch.hasNone(OPEN) ? null : of(row, advert);
        if (open != null) {
            batch.put(tick(open, row, advert), Batch.NOTHING);
        }
    }

    /** For a stand-in, which stays or goes with the advert that it was made for. */
    void tickAlike(RowId row, Advert model, Advert standIn) {
        Inventory open = batch.hasNone(OPEN) ? null : of(row, model);
        if (open == null || isTicked(open, row, model)) {
            tick(row, standIn);
        }
    }

    /** The inventory in which an advert would be ticked off. */
    @Nullable
    Inventory of(RowId row, Advert advert) {
        if (advert.way == Advert.Way.RECEIVED) {
            return find(embargo.senderOf(advert), row.owner());
        }
        return advert.witness.length > 0
                ? find(self, row.owner())
                : advert.entry.kind() == Entry.Kind.DEFAULT ? find(LOG, row.owner()) : null;
    }

    boolean isTicked(Inventory inventory, RowId row, Advert advert) {
        return batch.get(tick(inventory, row, advert)) != null;
    }

    public boolean isAnyOpen() {
        return batch.counter(OPEN) != 0;
    }

    /** What replaces the rest must show before that goes. */
    public boolean isAnyComplete(Predicate<Stamp> isShown) {
        return !complete(isShown).isEmpty();
    }

    List<Inventory> complete(Predicate<Stamp> isShown) {
        return batch.hasNone(OPEN)
                ? List.of()
                : all(Space.INVENTORY.key()).stream()
                        .filter(inventory -> !inventory.end().equals(Stamp.LAST) && isShown.test(inventory.end()))
                        .toList();
    }

    /** Unless another has replaced it. */
    void close(Inventory inventory) {
        if (inventory.equals(find(inventory.supplier(), inventory.table()))) {
            batch.delete(key(inventory.supplier()).fixed32(inventory.table()));
            batch.count(OPEN, -1);
        }
    }

    public boolean hasLitter() {
        return batch.counter(HAS_TICKS) != 0 && batch.counter(OPEN) == 0;
    }

    public void clearSomeLitter() {
        List<byte[]> keys = new ArrayList<>();
        batch.scan(Space.TICK.key(), Space.TICK.key(), (key, _) -> keys.add(key) && keys.size() < KEYS_AT_A_TIME);
        keys.forEach(batch::delete);
        batch.setCounter(HAS_TICKS, keys.size() == KEYS_AT_A_TIME ? 1 : 0);
    }

    private @Nullable Inventory find(int supplier, int table) {
        byte[] value = batch.get(key(supplier).fixed32(table));
        return value == null ? null : Inventory.read(value);
    }

    private List<Inventory> of(int supplier) {
        return all(key(supplier));
    }

    private List<Inventory> all(Encoder prefix) {
        List<Inventory> found = new ArrayList<>();
        batch.forEach(prefix, (_, value) -> found.add(Inventory.read(value)));
        return found;
    }

    private void put(Inventory inventory) {
        batch.put(key(inventory.supplier()).fixed32(inventory.table()), inventory.write(new Encoder()));
    }

    private static Encoder key(int supplier) {
        return Space.INVENTORY.key().fixed32(supplier);
    }

    /** The stamps are not hashed, since a large own transaction gets its own filled in afterwards. */
    private static Encoder tick(Inventory inventory, RowId row, Advert advert) {
        Entry entry = advert.entry;
        Encoder rest = new Encoder()
                .longs(advert.witness)
                .number(advert.born.phase())
                .signed(entry.column())
                .text(entry.kind() + " " + entry.sharing())
                .value(entry.value())
                .number(entry.conversions())
                .number(entry.depth())
                .flag(entry.patch());
        Encoder key = row.write(Space.TICK.key().number(inventory.number()))
                .fixed64(Hashing.komihash5_0().hashBytesToLong(rest.toBytes()));
        return advert.bornIn().write(entry.target().write(entry.source().write(key)));
    }
}
