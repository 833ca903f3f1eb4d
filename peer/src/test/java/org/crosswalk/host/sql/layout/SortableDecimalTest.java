package org.crosswalk.host.sql.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SortableDecimalTest {
    @Test
    void theBytesSortAsTheNumbersDoAndReadBack() {
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            BigDecimal a = number(random);
            BigDecimal b =
                    random.nextBoolean() ? number(random) : a.add(number(random).movePointLeft(40));
            int order = Arrays.compareUnsigned(
                    SortableDecimal.encode(a).getBytes(UTF_8),
                    SortableDecimal.encode(b).getBytes(UTF_8));
            assertThat(Integer.signum(order)).as("%s and %s", a, b).isEqualTo(a.compareTo(b));
            assertThat(SortableDecimal.decode(SortableDecimal.encode(b), 0)).isEqualByComparingTo(b);
        }
    }

    private static BigDecimal number(Random random) {
        boolean small = random.nextBoolean();
        BigDecimal number = new BigDecimal(
                new BigInteger(random.nextInt(small ? 8 : 130), random),
                small ? random.nextInt(3) : random.nextInt(-900, 900));
        return random.nextBoolean() ? number : number.negate();
    }
}
