package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

class WriterTest {
    private static final Stamp EARLY = new Stamp(1_000, 1);
    private static final Stamp LATE = new Stamp(2_000, 1);

    private final Marks marks = new Marks(Set.of(1, 2, 3));
    private final Samples samples = new Samples(1);

    @Test
    void theDeliveriesOfAMessageComeBack() {
        List<Delivery> sent = Stream.generate(samples::delivery).limit(200).toList();
        Decoder in = new Decoder(bytes(sent));
        Reader reader = new Reader(in);

        for (Delivery delivery : sent) {
            assertThat(reader.delivery()).usingRecursiveComparison().isEqualTo(delivery);
        }
        assertThat(in.hasMore()).isFalse();
    }

    @Test
    void aRowComesBack() {
        for (Row row : Stream.generate(samples::row).limit(200).toList()) {
            Encoder out = new Encoder();
            new Writer(out, marks).row(row);
            Decoder in = new Decoder(out.toBytes());

            assertThat(new Reader(in).row(row.id)).usingRecursiveComparison().isEqualTo(row);
            assertThat(in.hasMore()).isFalse();
        }
    }

    @Test
    void whatIsStableIsNeededNoMore() {
        marks.advance(marks.indexOf(EARLY.origin()), EARLY.clock());

        Delivery read = new Reader(new Decoder(bytes(List.of(firing(1, 0))))).delivery();

        assertThat(read.derivations.getFirst().needs).containsExactly(LATE);
    }

    @Test
    void oneMoreCellOfAFiringCostsAFewBytesHoweverLongItsWitnessIs() {
        int more = bytes(List.of(firing(2, 80))).length - bytes(List.of(firing(1, 80))).length;

        assertThat(more).isEqualTo(7);
    }

    @Test
    void aDeliveryThatIsCutShortIsRefused() {
        for (Delivery delivery : Stream.generate(samples::delivery).limit(20).toList()) {
            byte[] whole = bytes(List.of(delivery));
            for (int length = 0; length < whole.length; length++) {
                Reader reader = new Reader(new Decoder(Arrays.copyOf(whole, length)));
                assertThatRuntimeException().isThrownBy(reader::delivery);
            }
        }
    }

    @Test
    void aStampThatWasNeverSpeltOutIsRefused() {
        Encoder out = new RowId(RowId.Kind.TABLE, 1, List.of()).write(new Encoder());
        out.number(1).number(Writer.STAMPS).number(1).value(Value.NULL);
        Reader reader = new Reader(new Decoder(Arrays.copyOf(out.toBytes(), 100)));

        assertThatRuntimeException().isThrownBy(reader::delivery);
    }

    private static Delivery firing(int cells, int hops) {
        Delivery delivery = new Delivery(new RowId(RowId.Kind.TABLE, 1, List.of(new Value.Int(1))));
        long[] shared = LongStream.range(0, hops).map(hop -> Tokens.mix(hop, 1)).toArray();
        for (int column = 0; column < cells; column++) {
            delivery.derivations.add(new Derivation(
                    new Fact(column, new Value.Int(7), LATE, LATE, 0, 0, 0),
                    Tokens.of(Tokens.mix(0, 2), column),
                    Time.of(LATE),
                    shared,
                    new long[] {Tokens.ofEdit(LATE, 0, 0, column)},
                    new Stamp[] {EARLY, LATE}));
        }
        return delivery;
    }

    private byte[] bytes(List<Delivery> deliveries) {
        Encoder out = new Encoder();
        deliveries.forEach(new Writer(out, marks)::delivery);
        return out.toBytes();
    }
}
