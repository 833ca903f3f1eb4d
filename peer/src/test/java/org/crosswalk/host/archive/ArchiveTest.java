package org.crosswalk.host.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableIntArray;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ArchiveTest {
    private record Box(@Nullable Object content) {}

    private static ArchiveReader reader(Object content) {
        return new ArchiveReader(ByteBuffer.wrap(ArchiveWriter.write(new Box(content))));
    }

    private static List<?> again(List<?> content) {
        return (List<?>) requireNonNull(reader(content).root(Box.class).content);
    }

    @Test
    void everyKindOfValueComesBackEqual() {
        BitSet few = new BitSet();
        few.set(100_000);
        List<?> all = List.of(
                new Box(null),
                Value.NULL,
                new Value.Text("Dagný 𝄞"),
                new Value.Bool(true),
                new Value.Int(Long.MIN_VALUE),
                new Value.Real(0.1 + 0.2),
                new Value.Decimal(new BigDecimal("1.50")),
                new Value.Date(LocalDate.of(1, 2, 3)),
                new Value.Timestamp(LocalDateTime.of(2030, 1, 2, 3, 4, 5, 6_000)),
                Operator.ADD,
                few,
                BitSet.valueOf(new long[] {-2, 5}),
                ImmutableIntArray.of(-1, 7),
                Map.of("a", Set.of(1)));

        assertThat(again(all)).isEqualTo(all);
    }

    @Test
    void collectionsKeepTheirOrder() {
        List<?> ordered = List.of(ImmutableSet.of(3, 1, 2), ImmutableSet.of(1, 2, 3), ImmutableMap.of("z", 1, "a", 2));

        assertThat(again(ordered)).hasToString(ordered.toString());
    }

    @Test
    void twoEqualRecordsStayTwoAndOneStaysOne() {
        Box one = new Box(1);

        List<?> read = again(List.of(one, one, new Box(1)));

        assertThat(read.get(0)).isSameAs(read.get(1)).isNotSameAs(read.get(2));
    }

    @Test
    void ofALongListOnlyWhatIsAskedForIsRead() {
        ArchiveReader reader =
                reader(IntStream.range(0, 10_000).mapToObj(Box::new).toList());

        assertThat(((List<?>) requireNonNull(reader.root(Box.class).content)).get(7_000))
                .isEqualTo(new Box(7_000));
        assertThat(reader.valuesKept()).isLessThan(10);
    }
}
