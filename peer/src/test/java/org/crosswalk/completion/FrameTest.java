package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Samples;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

class FrameTest {
    private final Samples samples = new Samples(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Marks marks = new Marks(Set.of(1, 2, 3));

    @Test
    void aFrameComesBack() {
        Packer packer = new Packer();
        Unpacker unpacker = new Unpacker();
        for (int i = 0; i < 100; i++) {
            // A new connection begins a new stream.
            packer = i % 30 == 0 ? new Packer() : packer;
            Frame frame = frame();
            Decoder in = new Decoder(frame.toBytes(packer));

            assertThat(Frame.read(in, unpacker)).usingRecursiveComparison().isEqualTo(frame);
            assertThat(in.hasMore()).isFalse();
        }
    }

    @Test
    void aFrameThatIsCutShortIsRefused() {
        for (int i = 0; i < 10; i++) {
            byte[] whole = frame().toBytes(new Packer());
            for (int length = 0; length < whole.length; length++) {
                Decoder in = new Decoder(Arrays.copyOf(whole, length));
                assertThatRuntimeException().isThrownBy(() -> Frame.read(in, new Unpacker()));
            }
        }
    }

    @Test
    void whatIsToldAgainTakesLittleRoom() {
        Frame frame = new Frame();
        frame.notices = Stream.generate(this::notice).limit(20).toList();
        Packer packer = new Packer();
        int first = frame.toBytes(packer).length;

        assertThat(frame.toBytes(packer)).hasSizeLessThan(first / 10);
    }

    @Test
    void theLengthOfAFrameSaysNothingOfWhetherTwoValuesAreAlike() {
        String secret = "a grade that nobody may learn by guessing at it";

        assertThat(lengthWith(secret, secret))
                .isEqualTo(
                        lengthWith(secret, new StringBuilder(secret).reverse().toString()));
    }

    @Test
    void aFrameWithoutTheStartOfItsStreamIsRefused() {
        Frame frame = new Frame();
        frame.notices = List.of(notice(), notice());
        Packer packer = new Packer();
        frame.toBytes(packer);
        Decoder second = new Decoder(frame.toBytes(packer));

        assertThatRuntimeException().isThrownBy(() -> Frame.read(second, new Unpacker()));
    }

    private int lengthWith(String one, String other) {
        Frame frame = new Frame();
        Notice notice = new Notice.After(Stamp.FIRST, Stamp.LAST, 1, List.of());
        frame.notices = List.of(notice, notice);
        List<Delivery> deliveries = Stream.of(one, other)
                .map(key -> Samples.deliveryFor(new RowId(RowId.Kind.TABLE, 1, List.of(new Value.Text(key)))))
                .toList();
        frame.messages = List.of(Message.of(Stamp.FIRST, 1, 0, deliveries, marks));
        return frame.toBytes(new Packer()).length;
    }

    private Frame frame() {
        Frame frame = new Frame();
        frame.clock = number();
        frame.taken = number();
        frame.backlog = number();
        frame.hasUnsent = random.nextBoolean();
        frame.interests = samples.some(3, samples::stamp);
        frame.marks = samples.some(3, samples::stamp);
        frame.notices = samples.some(4, this::notice);
        frame.seals = samples.some(3, samples::stamp);
        frame.wills = samples.some(3, () -> new Frame.Will(samples.stamp(), random.nextInt(), number()));
        frame.acknowledgements = samples.some(3, () -> new Frame.Acknowledgement(random.nextInt(), number()));
        frame.messages = samples.some(2, this::message);
        return frame;
    }

    private Message message() {
        return Message.of(samples.stamp(), small(), small(), samples.some(2, samples::delivery), marks)
                .numbered(number());
    }

    private Notice notice() {
        List<Part> parts = samples.some(2, this::part);
        return random.nextBoolean()
                ? new Notice.After(samples.stamp(), samples.stamp(), random.nextInt(), parts)
                : new Claim(samples.stamp(), random.nextInt(), random.nextInt(), number(), small(), small(), parts);
    }

    private Part part() {
        List<Part.Effect> effects =
                samples.some(3, () -> new Part.Effect(Part.END + small(), random.nextLong(), random.nextBoolean()));
        return new Part(random.nextInt(), samples.some(3, random::nextInt), random.nextBoolean(), effects);
    }

    private int small() {
        return random.nextInt(5);
    }

    private long number() {
        return random.nextLong() >>> random.nextInt(1, Long.SIZE);
    }
}
