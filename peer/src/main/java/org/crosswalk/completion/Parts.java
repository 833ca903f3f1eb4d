package org.crosswalk.completion;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/** The parts of a notice, as they travel. Most peers read them once and pass them on, so they are kept in a fifth of the room. */
final class Parts extends AbstractList<Part> {
    static final Parts NONE = of(List.of());

    private final byte[] bytes;

    private Parts(byte[] bytes) {
        this.bytes = bytes;
    }

    static Parts of(List<Part> parts) {
        if (parts instanceof Parts packed) {
            return packed;
        }
        Encoder out = new Encoder();
        return new Parts(out.list(parts, part -> part.write(out)).toBytes());
    }

    /** Throws if they are malformed. */
    static Parts read(Decoder in) {
        byte[] bytes = in.bytes();
        Decoder inside = new Decoder(bytes);
        boolean isEmpty = inside.list(() -> Part.read(inside)).isEmpty();
        checkArgument(!inside.hasMore());
        return isEmpty ? NONE : new Parts(bytes);
    }

    int byteCount() {
        return bytes.length;
    }

    Encoder write(Encoder out) {
        return out.bytes(bytes);
    }

    @Override
    public int size() {
        return new Decoder(bytes).count();
    }

    @Override
    public Part get(int index) {
        return List.copyOf(this).get(index);
    }

    @Override
    public Iterator<Part> iterator() {
        Decoder in = new Decoder(bytes);
        in.count();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return in.hasMore();
            }

            @Override
            public Part next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return Part.read(in);
            }
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Parts packed
                ? Arrays.equals(bytes, packed.bytes)
                : other instanceof List<?> list
                        && size() == list.size()
                        && List.copyOf(this).equals(list);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }
}
