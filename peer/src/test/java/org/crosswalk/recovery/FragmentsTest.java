package org.crosswalk.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FragmentsTest {
    @Test
    void aHugeFrameArrivesWholeAfterAConnectionBrokeInItsMidst() {
        byte[] frame = new byte[20 << 20];
        new SplittableRandom(1).nextBytes(frame);
        List<byte[]> pieces = new ArrayList<>();
        Fragments.cut(frame, pieces::add);
        assertThat(pieces).hasSize(3);

        Fragments receiver = new Fragments();
        assertThat(receiver.join(pieces.get(0))).isNull();
        assertThat(receiver.join(new byte[] {Hello.KIND})).containsExactly(Hello.KIND);
        assertThat(receiver.join(pieces.get(0))).isNull();
        assertThat(receiver.join(pieces.get(1))).isNull();
        assertThat(Arrays.equals(receiver.join(pieces.get(2)), frame)).isTrue();
    }
}
