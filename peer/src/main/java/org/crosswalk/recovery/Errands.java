package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Inventory;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** The things that recovery sends as messages, so that they are durable and keep their place among the others. */
final class Errands {
    private static final int RETURN = 1;
    private static final int REMIND = 7;
    private static final int SUPPLIED = 2;
    private static final int GIVEN = 3;
    private static final int SWEEP = 4;
    private static final int REVISED = 5;
    private static final int STARTS = 8;
    private static final int RELAYED = 9;

    private final Recovery.Parts parts;
    private final Pages pages;
    private final Depositor depositor;
    private final RelayedDeposits relayed;
    private final Rebuild rebuild;
    private final Revision revision;
    private final Runnable startOver;

    Errands(
            Recovery.Parts parts,
            Pages pages,
            Depositor depositor,
            RelayedDeposits relayed,
            Rebuild rebuild,
            Revision revision,
            Runnable startOver) {
        this.startOver = startOver;
        this.parts = parts;
        this.pages = pages;
        this.depositor = depositor;
        this.relayed = relayed;
        this.rebuild = rebuild;
        this.revision = revision;
    }

    /** Gives deposits back to their owner. */
    static Encoder giveBack(List<Deposit> deposits) {
        Encoder out = new Encoder().octet(RETURN);
        return out.list(deposits, deposit -> out.bytes(deposit.sealed()));
    }

    /** Gives a neighbour other origins' deposits that it has had. */
    static Encoder giveRelayed(List<Deposit> deposits) {
        Encoder out = new Encoder().octet(RELAYED);
        return out.list(deposits, deposit -> deposit.write(out));
    }

    /** Tells a neighbour what its lost disk had shown. */
    static Encoder remind(List<Stamp> showings) {
        Encoder out = new Encoder().octet(REMIND);
        return out.list(showings, shown -> shown.write(out));
    }

    /** Ends the supply for a recovery. A fellow gathers too, and gives its rows later. */
    static Encoder supplied(long life, boolean isFellow) {
        return new Encoder().octet(SUPPLIED).fixed64(life).flag(isFellow);
    }

    /** Ends the inventory that its carrier has brought. */
    static Encoder given() {
        return new Encoder().octet(GIVEN);
    }

    /** Has the neighbour end all that this peer has sent it before this inventory, and not since. */
    static Encoder sweep(int inventory) {
        return new Encoder().octet(SWEEP).number(inventory);
    }

    /** Ends an inventory under a new definition, and with it the wish that was last heard. The neighbour sweeps at its own pace. */
    static Encoder revised(long definition, int inventory, long wish) {
        return new Encoder()
                .octet(REVISED)
                .fixed64(definition)
                .number(inventory)
                .number(wish);
    }

    /** Says when mappings were added, by their ids. */
    static Encoder starts(Map<Integer, Long> starts) {
        Encoder out = new Encoder().octet(STARTS);
        return out.list(
                List.copyOf(starts.entrySet()),
                start -> out.fixed32(start.getKey()).number(start.getValue()));
    }

    BooleanSupplier read(Neighbour sender, Stamp carrier, int depth, Decoder in) {
        int kind = in.octet();
        checkArgument(carrier.isRepair() && carrier.origin() == sender.id);
        return switch (kind) {
            case RETURN -> {
                List<Runnable> adoptions = in.list(() -> adoption(sender, in.bytes()));
                yield atOnce(() -> adoptions.forEach(Runnable::run));
            }
            case RELAYED -> {
                List<Deposit> deposits = in.list(() -> Deposit.read(in));
                checkArgument(deposits.stream().allMatch(Deposit::isRelayed));
                yield atOnce(() -> relayed.takeBack(sender, deposits));
            }
            case REMIND -> {
                List<Stamp> showings = in.list(() -> Stamp.read(in));
                yield atOnce(() -> rebuild.remind(showings));
            }
            case SUPPLIED -> {
                long life = in.fixed64();
                boolean isFellow = in.flag();
                yield atOnce(() -> rebuild.supplied(sender, life, isFellow));
            }
            case GIVEN -> atOnce(() -> sender.set(Neighbour.Fact.GIVEN, carrier.clock()));
            case SWEEP -> sweeping(sender, in.integer(), carrier, depth);
            case REVISED -> {
                long definition = in.fixed64();
                int inventory = in.integer();
                long wish = in.number();
                yield atOnce(() -> revision.given(sender, definition, inventory, wish));
            }
            case STARTS -> {
                Map<Integer, Long> starts = ImmutableMap.copyOf(in.list(() -> Map.entry(in.fixed32(), in.number())));
                yield atOnce(() -> new Starts(parts).hear(sender, starts, rebuild.stage() == Stage.GATHERING));
            }
            default -> throw new IllegalArgumentException("there is no errand of kind " + kind);
        };
    }

    private Runnable adoption(Neighbour keeper, byte[] sealed) {
        Pages.Opened page = pages.open(sealed);
        return () -> {
            boolean wasLacking = pages.adopt(page);
            depositor.returned(keeper, page.clock(), wasLacking);
            if (wasLacking && rebuild.hasReplayedPast(page.clock())) {
                startOver.run();
            }
        };
    }

    private BooleanSupplier sweeping(Neighbour sender, int inventory, Stamp carrier, int depth) {
        BiPredicate<RowId, Derivation> isLeftOver = (_, next) -> Inventory.isLeftOver(next, sender.id, inventory);
        RowWalk walk = new RowWalk(parts.shared());
        return () -> {
            parts.completion()
                    .spread(
                            carrier,
                            depth + 1,
                            parts.exchange().inventory().withdraw(walk.next(), isLeftOver, carrier));
            return walk.isDone();
        };
    }

    private static BooleanSupplier atOnce(Runnable errand) {
        return () -> {
            errand.run();
            return true;
        };
    }
}
