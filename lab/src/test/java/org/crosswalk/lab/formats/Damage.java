package org.crosswalk.lab.formats;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Spoils a frame or a record in one place. */
public final class Damage {
    private Damage() {}

    public static byte[] to(byte[] whole, SplittableRandom random) {
        byte[] bytes = whole.clone();
        int at = random.nextInt(bytes.length);
        switch (random.nextInt(8)) {
            case 0 -> bytes = Arrays.copyOf(bytes, at);
            case 1 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 10), (byte) 0xff);
            case 2 -> bytes[at] = (byte) random.nextInt(4);
            case 3, 4 -> bytes[at] ^= (byte) random.nextInt(1, 256);
            default -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
        return bytes;
    }
}
