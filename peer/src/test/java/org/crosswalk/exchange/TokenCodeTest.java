package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.junit.jupiter.api.Test;

class TokenCodeTest {
    @Test
    void witnessesAndSingleTokensComeBack() {
        SplittableRandom random = new SplittableRandom(1);
        // Some series cross the bits that name them.
        long[] series = {(1L << 24) - 20, random.nextLong() >>> 2, (1L << 62) - 20, 0};
        List<long[]> witnesses = IntStream.range(0, 500)
                .mapToObj(_ -> Tokens.of(LongStream.generate(() -> series[random.nextInt(4)] + random.nextInt(40))
                        .limit(random.nextInt(30))
                        .toArray()))
                .toList();
        Encoder out = new Encoder();
        TokenCode writing = new TokenCode();
        for (long[] witness : witnesses) {
            writing.writeWitness(witness, out);
            writing.write(witness.length * 1_000_003L, out);
        }

        Decoder in = new Decoder(out.toBytes());
        TokenCode reading = new TokenCode();
        for (long[] witness : witnesses) {
            assertThat(reading.readWitness(in)).isEqualTo(witness);
            assertThat(reading.read(in)).isEqualTo(witness.length * 1_000_003L);
        }
        assertThat(in.hasMore()).isFalse();
    }

    @Test
    void oneMoreHopCostsABitForEachEarlierOne() {
        Encoder out = new Encoder();
        TokenCode code = new TokenCode();
        code.writeWitness(LongStream.range(0, 80).map(peer -> peer << 40).toArray(), out);
        int first = out.size();
        code.writeWitness(LongStream.range(0, 81).map(peer -> peer << 40).toArray(), out);
        assertThat(out.size() - first).isEqualTo(1 + 80 / Byte.SIZE + 9);
    }

    @Test
    void aStepInNoSeriesIsRefused() {
        assertThatThrownBy(() -> new TokenCode().read(new Decoder(new byte[] {1})))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
