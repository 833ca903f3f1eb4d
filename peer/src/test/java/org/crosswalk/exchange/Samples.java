package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.value.Value;

/** Random items. Most parts repeat an earlier one, since an encoding says only what differs. */
public final class Samples {
    /** More than an encoding can name by their place. */
    private static final int CLOCKS = 3 * Writer.RECENT_STAMPS;

    public static final int ORIGINS = 3;

    private final SplittableRandom random;
    private Derivation last = Writer.BLANK;

    public Samples(long seed) {
        random = new SplittableRandom(seed);
    }

    public Stamp stamp() {
        return new Stamp(1_000L * (1 + random.nextInt(CLOCKS)), 1 + random.nextInt(ORIGINS));
    }

    public <T> List<T> some(int most, Supplier<T> each) {
        return new ArrayList<>(
                Stream.generate(each).limit(random.nextInt(most + 1)).toList());
    }

    public static Delivery deliveryFor(RowId row) {
        return new Delivery(row);
    }

    public Delivery delivery() {
        Delivery delivery = new Delivery(rowId());
        delivery.derivations.addAll(some(6, this::derivation));
        delivery.ends = some(3, this::end);
        delivery.parents = some(2, this::rowId);
        return delivery;
    }

    Row row() {
        Row row = new Row(rowId());
        row.derivations.addAll(some(6, this::derivation));
        row.ends = some(3, this::end);
        row.shown = random.nextBoolean() ? some(4, this::value) : null;
        row.passes = rarely(() -> new Pass(fact(0), token(), time(), needs()));
        row.markers = rarely(() -> new Marker(
                column(),
                stamp(),
                stamp(),
                random.nextBoolean(),
                token(),
                Marker.REACHES[random.nextInt(Marker.REACHES.length)],
                token()));
        row.introductions = rarely(() -> new Row.Introduction(random.nextInt(), stamp()));
        row.places = rarely(this::rowId);
        row.members = rarely(this::rowId);
        row.archived = random.nextInt(4) == 0
                ? new Archive.Top(stamp(), stamp(), 1 + random.nextInt(200), needs())
                : row.archived;
        return row;
    }

    Stamp[] needs() {
        return some(3, this::stamp).stream().distinct().toArray(Stamp[]::new);
    }

    Time time() {
        return new Time(stamp(), random.nextInt(3));
    }

    private Derivation derivation() {
        Fact old = last.fact;
        Fact other = fact(random.nextInt(300));
        Fact stamps = either(old, other);
        Fact kind = either(old, other);
        Derivation next = new Derivation(
                new Fact(
                        other.column(),
                        other.value(),
                        stamps.source(),
                        stamps.reference(),
                        kind.flags(),
                        kind.conversions(),
                        kind.depth(),
                        either(old, other).row()),
                either(Tokens.of(last.token, column()), token()),
                either(last.born, time()),
                either(last.shared, tokens()),
                either(last.own, tokens()),
                either(last.needs, needs()));
        next.echo = either(last.echo, either(0L, token()));
        next.route = either(last.route, random.ints(random.nextInt(4)).toArray());
        next.lives = either(last.lives, List.of(needs()));
        next.parent = either(last.parent, either(null, rowId()));
        next.state = either(last.state, random.nextInt(2 * Derivation.RETURNED));
        next.sender = either(last.sender, random.nextInt());
        next.inventory = either(last.inventory, random.nextInt(200));
        next.introduces = either(0, random.nextInt(Integer.MAX_VALUE));
        if (random.nextInt(4) == 0) {
            next.spelt = rowId();
            next.value = value();
        }
        last = next;
        return next;
    }

    private End end() {
        long token = token();
        long version = either(0L, 1 + random.nextLong(1L << 60));
        End end = new End(token, either(Time.NEVER, time()), version, stamp(), version == 0 ? token() : token, needs());
        end.issuer = version == 0 ? 0 : random.nextInt();
        end.isWithdrawal = version != 0 && random.nextBoolean();
        end.state = random.nextInt(2 * End.RETURNED);
        return end;
    }

    private Fact fact(int depth) {
        int flags = random.nextInt(2 * Fact.RESTATED);
        return new Fact(
                column(),
                value(),
                stamp(),
                stamp(),
                flags,
                random.nextInt(Fact.MAX_CONVERSIONS),
                depth,
                either(OriginRow.NONE, token()));
    }

    private RowId rowId() {
        RowId.Kind[] kinds = RowId.Kind.values();
        return new RowId(kinds[random.nextInt(kinds.length)], random.nextInt(), some(3, this::value));
    }

    private Value value() {
        return switch (random.nextInt(4)) {
            case 0 -> Value.NULL;
            case 1 -> new Value.Int(random.nextLong());
            case 2 -> new Value.Text("é".repeat(random.nextInt(5)));
            default -> new Value.Placeholder(random.nextLong(), random.nextLong());
        };
    }

    private int column() {
        return random.nextInt(-1, 200);
    }

    private long token() {
        return random.nextLong();
    }

    private long[] tokens() {
        // Long ones overlap, as those of the ways round a cycle do.
        return random.nextInt(4) > 0
                ? random.longs(random.nextInt(5)).toArray()
                : random.longs(random.nextInt(60), 0, 80)
                        .map(n -> Tokens.mix(0, n))
                        .toArray();
    }

    private <T> List<T> rarely(Supplier<T> each) {
        return some(random.nextInt(3) == 0 ? 2 : 0, each);
    }

    private <T> T either(T usual, T other) {
        return random.nextInt(3) > 0 ? usual : other;
    }
}
