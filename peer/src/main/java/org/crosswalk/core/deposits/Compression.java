package org.crosswalk.core.deposits;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** What is encrypted cannot be compressed by its keeper's store, so its origin does that first. One byte says whether it has. */
final class Compression {
    private static final int LEAST_BYTES = 512;
    private static final int PLAIN = 0;
    private static final int DEFLATED = 1;

    private Compression() {}

    static byte[] compress(byte[] entry) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(LEAST_BYTES);
        if (entry.length < LEAST_BYTES) {
            bytes.write(PLAIN);
            bytes.writeBytes(entry);
            return bytes.toByteArray();
        }
        bytes.write(DEFLATED);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
            out.write(entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static byte[] expand(byte[] compressed) {
        ByteArrayInputStream bytes = new ByteArrayInputStream(compressed);
        try (InputStream in = bytes.read() == DEFLATED ? new InflaterInputStream(bytes) : bytes) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
