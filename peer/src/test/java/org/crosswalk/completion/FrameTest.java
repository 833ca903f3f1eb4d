package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Samples;
import org.crosswalk.store.Decoder;
import org.junit.jupiter.api.Test;

class FrameTest {
    private final Samples samples = new Samples(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Marks marks = new Marks(Set.of(1, 2, 3));

    @Test
    void aFrameComesBack() {
        for (int i = 0; i < 100; i++) {
            Frame frame = frame();
            Decoder in = new Decoder(frame.toBytes());

            assertThat(Frame.read(in)).usingRecursiveComparison().isEqualTo(frame);
            assertThat(in.hasMore()).isFalse();
        }
    }

    @Test
    void aFrameThatIsCutShortIsRefused() {
        for (int i = 0; i < 10; i++) {
            byte[] whole = frame().toBytes();
            for (int length = 0; length < whole.length; length++) {
                Decoder in = new Decoder(Arrays.copyOf(whole, length));
                assertThatRuntimeException().isThrownBy(() -> Frame.read(in));
            }
        }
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
